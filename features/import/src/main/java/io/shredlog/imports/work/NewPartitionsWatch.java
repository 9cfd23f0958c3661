package io.shredlog.imports.work;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.UsedOffsets;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.partitions.SourceStarts;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Gives each stream the partitions that its topic has gained. */
record NewPartitionsWatch(NodeContext node, Source source, LedPartitions led)
    implements ImportTask {
  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    List<Import> rows = led.firstOf().stream().filter(Import::isCopying).toList();
    var topics = source.describe(Import.topicsOf(rows).keySet());
    setbacks.attemptEach(
        rows,
        row -> {
          int partitions = topics.apply(row.topic()).partitions().size();
          if (partitions > row.startOffsets().size()) {
            grow(row, partitions);
          }
        });
    Thread.sleep(Duration.ofSeconds(2));
  }

  private void grow(Import row, int partitions) {
    // Every partition begins at 0. The copier must notice what the source has trimmed since.
    List<Long> added = Collections.nCopies(partitions - row.startOffsets().size(), 0L);
    row.requireOf(source.topic(row.topic()).describe());
    Import grown = row.at(row.source(), joined(row.startOffsets(), added));
    source.await(
        node.streams()
            .growMirror(
                row.stream(),
                partitions,
                tx -> {
                  Import present = Import.of(tx, row.stream());
                  if (row.equals(present)) {
                    StreamInfo stream = StreamInfo.require(tx, row.stream());
                    grown.saveIn(tx);
                    UsedOffsets.noteImport(tx, stream);
                    SourceStarts starts = tx.get(SourceStarts.TABLE, stream.id());
                    new SourceStarts(
                            joined(starts == null ? row.startOffsets() : starts.offsets(), added))
                        .saveIn(tx, stream.id());
                  } else if (!grown.equals(present)) {
                    throw Refusal.unavailable("The import has just changed.");
                  }
                }));
  }

  private static List<Long> joined(List<Long> first, List<Long> then) {
    return Stream.concat(first.stream(), then.stream()).toList();
  }
}
