/** What the metadata notes about a stream, beside its own row. */
package io.shredlog.cluster.marks;
