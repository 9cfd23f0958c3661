package io.shredlog.sealing.json;

import org.jspecify.annotations.Nullable;

/**
 * Where each value of one document lies, in whatever encoding. Values are numbered from 0 in
 * document order, so a container's first child follows it, and {@link #after} gives the next.
 */
public interface Tape {
  int start(int value);

  int length(int value);

  /** The first value that is neither this one nor inside it. */
  int after(int value);

  /** The container, or -1 for the document itself. */
  int parent(int value);

  /** The value's place in its container, from 0. */
  int position(int value);

  boolean isMember(int value);

  /** Whether the value's name is in the document, and not only in its schema. */
  boolean hasOwnName(int value);

  int nameStart(int member);

  int nameLength(int member);

  boolean nameIsPlaceholder(int member);

  String name(int member);

  /** The table's entry for the member's name. */
  <V> @Nullable V byName(int member, NameTable<V> table);

  /** The value's member that is named in the table, or -1. */
  int member(int value, NameTable<Boolean> names);

  /** The table's entry for the value's text. */
  <V> @Nullable V byText(int value, NameTable<V> table);

  boolean isContainer(int value);

  /** Whether it is a container with something in it. */
  boolean isFilled(int value);

  boolean isObject(int value);

  boolean isNull(int value);

  boolean isString(int value);

  /** Whether a path can lead into it: it is a string, or bytes of any length. */
  default boolean canHoldJson(int value) {
    return isString(value);
  }

  /** Whether it is an empty string or container, or its type's empty value. */
  boolean isEmpty(int value);
}
