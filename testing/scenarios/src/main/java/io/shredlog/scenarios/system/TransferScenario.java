package io.shredlog.scenarios.system;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.PausedCommits;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Transactions over two partitions, through storms of every fault, erasures and a migration. Some
 * are nearly always open. Each must be whole or absent, and none may hang.
 */
public final class TransferScenario {
  private TransferScenario() {}

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.concat(
        Stream.of(Season.SCRUBBED), Stream.of(Teller.Plan.values()).map(Teller.Plan::label));
  }

  /**
   * Runs one seed.
   *
   * @param pauses whether commits are paused again and again, as by backups, and most transactions
   *     use one partition, so that no next opening mends a missed end
   */
  public static void run(SimWorld world, Coverage coverage, boolean pauses) {
    var site = new Site(world, Layouts.drawSound(world), coverage);
    var nemesis = new Nemesis(world, new WholeSite(site), EnumSet.allOf(Fault.class), coverage);
    var book = new Transfers(site, pauses);
    var season = new Season(site, nemesis, Transfers.STREAM, Transfers.POLICY, book.doomed);
    world.runUntil("the nodes start", site::allStarted);
    new Terminal(site)
        .call(
            StreamRoutes.CREATE,
            new Streams.NewStream(
                Transfers.STREAM, Transfers.PARTITIONS.size(), Contents.PLAINTEXT, null, 0, 0));
    new Terminal(site)
        .persist(
            () ->
                site.ask(
                    site.logNodes().getFirst(),
                    node -> TransactionShards.place(node.context()).thenApply(_ -> true)));
    List<Teller> tellers =
        Stream.of("ada", "ben", "cy").map(name -> new Teller(site, book, name)).toList();
    tellers.forEach(teller -> site.repeat(200, teller::step));
    if (pauses) {
      site.repeat(
          100,
          () ->
              site.ask(
                  site.pickFor(Transfers.PARTITIONS.getFirst()),
                  node ->
                      PausedCommits.during(
                          node.context(), () -> CompletableFuture.completedFuture(true))));
    }
    var live = new TransferReader(site, book);

    season.weather(true, () -> tellers.forEach(Teller::demandCommit));
    season.demandCompletion();
    tellers.forEach(Teller::stop);
    live.demandAll();
    world.machines().forEach(SimMachine::cutPower);
    nemesis.heal();
    new TransferReader(site, book).demandAll();
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
  }
}
