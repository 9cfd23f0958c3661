package io.shredlog.keeper.custody;

import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.keepers.KeeperDirectory;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.raft.Replica;
import io.shredlog.raft.ReplicaStatus;
import io.shredlog.raft.Standing;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Restarts the ledger when exactly half of the keepers are lost. Every commit reached more than
 * half, so the survivor with the latest log has them all, and no erasure is forgotten.
 */
public final class LedgerRecovery {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Comparator<Survey> BY_LOG =
      Comparator.comparingLong(Survey::lastTerm).thenComparingLong(Survey::lastIndex);
  private static final Method<Nothing, Nothing> RECOVER =
      Method.of("keeper.recover", Method.Lane.CONTROL, Nothing.class, Nothing.class).asChange();

  /** The keeper whose log the ledger goes on from, and those that were taken as lost. */
  public record Recovered(String from, List<String> lost) {}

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
  public static CompletableFuture<Recovered> run(Env env, KeeperDirectory keepers) {
    return Survey.of(env, keepers.hosts(), TIMEOUT)
        .thenCompose(
            heard -> {
              if (heard.values().stream().anyMatch(Survey::knowsLeader)) {
                throw Refusal.conflict(
                    "The ledger has a leader, so there is nothing to recover. See `shredlog keeper status`.");
              }
              var survivors = new TreeMap<>(heard);
              survivors.values().removeIf(survey -> !survey.intact());
              Optional<Map.Entry<NodeId, Survey>> best =
                  survivors.entrySet().stream().max(Map.Entry.comparingByValue(BY_LOG));
              // During a replacement, the voters are not those that the metadata intends.
              List<NodeId> voters =
                  best.map(entry -> entry.getValue().voters()).orElseGet(keepers::hosts);
              List<NodeId> lost = voters.stream().filter(id -> !survivors.containsKey(id)).toList();
              check(voters.size(), voters.size() - lost.size(), heard.values());
              NodeId from = best.orElseThrow().getKey();
              return env.rpc()
                  .call(from, RECOVER, Nothing.NOTHING, TIMEOUT)
                  .thenApply(
                      _ ->
                          new Recovered(
                              nameOf(from, keepers),
                              lost.stream().sorted().map(id -> nameOf(id, keepers)).toList()));
            });
  }

  /** The ledger's voters, by the latest log among the keepers that answer. */
  public static CompletableFuture<List<NodeId>> voters(Env env, KeeperDirectory keepers) {
    return Survey.of(env, keepers.hosts(), TIMEOUT)
        .thenApply(
            heard ->
                heard.values().stream().max(BY_LOG).map(Survey::voters).orElseGet(keepers::hosts));
  }

  private static void check(int voters, int survivors, Collection<Survey> heard) {
    if (survivors == 0 || 2 * survivors < voters) {
      throw Refusal.conflict(
          "Only %d of %d keepers answer with their data, and recovery needs half. Start the others."
              .formatted(survivors, voters));
    }
    if (Survey.newestOpenable(heard).isEmpty()) {
      throw Refusal.conflict(
          "The keepers that answer hold too few shares to open the master key. Start another.");
    }
  }

  private static String nameOf(NodeId id, KeeperDirectory keepers) {
    return keepers.all().stream()
        .filter(keeper -> keeper.id().equals(id))
        .map(NodeInfo::name)
        .findAny()
        .orElse("node " + id);
  }

  private static Survey survey(Replica<?> replica, ShareFile vault) {
    ReplicaStatus status = replica.status();
    return new Survey(
        status.leader() != null,
        status.standing() != Standing.BEHIND && status.lastIndex() > 0,
        status.lastTerm(),
        status.lastIndex(),
        vault.settledGeneration(),
        vault.contents().held().stream().map(ShareFile.Held::root).toList(),
        status.membership().voters());
  }
}
