package io.shredlog.kafka.events;

import io.shredlog.kafka.wire.Peer;
import io.shredlog.partitions.Fetch.Skipping;

/**
 * Chooses how each client library is moved over offsets that have no event for it.
 *
 * <p>librdkafka takes an answer with no record for a message that was cut off, and neither it nor
 * kafkajs commits past an offset that had no record. So they get a marker. kafka-python 2.0 would
 * deliver a marker as an event, and fails on an empty batch.
 */
final class ClientSkipping {
  /** Only clients that hide markers have reached it. kafkajs, which gives no name, stops there. */
  private static final int FIRST_VERSION_TO_KNOW_MARKERS = 11;

  private static final int FIRST_VERSION_TO_SKIP_EMPTY_BATCHES = 12;

  private ClientSkipping() {}

  /** A program can give librdkafka any name, so only Java is trusted with empty batches. */
  static Skipping of(Peer peer, int fetchVersion) {
    if (peer.isJava() && fetchVersion >= FIRST_VERSION_TO_SKIP_EMPTY_BATCHES) {
      return Skipping.EMPTY_BATCH;
    }
    return peer.isLibrdkafka() || fetchVersion >= FIRST_VERSION_TO_KNOW_MARKERS
        ? Skipping.MARKER
        : peer.mayBeKafkaPython() ? Skipping.BY_REPEAT : Skipping.AT_THE_END;
  }
}
