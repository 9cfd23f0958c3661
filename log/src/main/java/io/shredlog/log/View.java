package io.shredlog.log;

/**
 * One way to read a stream.
 *
 * @param generation 0 is the original plaintext stream; see {@link PartitionState}
 * @param open the producer's bytes, masked for erasures, rather than the stored sealed form
 * @param quarantine whether what is under the stream's quarantine key is opened too
 */
public record View(int generation, boolean open, boolean quarantine) {}
