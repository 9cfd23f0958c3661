package io.shredlog.keeper.custody;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.keeper.ledger.Root;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * What one keeper has of the ledger and of the master key. It needs no leader.
 *
 * @param voters the ledger's, by this keeper's log; absent before release 0.3.0
 * @param shares the roots and candidates of which it holds a share
 */
public record Survey(
    boolean knowsLeader,
    boolean intact,
    long lastTerm,
    long lastIndex,
    long settledGeneration,
    List<Root> shares,
    @Nullable List<NodeId> voters) {
  static final Method<Nothing, Survey> ASK =
      Method.of("keeper.survey", Method.Lane.CONTROL, Nothing.class, Survey.class);

  /** The surveys of those that answer. */
  public static CompletableFuture<SortedMap<NodeId, Survey>> of(
      Env env, Collection<NodeId> keepers, Duration timeout) {
    var heard = new ConcurrentSkipListMap<NodeId, Survey>();
    return Futures.all(
            keepers.stream()
                .map(
                    keeper ->
                        env.rpc()
                            .call(keeper, ASK, Nothing.NOTHING, timeout)
                            .thenAccept(survey -> heard.put(keeper, survey))
                            .handle((_, _) -> true))
                .toList())
        .thenApply(_ -> heard);
  }

  /**
   * The newest root of which these keepers hold enough shares. Candidates for the very first root
   * each have a keyring of their own, so one of its holders must have learnt of a commit.
   */
  public static Optional<Root> newestOpenable(Collection<Survey> surveys) {
    List<Root> shares = surveys.stream().flatMap(survey -> survey.shares.stream()).toList();
    return surveys.stream()
        .filter(survey -> survey.settledGeneration > 0)
        .flatMap(survey -> survey.shares.stream())
        .filter(root -> Collections.frequency(shares, root) >= root.threshold())
        .max(Comparator.comparingLong(Root::generation));
  }
}
