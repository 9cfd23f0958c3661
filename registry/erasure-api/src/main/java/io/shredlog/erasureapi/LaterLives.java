package io.shredlog.erasureapi;

import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What the ledger says of some ids' later {@linkplain Life lives}.
 *
 * @param byFirstId only for those that have been readmitted, oldest first
 * @param begunAt for each of those lives, the position of the entry that began it
 */
public record LaterLives(Map<KeyId, List<KeyId>> byFirstId, Map<KeyId, Long> begunAt) {
  static final LaterLives NONE = new LaterLives(Map.of(), Map.of());

  /** Whether anyone has been readmitted. */
  public static CompletableFuture<Boolean> anyIn(LedgerClient ledger) {
    return ledger.positionsOf(KeyIds.of(List.of(Life.ANY))).thenApply(at -> at[0] > 0);
  }

  /** It asks nothing unless {@linkplain #anyIn anyone} has been, and then once for each life. */
  static CompletableFuture<LaterLives> of(
      List<KeyId> ids, boolean any, LedgerClient ledger, Executor workers) {
    return any
        ? new LaterLives(new HashMap<>(), new HashMap<>())
            .follow(ids.stream().distinct().toList(), ledger, workers)
        : CompletableFuture.completedFuture(NONE);
  }

  private CompletableFuture<LaterLives> follow(
      List<KeyId> firsts, LedgerClient ledger, Executor workers) {
    if (firsts.isEmpty()) {
      return CompletableFuture.completedFuture(this);
    }
    return ledger
        .positionsOf(KeyIds.of(firsts.stream().map(id -> Life.marker(present(id))).toList()))
        .thenComposeAsync(
            markers -> {
              var goOn = new ArrayList<KeyId>();
              for (int n = 0; n < markers.length; n++) {
                if (markers[n] > 0) {
                  KeyId next = Life.next(present(firsts.get(n)));
                  byFirstId.computeIfAbsent(firsts.get(n), _ -> new ArrayList<>()).add(next);
                  begunAt.put(next, markers[n]);
                  goOn.add(firsts.get(n));
                }
              }
              return follow(goOn, ledger, workers);
            },
            workers);
  }

  /** The ids of the lives after the first. */
  public List<KeyId> after(KeyId first) {
    return byFirstId.getOrDefault(first, List.of());
  }

  List<KeyId> present(List<KeyId> firsts) {
    return byFirstId.isEmpty() ? firsts : firsts.stream().map(this::present).toList();
  }

  /** The id of the last life that has begun. */
  KeyId present(KeyId first) {
    return after(first).isEmpty() ? first : after(first).getLast();
  }
}
