package io.shredlog.imports.restore;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.Import;
import io.shredlog.imports.ImportStopped;
import io.shredlog.imports.LoadBarrier;
import io.shredlog.imports.Reach;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Promotions that a cluster made after the backup from which it was taken over. It gave the later
 * offsets to events of its own, so they become the {@link Import#limits} of the import here.
 */
public final class LostPromotions {
  record Promotion(String stream, String topicId, List<Long> ends) {}

  /**
   * By stream name: those whose streams a takeover by 0.5.0 lost, until they are imported again.
   */
  private static final Table<Promotion> TABLE = new Table<>("import-promotions", Promotion.class);

  private static final String FINISHED =
      "Since the backup, the stream was promoted and its source was declared gone. Run `shredlog stream promote --source-lost`. If the topic is still there, import it into a new stream.";
  private static final String DELETED =
      "Since the backup, the stream was deleted, and it may have given the source's later offsets to other events. Run `shredlog stream promote --source-lost`, or import the topic into a new stream.";

  private LostPromotions() {}

  static void inherit(MetadataEdit tx, Rows old) {
    old.all(TABLE).forEach(earlier -> tx.put(TABLE, earlier.stream, earlier));
    for (Import row : Import.started(tx)) {
      Import last = Import.of(old, row.stream());
      List<Long> ends = last != null && last.isStillIn(tx) ? endsOf(old, last) : null;
      if (ends != null && row.finalOffsets() == null) {
        row.limitedTo(ends).saveIn(tx);
      }
      // Where it was promoted went with its row.
      if (row.finalOffsets() == null && !row.stoppedForGood() && last == null) {
        boolean deleted = StreamInfo.withId(old, String.valueOf(row.streamId())) == null;
        if (!deleted || !UsedOffsets.areFreeFor(old, row.stream(), row.topicId())) {
          var stop = new ImportStopped(deleted ? DELETED : FINISHED);
          row.stoppedBy(stop).saveIn(tx);
        }
      }
    }
  }

  /** An import that is beginning, with the limits of any lost one of the same name and topic. */
  public static Import bind(MetadataEdit tx, Import row) {
    Promotion lost = tx.get(TABLE, row.stream());
    if (lost == null || !lost.topicId.equals(row.topicId())) {
      return row;
    }
    tx.delete(TABLE, row.stream());
    return row.limitedTo(lost.ends);
  }

  /**
   * Where a lost cluster had promoted an import, or may have. Its last metadata can end at the
   * {@link LoadBarrier}, by when the comparison has reached the ends.
   */
  static @Nullable List<Long> endsOf(Rows old, Import last) {
    List<Long> ends = asItWas(last).finalOffsets();
    return ends != null || LoadBarrier.admits(old, last)
        ? ends
        : Reach.recorded(old, last).checks().stream().map(CheckProgress::through).toList();
  }

  /** The row, but promoted if a lost cluster's was. */
  public static Import asItWas(Import row) {
    List<Long> limits = row.limits();
    return limits == null || row.finalOffsets() != null
        ? row
        : row.promotedAt(limits, row.groups());
  }
}
