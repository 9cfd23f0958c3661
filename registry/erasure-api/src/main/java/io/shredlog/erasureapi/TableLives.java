package io.shredlog.erasureapi;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Words;
import io.shredlog.keeper.ledger.LedgerQueries.Found;
import io.shredlog.keeper.ledger.Purposes;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.KeyRule;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to end a purpose in someone's present life before it ends in an earlier one, if a table
 * seals its record keys for it. An erased record has no key, and so supersedes nothing: a row of
 * the earlier life that they have since replaced or deleted would stand again. That holds even if
 * they have no key for it yet, since the purpose may be kept, or the request wait, until they do.
 *
 * @param before how many ids of the request come before these
 */
record TableLives(People people, PurposeView view, People.Named named, int before) {
  CompletableFuture<Void> check(@Nullable Long keepUntilMillis, long nowMillis) {
    if (named.past().isEmpty() || view.settings().isEmpty()) {
      return Futures.done();
    }
    var tables = new TreeMap<String, String>();
    for (StreamInfo stream : view.rows().all(StreamInfo.TABLE)) {
      String text = stream.compacted() ? stream.policy() : null;
      Policy policy = text == null ? null : Policy.parse(text);
      if (policy != null && KeyRule.sealsKeys(policy.compiled())) {
        policy.purposeNames().forEach(purpose -> tables.putIfAbsent(purpose, stream.name()));
      }
    }
    List<Purposes.Setting> ofTables =
        view.settings().stream().filter(setting -> tables.containsKey(setting.name())).toList();
    return Repeat.forEach(
        people.workers(),
        ofTables,
        setting -> {
          long endMillis =
              setting.isKept()
                  ? Objects.requireNonNullElse(keepUntilMillis, setting.keepFor().after(nowMillis))
                  : nowMillis;
          return check(setting, Objects.requireNonNull(tables.get(setting.name())), endMillis);
        });
  }

  private CompletableFuture<Void> check(Purposes.Setting setting, String table, long endMillis) {
    return people
        .find(named)
        .thenAcceptAsync(
            found -> {
              for (int person = 0; person < named.count(); person++) {
                long earlierMillis = earlierEnd(person, setting.name(), found);
                if (earlierMillis > endMillis
                    && named.presentFormsOf(person).anyMatch(id -> found.positions()[id] <= 0)) {
                  throw refusal(person, setting, table, earlierMillis);
                }
              }
            },
            people.workers());
  }

  private long earlierEnd(int person, String purpose, Found found) {
    return named
        .formsOf(person)
        .filter(named.past()::get)
        .mapToLong(id -> found.purposesOf(id).keptUntil(purpose).orElse(0))
        .reduce(0, Math::max);
  }

  private Refusal refusal(int person, Purposes.Setting setting, String table, long earlierMillis) {
    return Refusal.conflict(
        "Id number %d has been readmitted, and %s of an earlier life is kept until %s. If the present life's went first, a row that they have replaced or deleted in '%s' would come back, so nobody was erased. %s with --purpose %2$s --override-keep."
            .formatted(
                before + person + 1,
                setting.name(),
                Words.time(earlierMillis),
                table,
                setting.isKept()
                    ? "Give that time or a later one as --keep-until, or first erase both"
                    : "First erase both"));
  }
}
