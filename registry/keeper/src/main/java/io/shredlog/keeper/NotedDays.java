package io.shredlog.keeper;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The ledger's notes of the {@link AnonymousKey}s that have yet to be destroyed. Each is noted
 * before anything is sealed under it, so it expires whatever becomes of its stream or its cluster.
 * Thread-safe.
 */
public final class NotedDays {
  private static final String PREFIX = "anonymous/";
  private static final byte[] PRESENT = {1};
  private static final Duration SINCE_SCAN = Duration.ofMinutes(1);

  private final NodeContext node;
  private final LedgerClient ledger;
  private final Map<AnonymousKey, CompletableFuture<Void>> noted = new ConcurrentHashMap<>();

  public NotedDays(NodeContext node) {
    this.node = node;
    ledger = new LedgerClient(node);
  }

  /** Nothing may be sealed under the key until this completes. */
  public CompletableFuture<Void> declare(AnonymousKey key) {
    // The day may have been chosen by one wrong clock. Only a day that expired early is passed
    // over.
    OptionalLong now = node.time().known();
    if (now.isEmpty()
        || key.epochDay() < AnonymousKey.dayOf(now.getAsLong() - SINCE_SCAN.toMillis())
        || key.epochDay() > AnonymousKey.dayOf(now.getAsLong()) + 2) {
      return CompletableFuture.failedFuture(Refusal.unavailable(AgreedTime.UNKNOWN));
    }
    return declareAnyDay(key);
  }

  /** The same, for a day that no clock has just chosen. */
  public CompletableFuture<Void> declareAnyDay(AnonymousKey key) {
    noted.keySet().removeIf(other -> other.epochDay() < key.epochDay() - 2);
    return noted
        .compute(
            key,
            (_, old) ->
                old != null && !old.isCompletedExceptionally()
                    ? old
                    : ledger.note(PREFIX + key.id().hex(), PRESENT))
        .copy();
  }

  /** The keys that have yet to be destroyed. */
  public CompletableFuture<List<AnonymousKey>> living() {
    return ledger
        .notes(PREFIX)
        .thenApply(
            notes ->
                notes.keySet().stream()
                    .map(name -> KeyId.fromHex(name.substring(PREFIX.length())))
                    .flatMap(id -> AnonymousKey.of(id).stream())
                    .toList());
  }

  /** Destroys the keys that are due by a time which several clocks have reached. */
  public CompletableFuture<Void> expire(long reachedMillis) {
    return living()
        .thenCompose(
            all ->
                new AnonymousTables(node)
                    .unneeded(
                        all.stream().filter(key -> key.dueMillis() <= reachedMillis).toList(),
                        reachedMillis))
        .thenCompose(keys -> Repeat.forEach(node.env().threads().live(), keys, this::destroy));
  }

  private CompletableFuture<Void> destroy(AnonymousKey key) {
    return ledger
        .submit(new Command.ExpireDay(key))
        .thenCompose(
            outcome ->
                outcome.position() == 0
                    ? Futures.done()
                    : ledger.note(PREFIX + key.id().hex(), new byte[0]));
  }
}
