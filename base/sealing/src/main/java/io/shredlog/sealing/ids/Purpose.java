package io.shredlog.sealing.ids;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What some of a person's values are for. Each person has a key for each purpose.
 *
 * <p>Its id follows from the person's own key id with no secret, so the ledger can work it out for
 * a request that names only the person. It has the case-blind bit, which the ledger takes to mean
 * "goes with someone, and is nobody by itself".
 */
public final class Purpose {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_-]{0,39}");

  /** What a name must be like. */
  public static final String RULE =
      "A purpose is a word of up to 40 characters in lower case, such as tax.";

  private final String name;
  private final KeyId exactMask;
  private final KeyId blindMask;

  public Purpose(String name) {
    this.name = name;
    var digest = ByteBuffer.wrap(sha256("shredlog purpose " + name));
    exactMask = KeyId.read(digest).blind();
    blindMask = KeyId.read(digest).exact();
  }

  public static boolean isName(String text) {
    return NAME.matcher(text).matches();
  }

  private static byte[] sha256(String text) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public String name() {
    return name;
  }

  /** The id of a person's key for this purpose. */
  public KeyId idOf(KeyId person) {
    return masked(person, person.caseBlind() ? blindMask : exactMask);
  }

  public KeyIds idsOf(KeyIds people) {
    return KeyIds.of(people.toList().stream().map(this::idOf).toList());
  }

  /** The two ids that have this one for the purpose: an exact one, and then a case-blind one. */
  public List<KeyId> ownersOf(KeyId id) {
    return List.of(masked(id, exactMask), masked(id, blindMask));
  }

  /**
   * The id whose erasure entry marks where in the ledger the purpose was first set. Whoever was
   * erased before that has no entry for the purpose, and must never get a key for it.
   */
  public KeyId start() {
    return exactMask;
  }

  private static KeyId masked(KeyId id, KeyId mask) {
    return new KeyId(id.hi() ^ mask.hi(), id.lo() ^ mask.lo());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Purpose purpose && name.equals(purpose.name);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
