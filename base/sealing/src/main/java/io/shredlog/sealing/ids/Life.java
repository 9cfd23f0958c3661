package io.shredlog.sealing.ids;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.env.Sha256;
import io.shredlog.sealing.StreamRules.ErasureEntries;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids of someone who has been erased and readmitted. Each life has its own key id, which
 * follows from the one before with no secret. An erased id stays erased, so whatever forgets about
 * lives finds them erased, and revives nothing.
 *
 * <p>The ledger has two entries for each readmitted id, which are nobody's: its {@link #marker},
 * and then its {@link #ending}.
 */
public final class Life {
  /** The ledger has an entry for this id once anyone has been readmitted. */
  public static final KeyId ANY = derived("shredlog lives", new KeyId(0, 0)).blind();

  /** A smaller timestamp is missing, or is in seconds. */
  private static final long LEAST_DATED_MILLIS = 100_000_000_000L;

  private Life() {}

  /** The id of the life after this one. It is case-blind if this is. */
  public static KeyId next(KeyId life) {
    KeyId id = derived("shredlog next life", life);
    return life.caseBlind() ? id.blind() : id.exact();
  }

  /** The id whose entry says that the next life has begun. While it is held, that can't begin. */
  public static KeyId marker(KeyId life) {
    return derived("shredlog readmitted", life).blind();
  }

  /**
   * The exact id that takes the place of one which was erased before a case-blind id of its
   * spelling. It never has a key, and its entry is the one that counts and announces the person.
   */
  public static KeyId standIn(KeyId exact, KeyId blind) {
    return derived("shredlog stand-in", exact, blind).exact();
  }

  /** The id that spells out when a life's key was destroyed. */
  public static KeyId ending(KeyId life, long atMillis) {
    return new KeyId(~marker(life).hi(), atMillis << 1).blind();
  }

  public static boolean anyIn(ErasureEntries ledger) {
    return ledger.erasedAt(ANY.hi(), ANY.lo()) != 0;
  }

  /** Whether a later life has begun, and this one had ended before that time. */
  public static boolean isOverBy(long millis, KeyId life, ErasureEntries ledger) {
    if (ledger.erasedAt(life.hi(), life.lo()) == 0) {
      return false;
    }
    KeyId marker = marker(life);
    long position = ledger.erasedAt(marker.hi(), marker.lo());
    KeyId ending = position == 0 ? null : ledger.entryAt(position + 1);
    return ending != null && ending.lo() >> 1 < millis;
  }

  /** The ids of the lives that have begun after the first, in order. Most people have none. */
  public static List<KeyId> after(KeyId first, ErasureEntries ledger) {
    var later = new ArrayList<KeyId>();
    for (KeyId life = first; isOverBy(Long.MAX_VALUE, life, ledger); life = later.getLast()) {
      later.add(next(life));
    }
    return later;
  }

  /**
   * What a key is in each of its person's later lives, in order. An event with no stamp names
   * people by their first life's keys, whenever it was written, so each of those may stand for
   * these.
   *
   * @param key a person's own, or theirs for one of the purposes
   */
  public static List<KeyId> laterKeys(KeyId key, List<Purpose> purposes, ErasureEntries ledger) {
    if (!anyIn(ledger)) {
      return List.of();
    }
    List<KeyId> later = new ArrayList<>(after(key, ledger));
    for (Purpose purpose : purposes) {
      for (KeyId owner : purpose.ownersOf(key)) {
        after(owner, ledger).forEach(life -> later.add(purpose.idOf(life)));
      }
    }
    return later;
  }

  /** Whether an event's timestamp can say anything of the life that it was written in. */
  public static boolean isDated(long millis) {
    return millis >= LEAST_DATED_MILLIS;
  }

  private static KeyId derived(String use, KeyId... from) {
    MessageDigest digest = Sha256.create();
    digest.update(use.getBytes(UTF_8));
    var id = ByteBuffer.allocate(KeyId.SIZE * from.length);
    for (KeyId one : from) {
      one.write(id);
    }
    return KeyId.read(ByteBuffer.wrap(digest.digest(id.array())));
  }
}
