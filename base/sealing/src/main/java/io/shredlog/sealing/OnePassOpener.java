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

/**
 * Opens, in one pass, an event such as {@link ProgramWriter} writes whose every key is at hand. It
 * gives the very bytes that {@link EventRewriter} would, which {@code OnePassOpenerTest} holds it
 * to, and leaves any other event to that, a damaged one too.
 */
final class OnePassOpener {
  private static final int KINDS = Kind.countIn(ProgramWriter.FORMAT);
  private static final int KEY = Kind.KEY.ordinal();
  private static final int JSON_VALUE = Kind.JSON_VALUE.ordinal();
  private static final int HEADER_VALUE = Kind.HEADER_VALUE.ordinal();
  private static final int NULL_BYTES = 4;
  private static final int MOST_OTHER_BYTES = 16;

  // Each hole has a row of these. Its place is a header's number, or the distance from the last.
  private static final int KIND = 0;
  private static final int ENVELOPE = 1;
  private static final int PLACE = 2;
  private static final int FILL_START = 3;
  private static final int FILL_LENGTH = 4;
  private static final int COLUMNS = 5;

  private final Opening collected;
  private final EnvelopeCipher cipher;
  private final Bytes plaintext;
  private int[] holes = new int[16 * COLUMNS];
  private int holeCount;
  private int firstEnvelope;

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
  boolean open(EventBatch events, int event, int first, int count, int nonce, Bytes body) {
    if (!keepsOtherHeaders(events, event)) {
      return false;
    }
    int end = events.bodyStart(event) + events.bodyLength(event);
    holeCount = 0;
    firstEnvelope = first;
    if (count == 0) {
      return nonce == end && write(events, event, 0, body);
    }
    try {
      int ciphertext = readHoles(events.bytes(), nonce, end, count);
      return ciphertext >= 0
          && decrypt(events, event, first, count, nonce, ciphertext)
          && write(events, event, findFills(), body);
    } catch (BadBatchException _) {
      return false;
    }
  }

  /** Gives the holes of the event last opened, whose value starts there, and what filled each. */
  void list(int valueStart, PersonalSpans spans, EventRewriter edits) {
    int place = valueStart;
    for (int row = 0; row < holeCount * COLUMNS; row += COLUMNS) {
      int envelope = firstEnvelope + holes[row + ENVELOPE];
      if (holes[row + KIND] == JSON_VALUE) {
        place += holes[row + PLACE];
        spans.add(Kind.JSON_VALUE, place, NULL_BYTES, 0, envelope);
      } else {
        spans.add(Kind.ALL[holes[row + KIND]], 0, 0, holes[row + PLACE], envelope);
      }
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
  private int readHoles(byte[] bytes, int nonce, int end, int envelopes) {
    var list = new Cursor(bytes, nonce, end);
    list.skip(Gcm.NONCE_SIZE);
    int count = list.varint(1, list.remaining() / 2);
    if (holes.length < count * COLUMNS) {
      holes = new int[count * COLUMNS];
    }
    int[] rows = holes;
    for (int row = 0; row < count * COLUMNS; row += COLUMNS) {
      int tag = list.varint(0, envelopes * KINDS - 1);
      int kind = tag % KINDS;
      if (kind != JSON_VALUE && kind != KEY && kind != HEADER_VALUE) {
        return -1;
      }
      rows[row + ENVELOPE] = tag / KINDS;
      rows[row + KIND] = kind;
      rows[row + PLACE] = list.varint(0, end);
    }
    holeCount = count;
    return list.position();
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
    return true;
  }

  /** Returns how much the value grows. */
  private int findFills() {
    int[] rows = holes;
    int growth = 0;
    for (int row = 0; row < holeCount * COLUMNS; row += COLUMNS) {
      var fill =
          new Cursor(plaintext.array(), next[rows[row + ENVELOPE]], ends[rows[row + ENVELOPE]]);
      int length = fill.varint(0, Integer.MAX_VALUE);
      rows[row + FILL_START] = fill.skip(length);
      rows[row + FILL_LENGTH] = length;
      next[rows[row + ENVELOPE]] = fill.position();
      growth += rows[row + KIND] == JSON_VALUE ? length - NULL_BYTES : 0;
    }
    return growth;
  }

  private boolean write(EventBatch events, int event, int growth, Bytes body) {
    byte[] bytes = events.bytes();
    // Each fill and its length took as much room in its envelope, and no two fills overlap.
    byte[] out = body.reserve(events.bodyLength(event) + MOST_OTHER_BYTES);
    int[] rows = holes;
    int rowsEnd = holeCount * COLUMNS;
    int row = 0;
    int at;
    if (row < rowsEnd && rows[KIND] == KEY && rows[PLACE] == 0) {
      at = putField(plaintext.array(), rows[FILL_START], rows[FILL_LENGTH], out, body.size());
      row += COLUMNS;
    } else {
      at = putField(bytes, events.keyStart(event), events.keyLength(event), out, body.size());
    }
    int place = events.valueStart(event);
    int valueEnd = place + Math.max(0, events.valueLength(event));
    int copied = place;
    at = Bytes.writeVarint(out, at, (long) events.valueLength(event) + growth);
    for (; row < rowsEnd && rows[row + KIND] == JSON_VALUE; row += COLUMNS) {
      place += rows[row + PLACE];
      if (place < copied || place > valueEnd - NULL_BYTES) {
        return false;
      }
      at = put(bytes, copied, place - copied, out, at);
      at = put(plaintext.array(), rows[row + FILL_START], rows[row + FILL_LENGTH], out, at);
      copied = place + NULL_BYTES;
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
      int header = holes[row + PLACE];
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
