package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spellings share their case-blind ids, so another's request may have settled those otherwise. */
public final class KeptWhere {
  private KeptWhere() {}

  /**
   * The {@code ids} setting of the only streams for which a date holds, or null for all.
   *
   * @param person all of one person's ids
   * @param dated those of them that have the date
   */
  public static @Nullable String of(List<KeyId> person, List<KeyId> dated) {
    if (dated.stream().allMatch(KeyId::caseBlind)) {
      return "ignore-case";
    }
    return person.stream().filter(KeyId::caseBlind).allMatch(id -> inAnyLife(id, person, dated))
        ? null
        : "match-case";
  }

  /** Each life has its own dates, so an id counts if any life of it has this one. */
  private static boolean inAnyLife(KeyId id, List<KeyId> person, List<KeyId> dated) {
    return dated.contains(id)
        || livesFrom(id, person).anyMatch(dated::contains)
        || dated.stream().flatMap(one -> livesFrom(one, person)).anyMatch(id::equals);
  }

  private static Stream<KeyId> livesFrom(KeyId id, List<KeyId> person) {
    return Stream.iterate(id, person::contains, Life::next);
  }
}
