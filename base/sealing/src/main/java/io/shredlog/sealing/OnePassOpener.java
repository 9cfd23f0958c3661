package io.shredlog.sealing;

import static io.shredlog.sealing.ProgramWriter.put;
import static io.shredlog.sealing.ProgramWriter.putField;

import io.shredlog.records.BadBatchException;
import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.json.Utf8;
import io.shredlog.sealing.schema.Wire;

/**
 * Opens, in one pass, an event whose every key is at hand, and whose holes are in its value, or are
 * its key or headers' values. It gives the very bytes that {@link EventRewriter} would, which
 * {@code OnePassOpenerTest} holds it to, and leaves any other event to that, a damaged one too.
 */
final class OnePassOpener {
  private static final int KEY = Kind.KEY.ordinal();
  private static final int JSON_VALUE = Kind.JSON_VALUE.ordinal();
  private static final int JSON_NAME = Kind.JSON_NAME.ordinal();
  private static final int BINARY = Kind.BINARY.ordinal();
  private static final int LENGTH = Kind.LENGTH.ordinal();
  private static final int IN_VALUE = 1 << JSON_VALUE | 1 << JSON_NAME | 1 << BINARY | 1 << LENGTH;
  private static final int HEADER_VALUE = Kind.HEADER_VALUE.ordinal();
  private static final int NULL_BYTES = 4;
  private static final int MOST_OTHER_BYTES = 16;

  /** Only decrypting shows that holes are to be moved, and a stream that has some may have many. */
  private static final int EVENTS_LEFT_AFTER_MOVES = 32;

  // Each hole has a row of these. Only one in the value has a place, and a blank there.
  private static final int KIND = 0;
  private static final int ENVELOPE = 1;
  private static final int PLACE = 2;
  private static final int FILL_START = 3;
  private static final int FILL_LENGTH = 4;
  private static final int BLANK_LENGTH = 5;
  private static final int POSITION = 6;
  private static final int COLUMNS = 7;

  private final Opening collected;
  private final EnvelopeCipher cipher;
  private final Bytes plaintext;
  private int[] holes = new int[16 * COLUMNS];
  private int holeCount;
  private boolean hasLengths;
  private int firstEnvelope;
  private final EnclosingLengths lengths = new EnclosingLengths();
  private int binaryEventsToLeave;

  // Where the last event's notes have the paths of its binary holes.
  int pathsStart;
  int pathsEnd;

  // By envelope: where its next fill lies in the plaintext, and where it ends.
  private int[] next = new int[16];
  private int[] ends = new int[16];

  OnePassOpener(Opening collected, EnvelopeCipher cipher, Bytes plaintext) {
    this.collected = collected;
    this.cipher = cipher;
    this.plaintext = plaintext;
  }

  /**
   * Appends the body of a collected event, or else nothing and returns false. Its envelopes have
   * one live key each, and their list ends where the nonce starts.
   */
  boolean open(
      EventBatch events, int event, int first, int count, int nonce, int format, Bytes body) {
    boolean isBinary = format == EnvelopeWriter.BINARY_FORMAT;
    if (isBinary && binaryEventsToLeave > 0) {
      binaryEventsToLeave--;
      return false;
    }
    if (!keepsOtherHeaders(events, event)) {
      return false;
    }
    int end = events.bodyStart(event) + events.bodyLength(event);
    holeCount = 0;
    hasLengths = false;
    firstEnvelope = first;
    if (count == 0) {
      return nonce == end && write(events, event, 0, body);
    }
    try {
      int ciphertext = readHoles(events, event, nonce, count, Kind.countIn(format));
      if (ciphertext >= 0 && isBinary) {
        ciphertext = readNotes(events.bytes(), ciphertext, end);
      }
      if (ciphertext < 0 || !decrypt(events, event, first, count, nonce, ciphertext)) {
        return false;
      }
      int growth = findFills();
      if (isBinary && hasMoves(count)) {
        binaryEventsToLeave = EVENTS_LEFT_AFTER_MOVES;
        return false;
      }
      return write(events, event, hasLengths ? growth + fillLengths(events.bytes()) : growth, body);
    } catch (BadBatchException _) {
      return false;
    }
  }

  /** Gives the holes of the event last opened, and what filled each. */
  void list(PersonalSpans spans, EventRewriter edits) {
    for (int row = 0; row < holeCount * COLUMNS; row += COLUMNS) {
      int kind = holes[row + KIND];
      int owner = kind == LENGTH ? PersonalSpans.NOBODY : firstEnvelope + holes[row + ENVELOPE];
      spans.add(
          Kind.ALL[kind],
          holes[row + PLACE],
          holes[row + BLANK_LENGTH],
          holes[row + POSITION],
          owner);
      edits.fill(holes[row + FILL_START], holes[row + FILL_LENGTH]);
    }
  }

  /** Whether all headers but the last are served as they are stored. */
  private static boolean keepsOtherHeaders(EventBatch events, int event) {
    int others = events.headerCount(event) - 1;
    for (int header = 0; header < others; header++) {
      if (OwnHeaders.isReserved(events, event, header)) {
        int start = events.headerValueStart(event, header);
        int length = events.headerValueLength(event, header);
        return header == others - 1
            && events.headerIs(event, header, OwnHeaders.ERASED)
            && length > 0
            && Utf8.isValid(events.bytes(), start, start + length);
      }
    }
    return true;
  }

  /** Returns where the list ends, or -1 if it has a kind of hole that this does not fill. */
  private int readHoles(EventBatch events, int event, int nonce, int envelopes, int kinds) {
    int place = events.valueStart(event);
    int valueEnd = place + events.valueLength(event);
    var list =
        new Cursor(events.bytes(), nonce, events.bodyStart(event) + events.bodyLength(event));
    list.skip(Gcm.NONCE_SIZE);
    int count = list.varint(1, list.remaining() / 2);
    if (holes.length < count * COLUMNS) {
      holes = new int[count * COLUMNS];
    }
    int[] rows = holes;
    for (int row = 0; row < count * COLUMNS; row += COLUMNS) {
      int tag = list.varint(0, envelopes * kinds - 1);
      int envelope = Kind.envelopeOf(tag, kinds);
      int kind = tag - envelope * kinds;
      int number = list.varint(0, isInValue(kind) ? valueEnd - place : Integer.MAX_VALUE);
      rows[row + ENVELOPE] = envelope;
      rows[row + KIND] = kind;
      if (isInValue(kind)) {
        place += number;
        rows[row + PLACE] = place;
        rows[row + BLANK_LENGTH] =
            kind == JSON_NAME ? collected.nameLength(place, valueEnd) : NULL_BYTES;
        rows[row + POSITION] = 0;
      } else if (kind == KEY || kind == HEADER_VALUE) {
        rows[row + PLACE] = 0;
        rows[row + BLANK_LENGTH] = 0;
        rows[row + POSITION] = number;
      } else {
        return -1;
      }
    }
    holeCount = count;
    return list.position();
  }

  private static boolean isInValue(int kind) {
    return (IN_VALUE >> kind & 1) != 0;
  }

  /** Returns where the notes end, or -1 if a length doesn't. */
  private int readNotes(byte[] bytes, int start, int end) {
    var field = new Cursor(bytes, start, end);
    var notes = new Cursor(bytes, field.skip(field.varint(0, end)), field.position());
    int[] rows = holes;
    for (int row = 0; row < holeCount * COLUMNS; row += COLUMNS) {
      int kind = rows[row + KIND];
      if (kind >= BINARY) {
        int place = rows[row + PLACE];
        rows[row + POSITION] = notes.varint(0, PersonalSpans.LAST_BINARY_POSITION);
        int blank =
            kind == LENGTH ? Wire.end(bytes, place, end) - place : notes.varint(0, end - place);
        if (blank < 0) {
          return -1;
        }
        rows[row + BLANK_LENGTH] = blank;
      }
    }
    pathsStart = notes.position();
    pathsEnd = field.position();
    return pathsEnd;
  }

  private boolean decrypt(
      EventBatch events, int event, int first, int count, int nonce, int ciphertext) {
    byte[] bytes = events.bytes();
    int keyEnd = events.keyStart(event) + Math.max(0, events.keyLength(event));
    var sealed = new Cursor(bytes, ciphertext, events.bodyStart(event) + events.bodyLength(event));
    if (next.length < count) {
      next = new int[count];
      ends = new int[count];
    }
    cipher.useNonce(bytes, nonce);
    cipher.bind(bytes, keyEnd, ciphertext - keyEnd, count);
    plaintext.clear();
    byte[] out = plaintext.reserve(sealed.remaining());
    int size = 0;
    for (int envelope = 0; envelope < count; envelope++) {
      int length = collected.useKeysOf(first + envelope);
      if (!cipher.decrypt(bytes, sealed.skip(length + Gcm.TAG_SIZE), length, out, size)) {
        return false;
      }
      next[envelope] = size;
      size += length;
      ends[envelope] = size;
    }
    plaintext.setSize(size);
    return true;
  }

  /** Returns how much the value grows, but for its lengths. */
  private int findFills() {
    int[] rows = holes;
    int growth = 0;
    for (int row = 0; row < holeCount * COLUMNS; row += COLUMNS) {
      if (rows[row + KIND] == LENGTH) {
        hasLengths = true;
        continue;
      }
      var fill =
          new Cursor(plaintext.array(), next[rows[row + ENVELOPE]], ends[rows[row + ENVELOPE]]);
      int length = fill.varint(0, Integer.MAX_VALUE);
      rows[row + FILL_START] = fill.skip(length);
      rows[row + FILL_LENGTH] = length;
      next[rows[row + ENVELOPE]] = fill.position();
      growth += isInValue(rows[row + KIND]) ? length - rows[row + BLANK_LENGTH] : 0;
    }
    return growth;
  }

  /** Whether any envelope has more than its holes' fills. */
  private boolean hasMoves(int envelopes) {
    int left = 0;
    for (int envelope = 0; envelope < envelopes; envelope++) {
      left += ends[envelope] - next[envelope];
    }
    return left > 0;
  }

  /** Puts the new lengths after the plaintext, and returns how many more bytes they take. */
  private int fillLengths(byte[] bytes) {
    byte[] fills = plaintext.reserve(holeCount * EnclosingLengths.MOST_BYTES);
    int[] rows = holes;
    int at = plaintext.size();
    int growth = 0;
    for (int row = (holeCount - 1) * COLUMNS; row >= 0; row -= COLUMNS) {
      int size = rows[row + BLANK_LENGTH];
      if (rows[row + KIND] == LENGTH) {
        int end = lengths.rewrite(bytes, rows[row + PLACE], size, rows[row + POSITION], fills, at);
        rows[row + FILL_START] = at;
        rows[row + FILL_LENGTH] = end - at;
        growth += end - at - size;
        at = end;
      } else if (rows[row + KIND] == BINARY) {
        lengths.grow(rows[row + POSITION], rows[row + FILL_LENGTH] - size);
      }
    }
    return growth;
  }

  private boolean write(EventBatch events, int event, int growth, Bytes body) {
    byte[] bytes = events.bytes();
    // Each fill and its length took as much room in its envelope, and no two fills overlap.
    // An enclosing length took three bytes to list, and grows by four at most.
    byte[] out = body.reserve(events.bodyLength(event) + holeCount + MOST_OTHER_BYTES);
    int[] rows = holes;
    int rowsEnd = holeCount * COLUMNS;
    int row = 0;
    int at;
    if (row < rowsEnd && rows[KIND] == KEY && rows[POSITION] == 0) {
      at = putField(plaintext.array(), rows[FILL_START], rows[FILL_LENGTH], out, body.size());
      row += COLUMNS;
    } else {
      at = putField(bytes, events.keyStart(event), events.keyLength(event), out, body.size());
    }
    int copied = events.valueStart(event);
    int valueEnd = copied + Math.max(0, events.valueLength(event));
    at = Bytes.writeVarint(out, at, (long) events.valueLength(event) + growth);
    for (; row < rowsEnd && isInValue(rows[row + KIND]); row += COLUMNS) {
      int place = rows[row + PLACE];
      if (place < copied || place > valueEnd - rows[row + BLANK_LENGTH]) {
        return false;
      }
      at = put(bytes, copied, place - copied, out, at);
      at = put(plaintext.array(), rows[row + FILL_START], rows[row + FILL_LENGTH], out, at);
      copied = place + rows[row + BLANK_LENGTH];
    }
    at = put(bytes, copied, valueEnd - copied, out, at);
    return writeHeaders(events, event, valueEnd, row, at, body);
  }

  private boolean writeHeaders(
      EventBatch events, int event, int valueEnd, int firstRow, int start, Bytes body) {
    byte[] out = body.array();
    int others = events.headerCount(event) - 1;
    int at = Bytes.writeVarint(out, start, others);
    int copied = valueEnd + Bytes.varintSize(others + 1L);
    for (int row = firstRow, last = -1; row < holeCount * COLUMNS; row += COLUMNS) {
      int header = holes[row + POSITION];
      if (holes[row + KIND] != HEADER_VALUE
          || header <= last
          || header >= others
          || events.headerValueLength(event, header) >= 0) {
        return false;
      }
      int afterNull = events.headerValueStart(event, header);
      at = put(events.bytes(), copied, afterNull - 1 - copied, out, at);
      at = putField(plaintext.array(), holes[row + FILL_START], holes[row + FILL_LENGTH], out, at);
      copied = afterNull;
      last = header;
    }
    body.setSize(
        put(events.bytes(), copied, events.headerNameStart(event, others) - 1 - copied, out, at));
    return true;
  }
}
