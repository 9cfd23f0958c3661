package io.shredlog.sealing.block;

import io.shredlog.records.Cursor;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Where the parts of one event's {@code shredlog-sealed} header lie, as {@code
 * docs/formats/sealed-record.md} lays it out. Reusable.
 */
final class Directory {
  /** The header's name, and a byte of slack. */
  static final byte[] NAME = "shredlog-sealed ".getBytes(StandardCharsets.UTF_8);

  static final int NAME_LENGTH = NAME.length - 1;

  private static final int PLAIN_VERSION = 1;
  static final int BINARY_VERSION = 3;
  private static final int BINARY_KINDS = 12;
  private static final int BINARY_PART = 8;
  private static final int BINARY_LENGTH = 10;
  private static final int KINDS = 6;
  private static final int JSON_VALUE = 2;
  private static final int JSON_NAME = 3;

  int version;
  int typeStart;
  int typeLength;
  int envelopes;
  int nonceStart;

  /** In a record of version 3, the notes of its binary holes lie from here to the ciphertexts. */
  int notesStart;

  int ciphertextStart;
  int end;

  /** How many bytes follow the last tag. */
  int trailer;

  /** Two ints an envelope: its length, and its count of keys. */
  int[] envelopeSizes = new int[16];

  /** Where each key id lies. */
  int[] keyIds = new int[8];

  int keyCount;

  /**
   * The holes that pieces can hold, which are those inside the value of a record of version 1 and
   * the binary ones inside that of version 3. Two ints each: its place in the array, and its tag
   * less that of the one before. A place past every other ends them.
   */
  int[] holes = new int[16];

  int holeInts;

  // The other holes are kept as they are encoded: those before, and those after.
  int looseHoles;
  int leadingStart;
  int leadingEnd;
  int trailingStart;

  private final Cursor cursor = new Cursor();

  void read(EventBatch sealed, int event) {
    byte[] bytes = sealed.bytes();
    int start = sealed.headerValueStart(event, sealed.headerCount(event) - 1);
    end = sealed.bodyStart(event) + sealed.bodyLength(event);
    version = bytes[start];
    cursor.reset(bytes, start + 1, end);
    typeLength = cursor.varint(1, cursor.remaining());
    typeStart = cursor.skip(typeLength);
    readEnvelopes();
    holeInts = 0;
    looseHoles = 0;
    if (envelopes > 0) {
      nonceStart = cursor.skip(Gcm.NONCE_SIZE);
      readHoles(sealed.valueStart(event));
    }
    notesStart = cursor.position();
    if (envelopes > 0 && version == BINARY_VERSION) {
      cursor.skip(cursor.varint(0, cursor.remaining()));
    }
    holes[holeInts] = Integer.MAX_VALUE;
    ciphertextStart = cursor.position();
    trailer = end - ciphertextStart - envelopes * Gcm.TAG_SIZE;
    for (int envelope = 0; envelope < envelopes; envelope++) {
      trailer -= envelopeSizes[2 * envelope];
    }
  }

  /** Takes from the sealer what is needed of an event whose value and owners have a route. */
  void take(EventBatch sealed, int event, Stencil stencil, Cuts cuts) {
    end = sealed.bodyStart(event) + sealed.bodyLength(event);
    version = PLAIN_VERSION;
    trailer = 0;
    envelopes = stencil.owners().length;
    looseHoles = stencil.looseHoles();
    cuts.copyHeader(event, this);
  }

  private void readEnvelopes() {
    envelopes = cursor.varint(0, cursor.remaining());
    if (envelopeSizes.length < 2 * envelopes) {
      envelopeSizes = new int[4 * envelopes];
    }
    keyCount = 0;
    for (int envelope = 0; envelope < envelopes; envelope++) {
      envelopeSizes[2 * envelope] = cursor.varint(1, cursor.remaining());
      int keys = cursor.varint(1, cursor.remaining());
      envelopeSizes[2 * envelope + 1] = keys;
      if (keyIds.length < keyCount + keys) {
        keyIds = Arrays.copyOf(keyIds, 2 * (keyCount + keys));
      }
      for (; keys > 0; keys--) {
        keyIds[keyCount++] = cursor.skip(KeyId.SIZE);
      }
    }
  }

  private void readHoles(int valueStart) {
    int count = cursor.varint(1, cursor.remaining());
    if (holes.length <= 2 * count) {
      holes = new int[2 * count + 1];
    }
    leadingStart = cursor.position();
    leadingEnd = leadingStart;
    trailingStart = leadingStart;
    int place = valueStart;
    int lastTag = 0;
    for (int hole = 0; hole < count; hole++) {
      int tag = (int) cursor.varlong();
      int distance = (int) cursor.varlong();
      if (isInValue(tag)) {
        place += distance;
        holes[holeInts++] = place;
        holes[holeInts++] = tag - lastTag;
        lastTag = tag;
        trailingStart = cursor.position();
      } else if (holeInts == 0) {
        leadingEnd = cursor.position();
        trailingStart = leadingEnd;
      }
    }
    looseHoles = count - holeInts / 2;
  }

  private boolean isInValue(int tag) {
    if (version == BINARY_VERSION) {
      return tag % BINARY_KINDS == BINARY_PART || tag % BINARY_KINDS == BINARY_LENGTH;
    }
    return version == PLAIN_VERSION && (tag % KINDS == JSON_VALUE || tag % KINDS == JSON_NAME);
  }
}
