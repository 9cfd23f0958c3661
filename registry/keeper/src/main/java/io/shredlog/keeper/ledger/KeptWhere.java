package io.shredlog.keeper.ledger;

import io.shredlog.sealing.KeyId;
import java.util.List;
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
    return dated.containsAll(person.stream().filter(KeyId::caseBlind).toList())
        ? null
        : "match-case";
  }
}
