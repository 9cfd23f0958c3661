package io.shredlog.imports.restore;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.imports.CheckProgress;
import io.shredlog.imports.CheckProgress.Holes;
import io.shredlog.imports.Import;
import io.shredlog.keyshards.Restoring;
import io.shredlog.partitions.PartitionId;
import java.util.List;
import java.util.stream.Stream;

/** The holes that were in doubt at a drill's backup. It has no import that could settle them. */
public final class DrillDoubts {
  private static final String WITHHELD =
      "At the backup, the import may have missed a tombstone, so consumers wait. Restore a backup that 0.6.0 or later took after it had caught up, or take over.";

  private DrillDoubts() {}

  public static List<CheckProgress> of(Rows rows, String name) {
    StreamInfo stream = Restoring.find(rows) == null ? null : rows.get(StreamInfo.TABLE, name);
    return stream == null || Import.of(rows, name) != null
        ? List.of()
        : rows.withPrefix(CheckProgress.TABLE, stream.id() + "/");
  }

  public static long servedBelow(Rows rows, PartitionId partition) {
    return of(rows, partition.stream()).stream()
        .filter(doubt -> doubt.partition() == partition.index())
        .flatMap(doubt -> Stream.ofNullable(doubt.holes()))
        .mapToLong(Holes::harmlessTo)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public static Stream<Alarm> alarms(Rows rows) {
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> !of(rows, stream.name()).isEmpty())
        .map(stream -> Alarm.of("import-stopped", WITHHELD).onStream(stream.name()));
  }
}
