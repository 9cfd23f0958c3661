package io.shredlog.erasureapi;

import io.shredlog.cluster.GainedPurposes;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Purposes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Refuses to destroy keys that still have values which a migration is moving to a kept purpose. */
record UnmigratedPurposes(NodeContext node, LedgerClient ledger, People people) {
  /** How far the requests for one person have got. */
  private record Asked(ErasureState whole, Map<String, ErasureState> alone) {
    ErasureState of(String purpose) {
      return alone.getOrDefault(purpose, ErasureState.NONE);
    }

    boolean wouldKeep(String purpose) {
      return !whole.reached(ErasureState.ACCEPTED) && of(purpose) == ErasureState.NONE;
    }
  }

  /** For a request that erases one purpose, or with null the people. */
  CompletableFuture<Void> checkErasure(People.Named named, @Nullable String only) {
    return check(
        named,
        "nobody was erased",
        (asked, sources) ->
            only == null
                || (sources.contains(only) && !asked.of(only).reached(ErasureState.ACCEPTED)));
  }

  /** A release runs the requests that waited for it. */
  CompletableFuture<Void> checkRelease(People.Named named) {
    return check(
        named,
        "no hold was released, since an erasure waits for it",
        (asked, sources) ->
            asked.whole == ErasureState.HELD
                || sources.stream().anyMatch(source -> asked.of(source) == ErasureState.HELD));
  }

  /** The test says whether someone would lose their own key, or that of any of some purposes. */
  private CompletableFuture<Void> check(
      People.Named named, String outcome, BiPredicate<Asked, Set<String>> losesKey) {
    List<GainedPurposes> underWay = GainedPurposes.underWay(node.metadata().image());
    if (underWay.isEmpty()) {
      return Futures.done();
    }
    return PurposeKeys.kept(node, ledger)
        .thenAcceptBoth(
            people.find(named),
            (kept, found) -> {
              for (int person = 0; person < named.count(); person++) {
                var asked = new Asked(named.state(person, found), named.askedAlone(person, found));
                for (GainedPurposes gained : underWay) {
                  for (Purposes.Setting purpose : kept) {
                    Set<String> sources = gained.purposes().get(purpose.name());
                    if (sources != null
                        && asked.wouldKeep(purpose.name())
                        && losesKey.test(asked, sources)) {
                      throw refusal(gained.stream(), purpose.name(), outcome);
                    }
                  }
                }
              }
            });
  }

  private static Refusal refusal(String stream, String purpose, String outcome) {
    return Refusal.conflict(
        "Stream '%s' is still being given the purpose %s, so its history would lose what is to be kept, and %s. Finish `shredlog migrate run %1$s`, or first erase that with --purpose %2$s --override-keep."
            .formatted(stream, purpose, outcome));
  }
}
