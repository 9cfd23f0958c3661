package io.shredlog.sealing.ids;

import io.shredlog.sealing.Policy;
import io.shredlog.sealing.json.JsonText;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns people into key ids, under the cluster's secret hash key. Immutable. */
public final class PersonHasher {
  private static final int KEY_SIZE = 16;

  // No UTF-8 text starts with any of these bytes, so no person can share an id that is made with
  // one.
  private static final byte QUARANTINE_MARK = (byte) 0xff;
  private static final byte MEANT_EXACTLY_MARK = (byte) 0xfe;

  private static final byte NAMESAKE_MARK = (byte) 0xfd;
  private static final byte TAG_MARK = (byte) 0xfc;

  /** On the erasure topic, this kind and a date name a day, whose key seals that day's notices. */
  public static final String DAY_KIND = "shredlog-notices";

  private static final byte[] DAY_PREFIX = (DAY_KIND + ":").getBytes(StandardCharsets.UTF_8);
  private static final int DAY_BYTES = DAY_PREFIX.length + "2027-01-05".length();

  private static final Pattern READABLE_WITH_AS =
      Pattern.compile("(^|:)0[xX](\\p{XDigit}{8}|\\p{XDigit}{16}|\\p{XDigit}{32})\\z");

  private final byte[] key;
  private final @Nullable PersonHasher ofDays;

  /** Uses the first 16 bytes of a random key. */
  public PersonHasher(byte[] hashKey) {
    this(hashKey, new PersonHasher(hashKey, null));
  }

  private PersonHasher(byte[] hashKey, @Nullable PersonHasher ofDays) {
    this.ofDays = ofDays;
    if (hashKey.length < KEY_SIZE) {
      throw new IllegalArgumentException("The hash key needs at least " + KEY_SIZE + " bytes");
    }
    this.key = Arrays.copyOf(hashKey, KEY_SIZE);
  }

  /** The hasher of the erasure topic. Under any other, a day's name is just someone's id. */
  public PersonHasher ofDays() {
    return ofDays == null ? this : ofDays;
  }

  /** A quick test that most ids fail, given their kind with its colon and the rest. */
  public static boolean mayNameADay(byte[] prefix, byte[] rest, int restStart, int restLength) {
    return prefix.length + restLength == DAY_BYTES
        && (prefix.length == 0
            ? rest[restStart + DAY_PREFIX.length - 1] == ':'
            : Arrays.equals(prefix, DAY_PREFIX));
  }

  /**
   * The ids that releases before 0.3.0 gave someone who is named like a day, and none for anyone
   * else. The first is case-blind. Their requests for the person covered both, while a day's expiry
   * covers only the second.
   */
  public List<KeyId> earlierIdsOfNamesake(PersonId person) {
    String text = person.text();
    return ofDays == null
            || !text.regionMatches(true, 0, DAY_KIND, 0, DAY_KIND.length())
            || ofDays.hashInLowerCase(person).equals(hashInLowerCase(person))
        ? List.of()
        : List.of(ofDays.hashInLowerCase(person), ofDays.hash(person));
  }

  /** The person as a stream with that policy names them. */
  public KeyId hashUnder(Policy policy, PersonId person) {
    return policy.ignoresCase() ? hashIgnoringCase(person) : hash(person);
  }

  public KeyId hash(PersonId person) {
    return hash(JsonText.bytesOf(person.text()));
  }

  /**
   * The person as a policy with {@code ids: ignore-case} names them. An id with letters has a key
   * of its own there, since elsewhere {@code ada} need not be {@code Ada}.
   */
  public KeyId hashIgnoringCase(PersonId person) {
    var folded = new PersonId(CaseFolding.fold(person.text()));
    return folded.hasCaseBlindKey() ? caseBlind(hash(folded)) : hash(folded);
  }

  /** The id that release 0.1.0 gave this spelling where case is ignored: that of its lower case. */
  public KeyId hashInLowerCase(PersonId person) {
    return person.hasCase()
        ? caseBlind(hash(new PersonId(LetterCase.lower(person.text()))))
        : hash(person);
  }

  /**
   * What an erasure or a hold must cover besides {@link #hash} and {@link #hashInLowerCase}, which
   * are all that one from release 0.1.0 covers. Each is case-blind, and most people have none.
   */
  public List<KeyId> furtherIds(PersonId person) {
    String text = person.text();
    if (!mayHaveFurtherIds(text)) {
      return List.of();
    }
    var ids = new LinkedHashSet<KeyId>();
    if (text.indexOf('?') >= 0 || READABLE_WITH_AS.matcher(text).find()) {
      ids.add(meantExactly(person));
    }
    ids.add(hashIgnoringCase(person));
    CaseFolding.spellings(text).forEach(other -> ids.add(hashInLowerCase(new PersonId(other))));
    ids.remove(hashInLowerCase(person));
    return ids.stream().filter(KeyId::caseBlind).toList();
  }

  /**
   * Those that can have a key. The one that only marks an erasure is left out where that is all.
   */
  public List<KeyId> furtherIdsOfKeys(PersonId person) {
    String text = person.text();
    return CaseFolding.isAscii(text) && !text.toLowerCase(Locale.ROOT).contains("ss")
        ? List.of()
        : furtherIds(person);
  }

  private static boolean mayHaveFurtherIds(String text) {
    if (!CaseFolding.isAscii(text)) {
      return true;
    }
    String lower = text.toLowerCase(Locale.ROOT);
    return lower.contains("ss") || lower.contains("?") || lower.contains("0x");
  }

  /**
   * Release 0.1.0 read half a surrogate pair as a question mark, and 0.2.0 let a later policy read
   * a hexadecimal id as a number. An erasure entry for this id says that the erasure of an id with
   * question marks, or in hexadecimal, came after that, and so meant nobody else.
   */
  public KeyId meantExactly(PersonId person) {
    byte[] name = JsonText.bytesOf(" " + CaseFolding.fold(person.text()));
    name[0] = MEANT_EXACTLY_MARK;
    return caseBlind(hash(name));
  }

  private static KeyId caseBlind(KeyId id) {
    return new KeyId(id.hi(), id.lo() | KeyId.CASE_BLIND);
  }

  /**
   * The id of a stream's quarantine key, which the registry makes and erases like a person's. An
   * erased id never gets a key again, so a stream moves to the next generation when its key goes.
   */
  public KeyId quarantine(String streamId, int generation) {
    byte[] name = (" " + generation + " " + streamId).getBytes(StandardCharsets.UTF_8);
    name[0] = QUARANTINE_MARK;
    return hash(name);
  }

  /** A tag that only a node of this cluster can make for a text. It is nobody's id. */
  public KeyId tag(String text) {
    byte[] name = (" " + text).getBytes(StandardCharsets.UTF_8);
    name[0] = TAG_MARK;
    return hash(name);
  }

  private KeyId hash(byte[] bytes) {
    var result = new SipHash();
    hash(bytes, bytes.length, result);
    return new KeyId(result.hi, result.lo);
  }

  public void hash(byte[] bytes, int length, SipHash result) {
    hash(bytes, 0, length, result);
  }

  public void hash(byte[] bytes, int start, int length, SipHash result) {
    if (length == DAY_BYTES
        && ofDays != null
        && Arrays.equals(
            bytes, start, start + DAY_PREFIX.length, DAY_PREFIX, 0, DAY_PREFIX.length)) {
      byte[] namesake = Arrays.copyOfRange(bytes, start, start + length);
      namesake[0] = NAMESAKE_MARK;
      result.hash(key, namesake, 0, length);
    } else {
      result.hash(key, bytes, start, length);
    }
    result.lo &= ~KeyId.CASE_BLIND;
  }
}
