/** Decides which of a compacted stream's records stay. */
package io.shredlog.partitions.compaction;
