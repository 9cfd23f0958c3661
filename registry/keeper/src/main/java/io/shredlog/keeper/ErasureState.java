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
  /** No plaintext is left either, but in copies that an operator has written off. */
  ERASED;

  public boolean reached(ErasureState other) {
    return compareTo(other) >= 0;
  }

  /** As users write it. */
  public String word() {
    return Words.of(this);
  }
}
