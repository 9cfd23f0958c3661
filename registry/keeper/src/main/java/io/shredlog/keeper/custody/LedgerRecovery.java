package io.shredlog.keeper.custody;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Restarts the ledger when exactly half of the keepers are lost. Every commit reached more than
 * half, so the survivor with the latest log has them all, and no erasure is forgotten.
 */
public final class LedgerRecovery {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Method<Nothing, Nothing> RECOVER =
      Method.of("keeper.recover", Method.Lane.CONTROL, Nothing.class, Nothing.class);

  /** The keeper whose log the ledger goes on from, and those that were taken as lost. */
  public record Recovered(String from, List<String> lost) {}

  private record Answer(NodeInfo keeper, Survey survey) {}

  private LedgerRecovery() {}

  /** Answers on a keeper. */
  public static void serve(Env env, Supplier<Replica<?>> replica, ShareFile vault) {
    env.rpc()
        .serve(
            Survey.ASK, (_, _) -> env.threads().disk().submit(() -> survey(replica.get(), vault)));
    env.rpc()
        .serve(RECOVER, (_, _) -> replica.get().recoverAlone().thenApply(_ -> Nothing.NOTHING));
  }

  /** Recovers, or refuses and changes nothing. */
  public static CompletableFuture<Recovered> run(Env env, List<NodeInfo> keepers) {
    return Survey.of(env, keepers.stream().map(NodeInfo::id).toList(), TIMEOUT)
        .thenCompose(
            answers -> {
              List<Answer> heard =
                  keepers.stream()
                      .filter(keeper -> answers.containsKey(keeper.id()))
                      .map(
                          keeper ->
                              new Answer(keeper, Objects.requireNonNull(answers.get(keeper.id()))))
                      .toList();
              List<Answer> survivors = heard.stream().filter(a -> a.survey.intact()).toList();
              check(keepers.size(), heard, survivors);
              NodeInfo best =
                  Collections.max(
                          survivors,
                          Comparator.comparingLong((Answer a) -> a.survey.lastTerm())
                              .thenComparingLong(a -> a.survey.lastIndex()))
                      .keeper;
              List<String> lost =
                  keepers.stream()
                      .filter(keeper -> survivors.stream().noneMatch(a -> a.keeper.equals(keeper)))
                      .map(NodeInfo::name)
                      .toList();
              return env.rpc()
                  .call(best.id(), RECOVER, Nothing.NOTHING, TIMEOUT)
                  .thenApply(_ -> new Recovered(best.name(), lost));
            });
  }

  private static void check(int keepers, List<Answer> heard, List<Answer> survivors) {
    if (heard.stream().anyMatch(answer -> answer.survey.knowsLeader())) {
      throw Refusal.conflict(
          "The ledger has a leader, so there is nothing to recover. See `shredlog keeper status`.");
    }
    if (2 * survivors.size() < keepers) {
      throw Refusal.conflict(
          "Only %d of %d keepers answer with their data, and recovery needs half. Start the others."
              .formatted(survivors.size(), keepers));
    }
    if (Survey.newestOpenable(heard.stream().map(Answer::survey).toList()).isEmpty()) {
      throw Refusal.conflict(
          "The keepers that answer hold too few shares to open the master key. Start another.");
    }
  }

  private static Survey survey(Replica<?> replica, ShareFile vault) {
    ReplicaStatus status = replica.status();
    return new Survey(
        status.leader() != null,
        status.standing() != Standing.BEHIND && status.lastIndex() > 0,
        status.lastTerm(),
        status.lastIndex(),
        vault.settledGeneration(),
        vault.contents().held().stream().map(ShareFile.Held::root).toList());
  }
}
