/** Who reads each stream, in which form, and where their groups began. */
package io.shredlog.cluster.readers;
