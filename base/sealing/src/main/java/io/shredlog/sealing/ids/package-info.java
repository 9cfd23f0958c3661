/** People's ids, and the key ids that follow from them for each purpose and life. */
package io.shredlog.sealing.ids;
