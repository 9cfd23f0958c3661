package io.shredlog.imports;

import io.shredlog.cluster.Closing;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.partitions.FinalOffsets;
import java.util.Objects;

/**
 * Keeps an import's copiers out of its logs from before promotion's last look at them, so that each
 * log ends just where it is promoted. Its calls block.
 */
final class LoadBarrier implements AutoCloseable {
  /** A copier has been turned away by one that it had not met before, which is no failure. */
  static final class Met extends RuntimeException {}

  private final NodeContext node;
  private final Import row;
  private final Closing mark;

  LoadBarrier(NodeContext node, Import row) {
    this.node = node;
    this.row = row;
    mark = new Closing(Objects.requireNonNull(row.streamId()), node.env().entropy().hex(16));
  }

  /** Differs once any has been raised or lifted. */
  static long changesIn(Image image) {
    return image.versionOf(Closing.TABLE);
  }

  /** Give it one image, since promotion lifts the mark as it changes the row. */
  static boolean admits(Rows rows, Import row) {
    return rows.get(Closing.TABLE, String.valueOf(row.streamId())) == null
        && Import.refusesAppends(rows, row.stream());
  }

  /** Refuses unless every partition answers, and so has committed its last load. */
  void raise() {
    node.metadata()
        .update(
            tx -> {
              if (!row.equals(Import.of(tx, row.stream()))) {
                throw changed();
              }
              tx.put(Closing.TABLE, mark.streamId(), mark);
            })
        .thenCompose(_ -> node.metadata().awaitEnforced().exceptionally(LoadBarrier::notBegun))
        .join();
    Rows rows = node.metadata().image();
    if (!FinalOffsets.settle(node, StreamInfo.require(rows, row.stream())).join()) {
      throw leaderless();
    }
  }

  static Refusal leaderless() {
    return Refusal.conflict(
        "A partition has no leader here. Try again once it has. If its nodes are lost, run `shredlog partition recover`.");
  }

  /** That failure would say that the change is made, which only the mark is. */
  private static Void notBegun(Throwable unconfirmed) {
    throw Refusal.unavailable(
        "The stream is not promoted: a log node may still be copying, and too few keepers answer. Try again.");
  }

  /** Puts the promoted row in the barrier's place, if both still stand as they were. */
  void replaceWith(MetadataEdit tx, Import promoted) {
    Import now = Import.of(tx, row.stream());
    if (!promoted.equals(now) && !(row.equals(now) && mark.stands(tx))) {
      throw changed();
    }
    tx.put(Import.TABLE, row.stream(), promoted);
    mark.lift(tx);
  }

  private static Refusal changed() {
    return Refusal.conflict("The import has just changed. Try again.");
  }

  /** If this fails, the controller lifts the mark a little later. */
  @Override
  public void close() {
    if (mark.stands(node.metadata().image())) {
      RequestScope.regardless(() -> node.metadata().update(mark::lift))
          .exceptionally(_ -> null)
          .join();
    }
  }
}
