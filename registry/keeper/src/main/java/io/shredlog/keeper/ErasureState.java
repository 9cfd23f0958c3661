package io.shredlog.keeper;

import io.shredlog.env.Words;

/** How far an erasure has got. It only moves down this list. */
public enum ErasureState {
  /** Nobody has asked. */
  NONE,
  /** The request is kept until a legal hold is released. */
  HELD,
  /** The erasure entry is committed. The erasure will finish, whatever crashes. */
  ACCEPTED,
  /** Nothing can decrypt the person's fields, and plaintext history is masked on read. */
  KEY_DESTROYED,
  /** As erased, but for the purposes that are kept until a date. */
  ERASED_IN_PART,
  /** No plaintext is left either, but in copies that an operator has written off. */
  ERASED;

  /** The state of an erasure entry, given the ledger's two watermarks. Position 0 is none. */
  public static ErasureState at(long position, long keyDestroyed, long erased) {
    if (position == 0) {
      return NONE;
    } else if (position <= erased) {
      return ERASED;
    }
    return position <= keyDestroyed ? KEY_DESTROYED : ACCEPTED;
  }

  public boolean reached(ErasureState other) {
    return compareTo(other) >= 0;
  }

  /** As users write it. */
  public String word() {
    return Words.of(this);
  }
}
