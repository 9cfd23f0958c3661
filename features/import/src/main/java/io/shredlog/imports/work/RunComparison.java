package io.shredlog.imports.work;

import io.shredlog.env.Refusal;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.partitions.ServedEvents;
import io.shredlog.records.EventBatch;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/** Compares one run of a source's events with ours, as an {@code open} consumer is served them. */
final class RunComparison {
  private static final String UNTYPED = "untyped";

  private final ServedEvents served;
  private final Runnable learnOfErasures;
  private final long copiedFirst;
  private final int partition;
  private final EventBatch theirs;
  private final Map<String, Long> equalByType = new HashMap<>();
  private final int end;
  private int next;
  private long unmatched;

  /**
   * Begins.
   *
   * @param copiedFirst the events below this offset were here before the source was read
   * @param learnOfErasures returns once {@code served} knows of every erasure that masked ours
   */
  RunComparison(
      SourceReader.Run run, long copiedFirst, ServedEvents served, Runnable learnOfErasures) {
    this.copiedFirst = copiedFirst;
    this.learnOfErasures = learnOfErasures;
    this.served = served;
    partition = run.partition();
    theirs = run.events();
    next = run.first();
    end = run.end();
  }

  /** Takes our next events. */
  void add(EventBatch ours, IntFunction<String> typeOf) {
    for (int event = 0; event < ours.count(); event++) {
      String type = typeOf.apply(event).isEmpty() ? UNTYPED : typeOf.apply(event);
      if (next < end && theirs.offset(next) < ours.offset(event)) {
        throw missing();
      }
      if (next == end || theirs.offset(next) > ours.offset(event)) {
        unmatched++;
        continue;
      }
      if (theirs.timestamp(next) != ours.timestamp(event) || !matchesNext(ours, event)) {
        throw differs(ours.offset(event), "differs from the source's", type);
      }
      equalByType.merge(type, 1L, Long::sum);
      next++;
    }
  }

  /** How many of our events the source lacks, as it may if it was compacted after we copied. */
  long unmatched() {
    return unmatched;
  }

  /** How many events of each type were equal. Throws if the source has any more. */
  Map<String, Long> finish() {
    if (next < end) {
      throw missing();
    }
    return equalByType;
  }

  /** A key shard may have masked our event for an erasure entry that this node has yet to get. */
  private boolean matchesNext(EventBatch ours, int event) {
    if (served.same(ours, event, theirs, next)) {
      return true;
    }
    learnOfErasures.run();
    return served.same(ours, event, theirs, next);
  }

  /** The source may have compacted it away between our reading and the copier's. */
  private RuntimeException missing() {
    return theirs.offset(next) < copiedFirst
        ? differs(theirs.offset(next), "is missing here", UNTYPED)
        : Refusal.unavailable(
            "The comparison ran ahead of the copy, and will read the source again.");
  }

  private ImportStopped differs(long offset, String how, String type) {
    return new ImportStopped(
        "The event at offset %d of partition %d %s. Import the topic into a new stream."
            .formatted(offset, partition, how),
        type);
  }
}
