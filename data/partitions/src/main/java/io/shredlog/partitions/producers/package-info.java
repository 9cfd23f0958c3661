/** What a partition remembers of idempotent producers, to know a repeat. */
package io.shredlog.partitions.producers;
