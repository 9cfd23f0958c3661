package io.shredlog.cli.stream;

import io.shredlog.cli.ClusterCommand;
import io.shredlog.cli.Waiting;
import io.shredlog.env.Refusal;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.partitions.compaction.CompactionRoutes.Progress;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code stream compact} command. */
@Command(
    name = "compact",
    description = "Compact all of a compacted stream now, and wait for that.")
final class CompactCommand extends ClusterCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String name = "";

  private long movingAtNanos = System.nanoTime();

  @Override
  protected void run() {
    var stream = new CompactionRoutes.OfStream(name);
    Progress[] begun = client().call(CompactionRoutes.COMPACT, stream);
    Progress[] ended =
        Waiting.poll(
            () -> client().call(CompactionRoutes.STATUS, stream), now -> isDone(begun, now));
    print(ended, () -> "Compacted " + name + ".");
  }

  private boolean isDone(Progress[] begun, Progress[] now) {
    List<Progress> left =
        Stream.of(begun)
            .filter(first -> first.goal() != null)
            .filter(
                first ->
                    now[first.partition()].goal() != null
                        && now[first.partition()].passes() == first.passes())
            .map(first -> now[first.partition()])
            .toList();
    if (left.isEmpty()) {
      return true;
    }
    Progress one = left.getFirst();
    if (left.stream().anyMatch(partition -> partition.waitsFor() == null)) {
      movingAtNanos = System.nanoTime();
    } else if (System.nanoTime() - movingAtNanos > PATIENCE.toNanos()) {
      throw Refusal.conflict(
          "The pass has begun and is waiting. It will go on by itself. " + one.waitsFor());
    }
    progress(
        "%d of %d partitions are compacted. Partition %d is at offset %d of %d."
            .formatted(
                begun.length - left.size(),
                begun.length,
                one.partition(),
                one.reached(),
                one.goal()));
    return false;
  }
}
