package io.shredlog.benchmark;

import io.shredlog.benchmark.job.Failover;
import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.operator.RunFailed;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "failover",
    description =
        "Appends to the cluster of --profile while you kill, freeze or cut off its leaders. Prints"
            + " every gap of over 200 ms in a partition's acknowledgements, then checks that nothing"
            + " was lost or repeated.")
final class FailoverCommand implements Callable<Integer> {
  @Mixin private final RunOptions options = new RunOptions();
  @Mixin private final GivenCluster given = new GivenCluster();

  @Option(
      names = "--rate",
      description =
          "Appends a second. Each takes about 450 bytes on each replica. Default: 150,000.")
  private int rate = Workload.MACHINE.liveRate();

  @Option(names = "--partitions", description = "Default: 48.")
  private int partitions = Workload.MACHINE.partitions();

  @Option(
      names = "--seconds",
      description = "How long to go on after 15 s of warm-up. Default: 60.")
  private int seconds = 60;

  @Option(
      names = "--people",
      description =
          "How many the events name, besides as many newcomers. Default: 5,000, who all get a key"
              + " in the warm-up. With millions, appends also wait for key shards and keepers.")
  private int people = 5_000;

  @Option(
      names = "--consumers",
      description = "How many of the main job's consumers follow the tail. Default: none.")
  private int consumers;

  @Option(
      names = "--retain-bytes",
      description =
          "What each partition keeps, for a run that would fill the disks. Nothing is then read"
              + " back, so it needs --consumers, of which the first checks every event.")
  private long retainBytes;

  @Override
  public Integer call() {
    if (!given.isGiven() || rate < 1 || partitions < 1 || seconds < 1) {
      throw new RunFailed("Give --profile, and a --rate, --partitions and --seconds of 1 or more.");
    }
    if (people < 1_000 || consumers < 0 || retainBytes < 0 || (retainBytes > 0 && consumers == 0)) {
      throw new RunFailed(
          "--people must be 1,000 or more, no number may be negative, and --retain-bytes needs"
              + " --consumers.");
    }
    var load = new Failover.Load(rate, partitions, people, consumers, retainBytes);
    return given
        .use(
            site ->
                new Failover(site, load, options.seed, options::say)
                    .run(Duration.ofSeconds(seconds)))
        .print(options.json);
  }
}
