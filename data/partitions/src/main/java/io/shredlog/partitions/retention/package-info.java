/** Deletes the events that have outlived their stream's retention. */
package io.shredlog.partitions.retention;
