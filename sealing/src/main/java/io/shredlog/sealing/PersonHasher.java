package io.shredlog.sealing;

import io.shredlog.sealing.json.JsonText;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/** Turns people into key ids, under the cluster's secret hash key. Immutable. */
public final class PersonHasher {
  private static final int KEY_SIZE = 16;

  // No UTF-8 text starts with this byte, so no person can share a quarantine key's id.
  private static final byte QUARANTINE_MARK = (byte) 0xff;

  private final byte[] key;

  /** Uses the first 16 bytes of a random key. */
  public PersonHasher(byte[] hashKey) {
    if (hashKey.length < KEY_SIZE) {
      throw new IllegalArgumentException("The hash key needs at least " + KEY_SIZE + " bytes");
    }
    this.key = Arrays.copyOf(hashKey, KEY_SIZE);
  }

  public KeyId hash(PersonId person) {
    return hash(JsonText.bytesOf(person.text()));
  }

  /**
   * The person as a policy with {@code ids: ignore-case} names them. An id with letters has a key
   * of its own there, since elsewhere {@code ada} need not be {@code Ada}.
   */
  public KeyId hashIgnoringCase(PersonId person) {
    if (!person.hasCase()) {
      return hash(person);
    }
    KeyId lower = hash(new PersonId(person.text().toLowerCase(Locale.ROOT)));
    return new KeyId(lower.hi(), lower.lo() | KeyId.CASE_BLIND);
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

  private KeyId hash(byte[] bytes) {
    var result = new SipHash();
    hash(bytes, bytes.length, result);
    return new KeyId(result.hi, result.lo);
  }

  void hash(byte[] bytes, int length, SipHash result) {
    result.hash(key, bytes, length);
    result.lo &= ~KeyId.CASE_BLIND;
  }
}
