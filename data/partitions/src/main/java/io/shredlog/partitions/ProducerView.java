package io.shredlog.partitions;

/**
 * What a partition's leader knows of a producer. What is unknown or absent is -1.
 *
 * @param openFrom the first offset of its open transaction
 */
public record ProducerView(
    long producerId, short epoch, int lastSequence, long latestTimestamp, long openFrom) {}
