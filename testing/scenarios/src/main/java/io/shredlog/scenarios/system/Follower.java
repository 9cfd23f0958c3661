package io.shredlog.scenarios.system;

import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A consumer of one partition that keeps its place through a disaster. */
final class Follower {
  private static final int MAX_BYTES = 16 << 10;

  private final Site site;
  private final Truth truth;
  private final Losses losses;
  private final Reader.Kind kind;
  private final Supplier<Truth.View> view;
  private final PartitionId partition;
  private final Set<Long> delivered = new HashSet<>();
  private long position;
  private boolean rewinding;

  Follower(
      Site site,
      Truth truth,
      Losses losses,
      Reader.Kind kind,
      Supplier<Truth.View> view,
      int partition) {
    this.site = site;
    this.truth = truth;
    this.losses = losses;
    this.kind = kind;
    this.view = view;
    this.partition = new PartitionId(Orders.STREAM, partition);
    site.repeat(400, this::fetch);
  }

  Reader.Kind kind() {
    return kind;
  }

  int partition() {
    return partition.index();
  }

  /** Starts again from the beginning. */
  void rewind() {
    rewinding = true;
  }

  boolean hasReached(long offset) {
    return !rewinding && position >= offset;
  }

  /** P1: it has passed over nothing that has to be there. */
  void checkNothingSkipped() {
    truth.log(partition()).headMap(position).keySet().stream()
        .filter(offset -> !delivered.contains(offset) && !losses.mayBeGone(partition(), offset))
        .findFirst()
        .ifPresent(offset -> site.violations().report("P1: " + this + " never got " + offset));
  }

  @Override
  public String toString() {
    return kind + " of " + partition + " at " + position;
  }

  private CompletableFuture<?> fetch() {
    if (rewinding) {
      rewinding = false;
      position = 0;
      delivered.clear();
    }
    Truth.View expected = view.get();
    Fetch fetch = kind.fetch(partition, position, MAX_BYTES);
    return site.ask(
            site.pickFor(partition),
            node -> Site.partitions(node).fetch(fetch).thenApply(one -> release(one, expected)))
        .thenAccept(this::received);
  }

  private Fetch.Part release(Fetch.Answer answer, Truth.View expected) {
    Fetch.Part part = answer.release().getFirst();
    for (ByteBuffer batch : part.batches()) {
      for (Event event : new EventBatch().read(batch.duplicate()).events()) {
        losses.served(kind.name(), expected, partition(), event);
      }
    }
    return part;
  }

  private void received(Fetch.Part part) {
    site.violations()
        .require(
            part.outcome() != Outcome.OFFSET_OUT_OF_RANGE,
            () -> "P1: " + this + " was sent to reset");
    for (ByteBuffer batch : part.batches()) {
      new EventBatch()
          .read(batch.duplicate()).events().stream()
              .map(Event::offset)
              .filter(offset -> offset >= position)
              .forEach(delivered::add);
      position = Math.max(position, BatchHeader.lastOffset(batch) + 1);
    }
  }
}
