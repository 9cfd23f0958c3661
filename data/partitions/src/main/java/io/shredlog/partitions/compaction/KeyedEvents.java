package io.shredlog.partitions.compaction;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.PartitionEvents;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.blanks.RowMarks;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.SipHash;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads a partition's stored events as a table's rows, a window at a time. A window is opened only
 * if it has a sealed or erased record key. Keys are known by their SipHash under a secret that is
 * made for one pass and never stored. Used by one thread at a time.
 */
final class KeyedEvents {
  private static final int PAGE_BYTES = 512 << 10;

  /** What an event is to its table. */
  enum Row {
    VALUE,
    TOMBSTONE,
    /**
     * Its key is withheld from most readers, and may be destroyed. So a later record supersedes it,
     * but it supersedes none.
     */
    QUARANTINED,
    /** An erasure took part of its key, and all else that was personal in it. */
    ERASED,
    /** Its key is under a data key that is lost, and may yet be recovered. */
    LOST,
    /** It has no key, being older than the stream's compaction or its rule for keys. */
    NO_KEY;

    boolean hasKey() {
      return supersedes() || this == QUARANTINED;
    }

    boolean supersedes() {
      return this == VALUE || this == TOMBSTONE;
    }
  }

  /** The present window, in its stored form. */
  final EventBatch events = new EventBatch();

  private final Partition partition;
  private final PartitionEvents source;
  private final int generation;
  private final Workers workers;
  private final byte[] secret = new byte[16];
  private final SipHash hash = new SipHash();
  private final Opening opening = new Opening();
  private final KeyBatch people = new KeyBatch();
  private final EventBatch opened = new EventBatch();
  private Row[] rows = {};
  private long[] hashes = {};
  private long next;

  KeyedEvents(Env env, Partition partition, int generation) {
    this(env, partition, partition, generation);
  }

  KeyedEvents(Env env, Partition partition, PartitionEvents source, int generation) {
    this.partition = partition;
    this.source = source;
    this.generation = generation;
    workers = env.threads().bulk();
    env.entropy().nextBytes(secret);
  }

  Row row(int event) {
    return rows[event];
  }

  /** When a sealed generation's event loses its record key, if it is anonymous. */
  OptionalLong dueMillis(int event) {
    return opening.sealsKey(event)
        ? opening.owners(event).stream()
            .flatMap(owner -> AnonymousKey.of(owner).stream())
            .mapToLong(AnonymousKey::dueMillis)
            .min()
        : OptionalLong.empty();
  }

  long hi(int event) {
    return hashes[2 * event];
  }

  long lo(int event) {
    return hashes[2 * event + 1];
  }

  /**
   * Reads from one offset up to another, which may fall meanwhile.
   *
   * @param pins are made to cover each window
   * @param visit is run for each window
   */
  CompletableFuture<Void> forEachWindow(
      long from, LongSupplier to, Pins pins, Supplier<CompletableFuture<?>> visit) {
    next = from;
    return Repeat.on(
        workers,
        () ->
            next >= to.getAsLong()
                ? Repeat.STOP
                : pins.cover(next, to.getAsLong(), workers)
                    .thenCompose(
                        end ->
                            partition
                                .largeEvents()
                                .run(workers, limit -> readPage(end, limit, visit))));
  }

  private CompletableFuture<Boolean> readPage(
      long to, int largestEventBytes, Supplier<CompletableFuture<?>> visit) {
    return source
        .readStored(generation, next, PAGE_BYTES, largestEventBytes)
        .thenCompose(
            page -> {
              var stored = new StoredEvents(page, next, to, largestEventBytes);
              return Repeat.on(
                  workers,
                  () -> {
                    next = stored.position();
                    return stored.hasMore()
                        ? decode(stored).thenCompose(_ -> visit.get()).thenApply(_ -> true)
                        : Repeat.STOP;
                  });
            })
        .thenApply(_ -> true);
  }

  private CompletableFuture<Void> decode(StoredEvents stored) {
    boolean sealed = stored.decode(events.clear(), PAGE_BYTES) == Form.SEALED;
    int count = events.count();
    if (rows.length < count) {
      rows = new Row[count];
      hashes = new long[2 * count];
    }
    if (!sealed) {
      for (int event = 0; event < count; event++) {
        rows[event] = hashed(events, event, events.valueLength(event) < 0);
      }
      return Futures.done();
    }
    opening.collect(events, people.clear());
    if (IntStream.range(0, count)
        .noneMatch(event -> opening.sealsKey(event) || RowMarks.isKeyErased(events, event))) {
      classify(events, opening::sealsWholeValue);
      return Futures.done();
    }
    Keys keys = partition.keys();
    return keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK)
        .thenComposeAsync(_ -> keys.open(opening, people, true, opened, workers), workers)
        .thenRun(() -> classify(opened, _ -> false))
        .whenComplete((_, _) -> people.clear());
  }

  private void classify(EventBatch withKeys, IntPredicate valueIsSealed) {
    for (int event = 0; event < withKeys.count(); event++) {
      if (RowMarks.isKeyErased(withKeys, event)) {
        rows[event] = opening.isWhollyErased(event) ? Row.ERASED : Row.NO_KEY;
      } else if (RowMarks.isKeyLost(withKeys, event)) {
        rows[event] = Row.LOST;
      } else {
        boolean deletes =
            withKeys.valueLength(event) < 0
                && !valueIsSealed.test(event)
                && !RowMarks.isValueGone(withKeys, event);
        Row row = hashed(withKeys, event, deletes);
        boolean withheld = Opening.isQuarantined(events, event) && opening.sealsKey(event);
        rows[event] = withheld && row.hasKey() ? Row.QUARANTINED : row;
      }
    }
  }

  private Row hashed(EventBatch withKeys, int event, boolean deletes) {
    int length = withKeys.keyLength(event);
    if (length < 0) {
      return Row.NO_KEY;
    }
    hash.hash(secret, withKeys.bytes(), withKeys.keyStart(event), length);
    hashes[2 * event] = hash.hi;
    hashes[2 * event + 1] = hash.lo;
    return deletes ? Row.TOMBSTONE : Row.VALUE;
  }
}
