package io.shredlog.partitions.replica;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.EventPage;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.partitions.View;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.SipHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Recognises a repeat of a batch that a pass has covered, for producers whose repeats must be
 * compared with the stored events. Only the last batch of each can come again.
 *
 * <p>A stored hash would let a guess at erased values be tested. So these stay in one leader's
 * memory, under a secret, and go when anyone in their batch is erased. Thread-safe.
 */
final class CompactedBatches {
  private static final int PAGE_BYTES = 512 << 10;

  /** A batch's events so far. */
  private final class Digest {
    final List<ErasureGuard> tickets = new ArrayList<>();
    long count;
    long hi;
    long lo;

    void add(EventBatch events) {
      var hash = new SipHash();
      EventBatch bodies =
          EventBatch.of(events.events().stream().map(ServedEvents::bodyAsSent).toList());
      for (int event = 0; event < bodies.count(); event++, count++) {
        hash.hash(secret, bodies.bytes(), bodies.bodyStart(event), bodies.bodyLength(event));
        byte[] chained =
            ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(hi)
                .putLong(lo)
                .putLong(hash.hi)
                .putLong(hash.lo)
                .array();
        hash.hash(secret, chained, 0, chained.length);
        hi = hash.hi;
        lo = hash.lo;
      }
    }

    boolean isOvertaken() {
      return tickets.stream().anyMatch(ticket -> ticket.check() != ErasureGuard.State.VALID);
    }
  }

  private final LocalPartition partition;
  private final Workers workers;
  private final byte[] secret = new byte[16];
  private final Map<Long, Digest> byBaseOffset = new ConcurrentHashMap<>();
  private final RandomGenerator entropy;

  CompactedBatches(Env env, LocalPartition partition) {
    this.partition = partition;
    workers = env.threads().bulk();
    entropy = env.entropy();
  }

  /** Reads the last batches that a pass up to a goal may change. Passes call it in turn. */
  CompletableFuture<Void> note(List<ProducerWindow> producers, long goal) {
    List<ProducerWindow.Written> last =
        producers.stream()
            .filter(window -> (window.producerId() & Appender.REUSES_SEQUENCES) != 0)
            .map(window -> window.batches().getLast())
            .toList();
    byBaseOffset
        .keySet()
        .retainAll(
            last.stream().map(ProducerWindow.Written::baseOffset).collect(Collectors.toSet()));
    if (byBaseOffset.isEmpty() && !last.isEmpty()) {
      entropy.nextBytes(secret);
    }
    long whole = Math.max(partition.state().startOffset(), partition.state().movedOffset());
    return Repeat.forEach(
        workers,
        last.stream()
            .filter(batch -> batch.baseOffset() >= whole && batch.baseOffset() < goal)
            .toList(),
        this::read);
  }

  private CompletableFuture<?> read(ProducerWindow.Written batch) {
    var digest = new Digest();
    return readFrom(batch.baseOffset(), batch.baseOffset() + batch.count(), digest)
        .thenRun(() -> byBaseOffset.put(batch.baseOffset(), digest));
  }

  private CompletableFuture<Void> readFrom(long offset, long end, Digest digest) {
    var page = new EventPage();
    var view = new View(partition.state().oldestGeneration(), true, true);
    return partition
        .readInto(page, view, offset, end, PAGE_BYTES)
        .thenComposeAsync(
            _ -> {
              digest.add(page.events());
              Optional.ofNullable(page.ticket()).ifPresent(digest.tickets::add);
              return page.endOffset() < end
                  ? readFrom(page.endOffset(), end, digest)
                  : Futures.done();
            },
            workers);
  }

  /** Whether a producer's batch has just the events that were stored from an offset on. */
  boolean had(long baseOffset, ByteBuffer batch, int largestEventBytes) {
    Digest stored = byBaseOffset.get(baseOffset);
    if (stored == null || stored.isOvertaken() || stored.count != BatchHeader.count(batch)) {
      return false;
    }
    var sent = new Digest();
    var window = new EventBatch();
    while (sent.count < stored.count) {
      window.clear().readWindow(batch, sent.count, Long.MAX_VALUE, largestEventBytes);
      sent.add(window);
    }
    return sent.hi == stored.hi && sent.lo == stored.lo;
  }

  /** Call it every second. */
  void forgetErased() {
    byBaseOffset.values().removeIf(Digest::isOvertaken);
  }
}
