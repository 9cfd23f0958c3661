package io.shredlog.scenarios.system;

import io.shredlog.partitions.Partition;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.replica.LocalPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Streams are trimmed between a disaster's two moments. No later leader may serve what went. */
final class Trims {
  private static final String OPERATORS = "a disaster followed an operator's trim";
  private static final String JOBS = "a disaster followed a job's purge";
  private static final int EVENTS = 3;
  private static final long KEPT_FROM = 2;

  private final Site site;
  private final List<SideStream> streams = new ArrayList<>();
  private boolean acknowledged;

  Trims(Site site) {
    this.site = site;
  }

  /** Runs the world until it has a stream with events for each kind of trim. */
  void makeStreams() {
    for (int kind = 0; kind < 2; kind++) {
      SideStream stream = SideStream.createSealed(site);
      for (int event = 0; event < EVENTS; event++) {
        stream.append(event);
      }
      streams.add(stream);
    }
  }

  static Stream<String> required() {
    return Stream.of(OPERATORS, JOBS);
  }

  /** Runs the world until both are acknowledged, and watches the leaders from then on. */
  List<String> trim() {
    for (SideStream stream : streams) {
      boolean keepHeld = stream.equals(streams.getLast());
      new Terminal(site)
          .call(
              EventDeletion.TRIM,
              new EventDeletion.Trim(stream.partition().stream(), 0, KEPT_FROM, null, keepHeld));
    }
    acknowledged = true;
    site.repeat(100, this::check);
    return required().toList();
  }

  /** They must not get by through never serving again. */
  void checkEnd() {
    site.demand(
        "the trimmed streams are served",
        () -> streams.stream().allMatch(one -> one.replicas().stream().anyMatch(Trims::serves)),
        site::describeReplicas);
    var _ = check();
  }

  private CompletableFuture<?> check() {
    for (SideStream stream : streams) {
      for (Partition replica : stream.replicas()) {
        site.violations()
            .require(
                !acknowledged || !serves(replica) || replica.state().startOffset() == KEPT_FROM,
                () -> "Y3: a trimmed stream is served from " + replica.state().startOffset());
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  private static boolean serves(Partition replica) {
    return ((LocalPartition) replica).serves();
  }
}
