/** Which keepers a cluster uses, and which cluster owns them. */
package io.shredlog.cluster.keepers;
