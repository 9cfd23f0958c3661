package io.shredlog.partitions;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.ErasureGuard;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Lifetime;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes plaintext events to their sealed form, for appends, backfill and backups alike. Scan any
 * number of batches, {@link #findKeys} once for all, {@link #seal} each, and {@link #clear}.
 *
 * <p>Erasure depends on that order: a quarantine key is listed as a copy before it is made, and
 * nothing is sealed before everyone's key is committed. Reusable, and used by one thread at a time.
 */
public final class Sealing {
  /** Why nothing can be sealed without a lease. */
  public static final String NO_LEASE =
      "The key registry is unreachable, so nothing was written. Try again.";

  private final Env env;
  private final Keys keys;
  private final Quarantines quarantines;
  private final KeyBatch people = new KeyBatch();
  private final Map<KeyId, String> streamsByQuarantineKey = new LinkedHashMap<>();
  private final Set<String> streamsWithGuessedKeys = new LinkedHashSet<>();
  private final Set<StreamDay> days = new LinkedHashSet<>();

  /** Null until the keys have been found for all that was scanned. */
  private @Nullable ErasureGuard ticket;

  public Sealing(Env env, Keys keys, Quarantines quarantines) {
    this.env = env;
    this.keys = keys;
    this.quarantines = quarantines;
  }

  /** Plans events that are already history, on any node. The rules have any assignments. */
  public void scan(
      String streamId, StreamRules rules, EventBatch events, Form form, SealPlan plan) {
    plan.scan(rules, events, form, people);
    scanned(streamId, rules, plan);
  }

  /** Plans events that a producer is sending, and that can still be refused. */
  public void scanLive(
      Partition partition, AttachedPolicy policy, EventBatch events, SealPlan plan) {
    StreamRules rules = partition.rules(policy);
    plan.scanLive(rules, events, people);
    scanned(partition.streamId(), rules, plan);
  }

  private void scanned(String streamId, StreamRules rules, SealPlan plan) {
    ticket = null;
    KeyId key = rules.quarantineKey();
    if (plan.usesQuarantineKey() && keys.erasedAt(key.hi(), key.lo()) == 0) {
      streamsByQuarantineKey.put(key, streamId);
    }

    if (plan.guessedKeyIsFramed()) {
      streamsWithGuessedKeys.add(streamId);
    }
    for (Lifetime life : rules.policy().anonymous().values()) {
      var day = new AnonymousKey(rules.epochDay(), life.inSeconds());
      if (people.indexOf(day.id().hi(), day.id().lo()) >= 0) {
        days.add(new StreamDay(streamId, day));
      }
    }
  }

  /** Everyone whose key the scanned events need. */
  public KeyBatch people() {
    return people;
  }

  /**
   * Finds or makes everyone's key. Call it on the workers of that urgency, where it also completes.
   *
   * <p>A stale ticket is no reason to look again: that erasure ran beside this sealing, and
   * destroys the key that the event is sealed under, just as if the event had come first.
   */
  public CompletableFuture<Void> findKeys(Keys.Urgency urgency) {
    Workers workers = urgency == Keys.Urgency.LIVE ? env.threads().live() : env.threads().bulk();
    CompletableFuture<ErasureGuard> found =
        streamsByQuarantineKey.isEmpty() && streamsWithGuessedKeys.isEmpty() && days.isEmpty()
            ? keys.resolve(people, Keys.Need.CREATE, urgency)
            : CompletableFuture.allOf(
                    declareCopies(),
                    Futures.all(
                        days.stream()
                            .map(day -> quarantines.declareDay(day.streamId, day.key))
                            .toList()))
                .thenComposeAsync(_ -> keys.resolve(people, Keys.Need.CREATE, urgency), workers);
    return found.thenAccept(
        guard -> {
          if (guard.check() == ErasureGuard.State.NO_LEASE) {
            throw Refusal.unavailable(NO_LEASE);
          }
          ticket = guard;
        });
  }

  private CompletableFuture<?> declareCopies() {
    return Futures.all(
        Stream.concat(
                streamsByQuarantineKey.entrySet().stream()
                    .map(used -> quarantines.declare(used.getValue(), used.getKey())),
                streamsWithGuessedKeys.stream()
                    .map(streamId -> GuessedKeys.declare(quarantines.listings(), streamId)))
            .toList());
  }

  /** Appends a scanned plan's sealed events. Returns how many lost an erased person's values. */
  public int seal(SealPlan plan, EventBatch out) {
    if (ticket == null) {
      throw new IllegalStateException("The keys have not been found since the last scan");
    }
    return plan.seal(env.entropy(), out);
  }

  /** Says whether anyone has been erased since the keys were found. */
  public ErasureGuard ticket() {
    return Objects.requireNonNull(ticket);
  }

  /** Forgets what was scanned, and zeroes the keys. */
  public void clear() {
    people.clear();
    streamsByQuarantineKey.clear();
    streamsWithGuessedKeys.clear();
    days.clear();
    ticket = null;
  }

  private record StreamDay(String streamId, AnonymousKey key) {}
}
