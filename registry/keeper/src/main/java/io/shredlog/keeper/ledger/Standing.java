package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Where a request left a person, as the bits of one byte. */
public final class Standing {
  /** One of their ids is held. */
  public static final byte HELD = 1;

  /** An exact id of theirs has an erasure entry. */
  public static final byte ERASING = 2;

  /** A case-blind id of theirs has one, perhaps from the erasure of another spelling. */
  public static final byte ERASING_IN_ANY_CASE = 4;

  /** Nothing of the request was done, since this person would be kept and has no spelling. */
  public static final byte UNSPELLED = 8;

  /** A release has left a hold from before 0.3.0 on them, as it may be another spelling's. */
  public static final byte IN_DOUBT = 16;

  /**
   * Nothing of the request was done, since it would erase a purpose that is kept of this person.
   */
  public static final byte NEEDS_OVERRIDE = 32;

  /**
   * They are held, though an exact id of theirs has an erasure entry: something of them is kept.
   */
  public static final byte HELD_IN_PART = 64;

  /**
   * Nothing of the request was done, since this person has been readmitted, and it may be an
   * earlier life's.
   */
  public static final byte NEEDS_NEW_REF = Byte.MIN_VALUE;

  private Standing() {}

  /** From each id's position, which is negative if it is held, and 0 if it has no erasure entry. */
  public static byte of(List<KeyId> person, IntToLongFunction positions) {
    byte bits = 0;
    for (int i = 0; i < person.size(); i++) {
      long position = positions.applyAsLong(i);
      if (position < 0) {
        bits |= HELD;
      } else if (position > 0) {
        bits |= person.get(i).caseBlind() ? ERASING_IN_ANY_CASE : ERASING;
      }
    }
    return bits;
  }

  public static boolean has(byte standing, int anyOfBits) {
    return (standing & anyOfBits) != 0;
  }
}
