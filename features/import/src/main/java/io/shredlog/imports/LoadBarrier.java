package io.shredlog.imports;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.Closing;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.RequestScope;
import io.shredlog.partitions.FinalOffsets;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Keeps imports' copiers out of their logs from before promotion's last look at them, so that each
 * log ends just where it is promoted. Its calls block.
 *
 * <p>Invariant: most keepers have saved the mark before the stream takes an append. So a takeover
 * finds either the promotion or the mark, and gives none of the later offsets to the source's
 * events.
 */
public final class LoadBarrier implements AutoCloseable {
  private final NodeContext node;
  private final List<Import> rows;
  private final String token;

  public LoadBarrier(NodeContext node, List<Import> rows) {
    this.node = node;
    this.rows = rows;
    token = node.env().entropy().hex(16);
  }

  private Closing markOf(Import row) {
    return new Closing(Objects.requireNonNull(row.streamId()), token);
  }

  /** Differs once any has been raised or lifted. */
  public static long changesIn(Image image) {
    return image.versionOf(Closing.TABLE);
  }

  /** Give it one image, since promotion lifts the mark as it changes the row. */
  public static boolean admits(Rows rows, Import row) {
    return rows.get(Closing.TABLE, String.valueOf(row.streamId())) == null
        && Import.refusesAppends(rows, row.stream());
  }

  /** It is a setback unless every partition answers, and so has committed its last load. */
  public void raise(Setbacks setbacks) {
    node.metadata()
        .update(
            tx -> {
              for (Import row : rows) {
                if (!row.equals(Import.of(tx, row.stream()))) {
                  throw changed();
                }
                markOf(row).saveIn(tx);
              }
              tx.hurry();
            })
        .thenCompose(
            _ ->
                node.metadata()
                    .awaitEnforced()
                    .thenCompose(_ -> node.metadata().awaitSavedByKeepers())
                    .exceptionally(LoadBarrier::notBegun))
        .join();
    Rows image = node.metadata().image();
    List<Boolean> settled =
        Futures.all(
                rows.stream()
                    .map(row -> FinalOffsets.settle(node, StreamInfo.require(image, row.stream())))
                    .toList())
            .join();
    IntStream.range(0, rows.size())
        .filter(n -> !settled.get(n))
        .forEach(n -> setbacks.add(rows.get(n), leaderless()));
  }

  public static Refusal leaderless() {
    return Refusal.conflict(
        "A partition has no leader here. Try again once it has. If its nodes are lost, run `shredlog partition recover`.");
  }

  /** That failure would say that the change is made, which only the mark is. */
  private static Void notBegun(Throwable unconfirmed) {
    throw Refusal.unavailable(
        "The stream is not promoted: too few keepers answer, so a log node may still be copying, and a takeover would not know of it. Try again.");
  }

  /** Puts the promoted rows in the barrier's place, if it and the rows still stand as they were. */
  public void replaceWith(MetadataEdit tx, UnaryOperator<Import> promotion) {
    for (Import row : rows) {
      Import now = Import.of(tx, row.stream());
      Import promoted = promotion.apply(row);
      if (!promoted.equals(now) && !(row.equals(now) && markOf(row).stands(tx))) {
        throw changed();
      }
      promoted.saveIn(tx);
      markOf(row).lift(tx);
    }
  }

  private static Refusal changed() {
    return Refusal.conflict("The import has just changed. Try again.");
  }

  /** If this fails, the controller lifts the mark a little later. */
  @Override
  public void close() {
    if (rows.stream().anyMatch(row -> markOf(row).stands(node.metadata().image()))) {
      RequestScope.regardless(
              () -> node.metadata().update(tx -> rows.forEach(row -> markOf(row).lift(tx))))
          .exceptionally(_ -> null)
          .join();
    }
  }
}
