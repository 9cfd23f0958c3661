package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.ErasureState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The appends, reads, erasures and migrations that must go on after a disaster. */
final class Business {
  private static final Duration COMPLETION = Duration.ofSeconds(180);
  private static final List<Reader.Kind> CONSUMERS =
      List.of(Reader.Kind.TAIL, Reader.Kind.REPLAY, Reader.Kind.WAREHOUSE);

  private final Truth truth;
  private final Losses losses;
  private final List<Producer> producers = new ArrayList<>();
  private final List<Follower> followers = new ArrayList<>();
  private final Site site;
  private final Inspector inspector;
  private final Eraser eraser;
  private final Migrator migrator;

  /** Runs the world until the stream has some history. */
  Business(Site site, Truth truth, Predicate<SimMachine> rolledBack, int migrations) {
    this.site = site;
    this.truth = truth;
    losses = new Losses(truth, site.violations());
    var terminal = new Terminal(site);
    terminal.call(
        StreamRoutes.CREATE,
        new NewStream(Orders.STREAM, truth.partitions(), Contents.PLAINTEXT, null, 0, 0));
    terminal.call(
        ConsumerRoutes.APPLY,
        new ConsumerRoutes.Declarations(CONSUMERS.stream().map(Reader.Kind::declaration).toList()));
    inspector = new Inspector(site, truth, rolledBack);
    eraser = new Eraser(site, truth, inspector, site.coverage());
    migrator = new Migrator(site, truth, migrations);
    for (int partition = 0; partition < truth.partitions(); partition++) {
      producers.add(
          new Producer(site, truth, site.coverage(), partition, partition).keepingItsConnection());
    }
    int history = site.world().random().nextInt(12) == 0 ? 2500 : 100;
    producers.forEach(producer -> producer.batchUpTo(history / 20));
    site.demand("there is some history", () -> truth.events() > history, site::describeReplicas);
    producers.forEach(producer -> producer.batchUpTo(Producer.USUAL_BATCH));
    for (Reader.Kind kind : CONSUMERS) {
      for (int partition = 0; partition < truth.partitions(); partition++) {
        followers.add(new Follower(site, truth, losses, kind, () -> viewOf(kind), partition));
      }
    }
    truth.historyEnds();
    eraser.start();
  }

  Site site() {
    return site;
  }

  Truth truth() {
    return truth;
  }

  Losses losses() {
    return losses;
  }

  Inspector inspector() {
    return inspector;
  }

  Eraser eraser() {
    return eraser;
  }

  Migrator migrator() {
    return migrator;
  }

  /** Has one consumer start from the beginning, as soon as it is served. */
  void replay() {
    followers.stream().filter(one -> one.kind() == Reader.Kind.REPLAY).forEach(Follower::rewind);
  }

  /** Appends, reads and the destruction of keys must all go on. */
  void demandProgress() {
    int events = truth.events();
    List<Integer> asked = List.copyOf(truth.erasures().keySet());
    site.demand(
        "appends succeed",
        () -> producers.stream().allMatch(producer -> producer.lastAcknowledged() >= events),
        site::describeReplicas);
    demandReadersCatchUp();
    site.demand(
        "keys are destroyed",
        () -> eraser.shortOf(ErasureState.KEY_DESTROYED).stream().noneMatch(asked::contains),
        eraser::toString);
    inspector.checkDisks(false);
  }

  /** The migration must end, and everyone who was asked for be erased. */
  void demandCompletion() {
    migrator.hold(false);
    eraser.stop();
    site.demand("the migration ends", COMPLETION, migrator::isDone, migrator::toString);
    losses.migrationEnded();
    site.demand(
        "everyone is erased",
        COMPLETION,
        () -> eraser.shortOf(ErasureState.ERASED).isEmpty(),
        eraser::toString);
  }

  /** Every consumer reads the stream once more, from its start to its end. */
  void lastPass() {
    followers.forEach(Follower::checkNothingSkipped);
    followers.forEach(Follower::rewind);
    demandReadersCatchUp();
  }

  private void demandReadersCatchUp() {
    long[] ends = IntStream.range(0, truth.partitions()).mapToLong(truth::end).toArray();
    Supplier<List<Follower>> behind =
        () ->
            followers.stream()
                .filter(
                    one -> one.kind() != Reader.Kind.WAREHOUSE || !migrator.keepsWarehouseWaiting())
                .filter(one -> !one.hasReached(ends[one.partition()]))
                .toList();
    site.demand(
        "readers catch up",
        () -> behind.get().isEmpty(),
        () -> behind.get() + " " + migrator + " " + site.describeReplicas());
    followers.forEach(Follower::checkNothingSkipped);
  }

  private Truth.View viewOf(Reader.Kind kind) {
    if (kind != Reader.Kind.WAREHOUSE) {
      return Truth.View.OPEN;
    }
    return migrator.isCutOver() ? Truth.View.SEALED : Truth.View.EITHER;
  }
}
