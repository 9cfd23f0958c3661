package io.shredlog.sealing;

import io.shredlog.sealing.json.Names;

/**
 * The personal spans of some events, in the order of each event's body. A hole's span is its
 * original bytes in plaintext, and its placeholder in the stored form.
 */
final class Holes {
  /** Where in a record a hole is. The order is that of the stored format. */
  enum Kind {
    KEY,
    /** The whole value. */
    VALUE,
    JSON_VALUE,
    /** With its quotes. */
    JSON_NAME,
    HEADER_NAME,
    HEADER_VALUE,
    KEY_JSON_VALUE,
    KEY_JSON_NAME;

    static final Kind[] ALL = values();

    private static final int IN_FORMAT_ONE = KEY_JSON_VALUE.ordinal();
    private static final int IN_KEY_JSON =
        1 << KEY_JSON_VALUE.ordinal() | 1 << KEY_JSON_NAME.ordinal();
    private static final int IN_JSON =
        IN_KEY_JSON | 1 << JSON_VALUE.ordinal() | 1 << JSON_NAME.ordinal();

    boolean isJson() {
      return (IN_JSON >> ordinal() & 1) != 0;
    }

    boolean isKeyJson() {
      return (IN_KEY_JSON >> ordinal() & 1) != 0;
    }

    boolean isInKey() {
      return this == KEY || isKeyJson();
    }

    boolean isName() {
      return this == JSON_NAME || this == KEY_JSON_NAME || this == HEADER_NAME;
    }

    /** How many kinds a version of the stored format has. */
    static int countIn(int format) {
      return format == 1 ? IN_FORMAT_ONE : ALL.length;
    }
  }

  /** The owner of what goes when any one of the event's people is erased. */
  static final int EVERYONE = -1;

  private static final int KIND = 0;
  private static final int START = 1;
  private static final int LENGTH = 2;
  private static final int POSITION = 3;
  private static final int OWNER = 4;

  private static final int POSITION_BITS = 27;

  private final IntRows rows = new IntRows(5);

  /** The position to give for a hole of a document that lies inside that many strings. */
  static int nested(int position, int nesting) {
    return nesting << POSITION_BITS | position;
  }

  /** The position is a member's place in its object, or a header's in the record. */
  void add(Kind kind, int start, int length, int position, int owner) {
    int hole = rows.add();
    rows.set(hole, KIND, kind.ordinal());
    rows.set(hole, START, start);
    rows.set(hole, LENGTH, length);
    rows.set(hole, POSITION, position);
    rows.set(hole, OWNER, owner);
  }

  void addCopy(Holes from, int hole, int owner) {
    rows.set(rows.addCopy(from.rows, hole), OWNER, owner);
  }

  /**
   * The end of the run of holes from this one that are all in the key's JSON, or all in the
   * value's.
   */
  int endOfJson(int first, int end, boolean inKey) {
    int kinds = inKey ? Kind.IN_KEY_JSON : Kind.IN_JSON & ~Kind.IN_KEY_JSON;
    int hole = first;
    while (hole < end && (kinds >> rows.get(hole, KIND) & 1) != 0) {
      hole++;
    }
    return hole;
  }

  Kind kind(int hole) {
    return Kind.ALL[rows.get(hole, KIND)];
  }

  int start(int hole) {
    return rows.get(hole, START);
  }

  int length(int hole) {
    return rows.get(hole, LENGTH);
  }

  int position(int hole) {
    return rows.get(hole, POSITION) & ((1 << POSITION_BITS) - 1);
  }

  /** How many strings the hole is inside. Known only in plaintext. */
  int nesting(int hole) {
    return rows.get(hole, POSITION) >>> POSITION_BITS;
  }

  /** What stands for a name in the stored form. It is ASCII, and known only in plaintext. */
  String placeholder(int hole) {
    String quote = kind(hole).isJson() ? "\\".repeat((1 << nesting(hole)) - 1) + '"' : "";
    return quote + Names.placeholder(position(hole)) + quote;
  }

  int owner(int hole) {
    return rows.get(hole, OWNER);
  }

  void truncate(int size) {
    rows.truncate(size);
  }

  int size() {
    return rows.size();
  }

  void clear() {
    rows.truncate(0);
  }
}
