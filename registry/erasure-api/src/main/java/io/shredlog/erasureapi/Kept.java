package io.shredlog.erasureapi;

import io.shredlog.env.Words;
import io.shredlog.keeper.ledger.Erasures;
import io.shredlog.keeper.ledger.Keeps;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A purpose that outlives its person's erasure. Times are ISO 8601.
 *
 * @param erasedAt in a receipt, once it has gone
 */
public record Kept(
    String purpose, @Nullable String basis, String until, @Nullable String erasedAt) {
  static Kept of(Keeps.Kept kept, Erasures.@Nullable Mark erased) {
    return new Kept(
        kept.purpose(),
        kept.basis(),
        Words.time(kept.untilMillis()),
        erased == null ? null : Words.time(erased.atMillis()));
  }

  /** Each purpose and basis once, with its latest date; or null if there are none. */
  public static @Nullable List<Kept> latest(Stream<Kept> all) {
    var latest = new TreeMap<String, Kept>();
    all.forEach(
        one ->
            latest.merge(
                one.purpose + " " + one.basis,
                one,
                BinaryOperator.maxBy(
                    Comparator.comparing(
                        (Kept kept) ->
                            Instant.parse(
                                Objects.requireNonNullElse(kept.erasedAt, kept.until))))));
    return latest.isEmpty() ? null : List.copyOf(latest.values());
  }

  static @Nullable List<Kept> listOf(Stream<Keeps.Kept> all) {
    return latest(all.distinct().map(kept -> of(kept, null)));
  }

  /** Such as "tax until 2037-01-05T09:14:03Z (VAT Act, s. 14)". */
  public String words() {
    return purpose + " until " + until + (basis == null ? "" : " (" + basis + ")");
  }
}
