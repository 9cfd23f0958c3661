package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.Purpose;
import org.jspecify.annotations.Nullable;

/**
 * How a run of erasure entries, or a request that waits, differs from a plain erasure of people.
 *
 * @param keepUntilMillis in place of the dates that the kept purposes would have
 */
public record Terms(Kind kind, @Nullable String purpose, @Nullable Long keepUntilMillis) {
  /** What is meant where there are no terms. */
  public static final Terms USUAL = new Terms(Kind.PEOPLE, null, null);

  /** What the entries erase. */
  public enum Kind {
    /** People, with every purpose that is not kept. */
    PEOPLE,
    /** One purpose of theirs, which is not kept. */
    PURPOSE,
    /** One purpose of theirs, kept or not. */
    OVERRIDE,
    /** One purpose of theirs, whose date has come. */
    END_OF_KEEP,
    /**
     * Nothing. The entries mark a place: a {@link Purpose#start}, what a repeat waits for, or the
     * start of people's next lives.
     */
    START,
    /** Nobody. The one entry is the key of a day's anonymous events. */
    ANONYMOUS,
    /**
     * Nothing more: all that was asked for had its entries. The one entry waits for the plaintext
     * that there was when it was asked for again. From release 0.7.0.
     */
    REPEAT
  }

  public static Terms of(Kind kind, String purpose) {
    return new Terms(kind, purpose, null);
  }

  static Terms orUsual(@Nullable Terms terms) {
    return terms == null ? USUAL : terms;
  }

  /**
   * Whether an operator asked for it. The others are in no list, and get no receipt of their own.
   */
  public boolean isRequest() {
    return kind != Kind.END_OF_KEEP && kind != Kind.REPEAT && !isNobodys();
  }

  /** Whether its entry is about no person, so that nobody waits for it. */
  public boolean isNobodys() {
    return kind == Kind.START || kind == Kind.ANONYMOUS;
  }
}
