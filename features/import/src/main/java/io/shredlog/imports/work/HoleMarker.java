package io.shredlog.imports.work;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.CheckProgress.Holes;
import io.shredlog.imports.Import;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.HoleFinder;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceReader;
import io.shredlog.imports.source.SourceReader.Run;
import java.util.List;
import java.util.Set;

/**
 * Puts a partition in doubt on every node before its copier loads past a hole, so that no consumer
 * gets past a tombstone that was missed. One thread uses it.
 */
record HoleMarker(Source source, Shares shares, Metadata metadata, HoleFinder finder) {
  private record Mark(Import row, int partition, Holes holes) {
    void store(MetadataEdit tx) {
      if (row.isStillIn(tx)) {
        CheckProgress.of(tx, row, partition).knowing(row, holes).store(tx);
      }
    }
  }

  /** An import has a setback unless its runs may be loaded. */
  void mark(List<Run> runs, SourceReader from, Setbacks setbacks) {
    Image image = metadata.image();

    List<Run> unmarked =
        runs.stream().filter(run -> run.gaps() > 0 && !isMarked(image, run)).toList();
    Set<Run> holed =
        finder.among(unmarked, from::leaderOf, (run, failure) -> setbacks.add(rowOf(run), failure));
    if (holed.isEmpty()) {
      return;
    }
    // More are likely up to the source's end, and one mark covers them all.
    var ends = from.endsOf(holed.stream().map(Run::place).distinct().toList());
    List<Mark> marks =
        holed.stream()
            .map(
                run ->
                    new Mark(
                        rowOf(run),
                        run.partition(),
                        new Holes(Math.max(run.to(), ends.getOrDefault(run.place(), 0L)), 0)))
            .toList();
    source.await(
        metadata
            .update(tx -> marks.forEach(mark -> mark.store(tx)))
            .thenCompose(_ -> metadata.awaitEnforced()));
  }

  private boolean isMarked(Image image, Run run) {
    return run.to()
        <= CheckProgress.of(image, rowOf(run), run.partition()).holesOf(rowOf(run)).end();
  }

  private Import rowOf(Run run) {
    return shares.of(run.topic()).row();
  }
}
