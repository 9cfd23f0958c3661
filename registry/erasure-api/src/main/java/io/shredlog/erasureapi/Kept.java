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
 * @param ids if it holds only for streams whose policy has this setting, as another spelling's
 *     erasure has settled the rest
 */
public record Kept(
    String purpose,
    @Nullable String basis,
    String until,
    @Nullable String erasedAt,
    @Nullable String ids) {
  static Kept of(Keeps.Kept kept, @Nullable String ids) {
    return of(new Erasures.Sequel(kept, null, null, ids, null));
  }

  private static Kept of(Erasures.Sequel sequel) {
    Keeps.Kept kept = sequel.kept();
    Erasures.Mark erased = sequel.erased();
    return new Kept(
        kept.purpose(),
        kept.basis(),
        Words.time(kept.untilMillis()),
        erased == null ? null : Words.time(erased.atMillis()),
        sequel.ids());
  }

  /** What a request still keeps, or else what it kept that has gone. */
  static @Nullable List<Kept> listOf(List<Erasures.Sequel> sequels, boolean gone) {
    return latest(sequels.stream().filter(one -> (one.erased() != null) == gone).map(Kept::of));
  }

  /**
   * Each purpose, basis and kind of stream once, with its latest date; or null if there are none.
   */
  public static @Nullable List<Kept> latest(Stream<Kept> all) {
    var latest = new TreeMap<String, Kept>();
    all.forEach(
        one ->
            latest.merge(
                one.purpose + " " + one.basis + " " + one.ids,
                one,
                BinaryOperator.maxBy(
                    Comparator.comparing(
                        (Kept kept) ->
                            Instant.parse(
                                Objects.requireNonNullElse(kept.erasedAt, kept.until))))));
    return latest.isEmpty() ? null : List.copyOf(latest.values());
  }

  /** Such as "tax until 2037-01-05T09:14:03Z (VAT Act, s. 14)". */
  public String words() {
    return purpose
        + " until "
        + until
        + (basis == null ? "" : " (" + basis + ")")
        + (ids == null ? "" : ", in streams with `ids: " + ids + "`");
  }
}
