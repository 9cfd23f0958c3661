package io.shredlog.scenarios.system;

import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.node.Node;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.stream.Stream;

/** Deletions of old events that must take no other event with them. */
final class Expiry {
  private static final String LEAPT = "retention: the leader's clock leapt past it";
  private static final String LIFTED = "retention: it was lifted, and the leader did not hear";
  private static final String FAILED = "a quiet log's write failed while another was trimmed";
  private static final Duration SHORT = Duration.ofSeconds(12);
  private static final Duration SEVERAL_PASSES = Duration.ofSeconds(8);

  private final Participants cast;
  private final Site site;
  private final SimWorld world;

  Expiry(Participants cast) {
    this.cast = cast;
    this.site = cast.site();
    this.world = site.world();
  }

  static Stream<String> required() {
    return Stream.of(LEAPT, LIFTED, FAILED);
  }

  /** The leader's clock leaps a month ahead, and later back. */
  void leapPastRetention() {
    var stream = SideStream.create(site, Duration.ofDays(1));
    stream.append(SimMachine.TRUE_EPOCH_MILLIS + world.nanos() / 1_000_000);
    SimMachine leader = site.machineOf(stream.awaitLeader());
    leader.jumpWallClock(Duration.ofDays(30));
    world.runFor(SEVERAL_PASSES);
    leader.jumpWallClock(Duration.ofDays(-30));
    requireKept(stream, LEAPT, "one wrong clock");
  }

  /** The leader hears no metadata while the retention is lifted, nor until the old one is over. */
  void liftRetentionBehindLeader() {
    var stream = SideStream.create(site, Duration.ZERO);
    Node leader = stream.awaitLeader();
    NodeId deaf = leader.context().self().id();
    long now = leader.context().time().bestGuess();
    stream.append(now);
    new Terminal(site).call(StreamRoutes.ALTER, retain(stream, SHORT));
    world.runFor(Duration.ofMillis(200));
    site.shun(deaf);
    world
        .network()
        .intercept(
            (from, to, method, _) ->
                (from.equals(deaf) || to.equals(deaf)) && method.startsWith("metadata.")
                    ? null
                    : Duration.ZERO);
    // It fails if that node leads the controller too. If it is slow, the event may rightly expire.
    var lifted = site.admin(StreamRoutes.ALTER, retain(stream, Duration.ZERO));
    if (world.await(lifted.handle((_, error) -> error == null))
        && leader.context().time().bestGuess() < now + SHORT.toMillis() / 2) {
      world.runFor(SHORT.plus(SEVERAL_PASSES));
      requireKept(stream, LIFTED, "a retention that had been lifted");
    }
    cast.recover();
  }

  /**
   * A trim has the journal give every log its bytes. On each node the write to a quiet one fails,
   * and later all power is cut.
   */
  void failWriteDuringTrim() {
    var trimmed = SideStream.createSealed(site);
    var quiet = SideStream.createSealed(site);
    trimmed.append(0);
    long end = trimmed.append(0) + 1;
    // The first event makes a file, so only the second goes by way of the journal.
    quiet.append(0);
    long acknowledged = quiet.append(0);
    world.runFor(Duration.ofMillis(20));
    for (Node node : site.logNodes()) {
      SimMachine machine = site.machineOf(node);
      machine.expectHalts(SimDisk::isFailedWrite);
      quiet
          .replicaOn(node)
          .ifPresent(one -> machine.disk().failNextWriteIn(one.replica().id().logFolder()));
    }
    site.admin(
        EventDeletion.TRIM, new EventDeletion.Trim(trimmed.partition().stream(), 0, end, true));
    world.runFor(SEVERAL_PASSES);
    cast.cutAllPower();
    cast.recover();
    site.violations()
        .require(
            quiet.append(0) > acknowledged, () -> "P1: a failed write lost an acknowledged event");
    site.coverage().reached(FAILED);
  }

  private void requireKept(SideStream stream, String reached, String cause) {
    site.violations()
        .require(
            stream.replicas().stream().allMatch(replica -> replica.state().startOffset() == 0),
            () -> "P1: an event was deleted by " + cause);
    site.coverage().reached(reached);
  }

  private static Streams.Alteration retain(SideStream stream, Duration retention) {
    return new Streams.Alteration(
        stream.partition().stream(), null, retention.toMillis(), null, null, null);
  }
}
