package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The keys that releases before 0.3.0 gave a customer who is named like a day of the erasure topic.
 * One of them is that day's too.
 */
record NamesakeKeys(NodeContext node, LedgerClient ledger, KeyInspector keys) {
  /** Those that the person's erasure is to destroy. A day's that is in use goes when it expires. */
  CompletableFuture<List<KeyId>> toDestroy(PersonHasher hasher, PersonId person) {
    List<KeyId> earlier = hasher.earlierIdsOfNamesake(person);
    return keys.inspectIfAble(KeyIds.of(earlier))
        .thenCompose(
            found -> {
              boolean mayHaveDays =
                  !earlier.getLast().equals(hasher.hash(person))
                      && (found[1] == KeyInspector.HAS_KEY || found[1] == KeyInspector.UNKNOWN);
              return (mayHaveDays ? free(dayOf(person)) : CompletableFuture.completedFuture(false))
                  .thenApply(
                      free -> {
                        var doomed = new ArrayList<KeyId>();
                        if (found[0] == KeyInspector.HAS_KEY) {
                          doomed.add(earlier.getFirst());
                        }
                        if (free) {
                          doomed.add(earlier.getLast());
                        }
                        return doomed;
                      });
            });
  }

  /**
   * Whether no notice is or will be under the day's key. Notices pass over a day whose secret is
   * destroyed, and a day whose secret exists is expired in its time.
   */
  private CompletableFuture<Boolean> free(@Nullable LocalDate day) {
    if (day == null) {
      return CompletableFuture.completedFuture(true);
    }
    String secret = Notices.SECRET_PREFIX + day;
    var today = LocalDate.ofInstant(Instant.ofEpochMilli(node.time().bestGuess()), ZoneOffset.UTC);
    // Another node's clock may be in the next day or the last, and be about to use it.
    if (Math.abs(ChronoUnit.DAYS.between(today, day)) <= 1) {
      return ledger.secret(secret).handle((_, error) -> error != null && isDestroyed(error));
    }
    return ledger
        .livingSecrets(secret)
        .thenCompose(
            living ->
                living.isEmpty()
                    ? ledger.destroySecret(secret).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private static boolean isDestroyed(Throwable error) {
    if (Refusal.of(error).kind() != Refusal.Kind.NOT_FOUND) {
      throw Refusal.of(error);
    }
    return true;
  }

  private static @Nullable LocalDate dayOf(PersonId person) {
    try {
      return LocalDate.parse(person.text().substring(PersonHasher.DAY_KIND.length() + 1));
    } catch (DateTimeParseException _) {
      return null;
    }
  }
}
