package io.shredlog.partitions.compaction;

import io.shredlog.partitions.ServedEvents;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.SipHash;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** A keyed hash of events' keys, values and headers, in their order. */
record BatchDigest(long secretHi, long secretLo, long count, long hi, long lo) {
  /** That of no events, under a new secret. */
  static BatchDigest fresh(RandomGenerator entropy) {
    return new BatchDigest(entropy.nextLong(), entropy.nextLong(), 0, 0, 0);
  }

  BatchDigest plus(EventBatch events) {
    byte[] secret = bytesOf(secretHi, secretLo);
    var hash = new SipHash();
    EventBatch bodies =
        EventBatch.of(events.events().stream().map(ServedEvents::bodyAsSent).toList());
    BatchDigest digest = this;
    for (int event = 0; event < bodies.count(); event++) {
      hash.hash(secret, bodies.bytes(), bodies.bodyStart(event), bodies.bodyLength(event));
      byte[] chained = bytesOf(digest.hi, digest.lo, hash.hi, hash.lo);
      hash.hash(secret, chained, 0, chained.length);
      digest = new BatchDigest(secretHi, secretLo, digest.count + 1, hash.hi, hash.lo);
    }
    return digest;
  }

  /** Whether a producer's batch has just these events, once it is masked as they were. */
  boolean matches(ByteBuffer batch, int largestEventBytes, ServedEvents served) {
    return count == BatchHeader.count(batch)
        && (matches(batch, largestEventBytes, served, false)
            || matches(batch, largestEventBytes, served, true));
  }

  private boolean matches(
      ByteBuffer batch, int largestEventBytes, ServedEvents served, boolean inPresentLives) {
    var sent = new BatchDigest(secretHi, secretLo, 0, 0, 0);
    var window = new EventBatch();
    while (sent.count < count) {
      window.clear().readWindow(batch, sent.count, Long.MAX_VALUE, largestEventBytes);
      sent = sent.plus(served.masked(window, inPresentLives));
    }
    return sent.equals(this);
  }

  private static byte[] bytesOf(long... words) {
    var bytes = ByteBuffer.allocate(words.length * Long.BYTES);
    bytes.asLongBuffer().put(words);
    return bytes.array();
  }
}
