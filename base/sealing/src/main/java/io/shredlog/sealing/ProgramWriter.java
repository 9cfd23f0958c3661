package io.shredlog.sealing;

import static io.shredlog.sealing.Spans.put;
import static io.shredlog.sealing.Spans.putField;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.EventProgram.Hole;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.block.Cuts;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;

/**
 * Seals an event that has a program in one pass, since its {@link SealedLayout} says beforehand
 * where everything goes. It writes the very bytes that {@link EventRewriter} and {@link
 * EnvelopeWriter} would, which {@code ProgramsTest} holds it to.
 */
final class ProgramWriter {
  private static final int NULL_BYTES = 4;
  private static final long NULL = 0x6e756c6c_00000000L;

  /** More than a hole and an envelope of its own can add to an event. */
  private static final int MOST_BYTES_A_HOLE = 80;

  private static final int MOST_OTHER_BYTES = 128;

  /** Our header's name, after its length. */
  private static final byte[] NAME = nameField();

  private final EnvelopeCipher cipher;
  private final PersonalSpans holes;
  private final IntRows keyEntries;

  // By envelope, the size of its plaintext.
  private int[] lengths = new int[8];

  // The list of holes, as the header has it. The value's start and end at these places in it.
  private byte[] places = new byte[64];
  private int placesSize;
  private int leadingEnd;
  private int trailingStart;

  // The new values of the lengths that enclose holes: by hole, a slot of bytes and where it ends.
  private final EnclosingLengths enclosing = new EnclosingLengths();
  private byte[] resized = {};
  private int[] resizedEnds = {};

  private int firstHole;
  private int firstPerson;
  private int valueLength;
  private int nonceStart;

  ProgramWriter(EnvelopeCipher cipher, PersonalSpans holes, IntRows keyEntries) {
    this.cipher = cipher;
    this.holes = holes;
    this.keyEntries = keyEntries;
  }

  private static byte[] nameField() {
    var field = new Bytes();
    field.putField(OwnHeaders.SEALED, 0, OwnHeaders.SEALED.length);
    return field.toArray();
  }

  /** Says where the next event's holes and people start. */
  void begin(int firstHole, int firstPerson) {
    this.firstHole = firstHole;
    this.firstPerson = firstPerson;
  }

  /** Appends the event's body, and returns the size of the ciphertexts and tags that end it. */
  int write(SealedLayout layout, EventBatch events, int event, KeyBatch keys, Bytes body) {
    Hole[] program = layout.holes();
    measure(program, layout, events, event);
    byte[] out =
        body.reserve(
            events.bodyLength(event)
                + MOST_BYTES_A_HOLE * program.length
                + layout.erasedHeader().length
                + layout.opening().length
                + layout.notes().length
                + valueLength
                + MOST_OTHER_BYTES);
    boolean keyIsSealed = program.length > 0 && program[0].kind() == Kind.KEY;
    int keyLength = keyIsSealed ? -1 : events.keyLength(event);
    int keyEnd = putField(events.bytes(), events.keyStart(event), keyLength, out, body.size());
    int at = writeValueAndHeaders(program, layout, events, event, out, keyEnd);
    int sealedStart = writeDirectory(layout, keys, out, at);
    int end = sealedStart;
    if (layout.owners().length > 0) {
      cipher.bind(out, keyEnd, sealedStart - keyEnd, layout.owners().length);
      end = seal(layout, events.bytes(), keys, out, sealedStart);
      if (layout.isBinary()) {
        RecordChecksum.write(out, keyEnd, end, false);
        end += RecordChecksum.SIZE;
      }
    }
    body.setSize(end);
    return end - sealedStart;
  }

  /** Says where the parts of the last event's header lie. */
  void describe(int sealedEvent, SealedLayout layout, Cuts cuts) {
    int placesStart = nonceStart + Gcm.NONCE_SIZE + Bytes.varintSize(layout.storedHoles());
    cuts.begin(sealedEvent, layout.stencil());
    cuts.addHeader(
        nonceStart,
        placesStart,
        placesStart + leadingEnd,
        placesStart + trailingStart,
        placesStart + placesSize);
    for (int envelope = 0; envelope != layout.owners().length; envelope++) {
      cuts.addLength(lengths[envelope]);
    }
  }

  private void measure(Hole[] program, SealedLayout layout, EventBatch events, int event) {
    if (lengths.length < program.length || places.length < 10 * program.length) {
      lengths = new int[2 * program.length];
      places = new byte[20 * program.length];
    }
    for (int envelope = 0; envelope != layout.owners().length; envelope++) {
      lengths[envelope] = 0;
    }
    if (layout.hasLengths()) {
      resize(program, events.bytes());
    }
    int shift = -events.valueStart(event);
    int lastPlace = 0;
    int at = 0;
    leadingEnd = 0;
    trailingStart = 0;
    for (int nth = 0; nth != program.length; nth++) {
      Kind kind = program[nth].kind();
      int length = holes.length(firstHole + nth);
      int envelope = layout.envelopes()[nth];
      if (envelope >= 0) {
        lengths[envelope] += Bytes.varintSize(length) + length;
      }
      if (layout.tags()[nth] >= 0) {
        at = Bytes.writeVarint(places, at, layout.tags()[nth]);
        if (isInValue(kind)) {
          int place = holes.start(firstHole + nth) + shift;
          at = Bytes.writeVarint(places, at, (long) place - lastPlace);
          lastPlace = place;
        } else {
          at = Bytes.writeVarint(places, at, program[nth].start());
        }
        leadingEnd = kind == Kind.KEY ? at : leadingEnd;
        trailingStart = kind == Kind.HEADER_VALUE ? trailingStart : at;
      }
      shift += isInValue(kind) ? blankBytes(program[nth], nth) - length : 0;
    }
    placesSize = at;
    valueLength = events.valueStart(event) + events.valueLength(event) + shift;
  }

  private static boolean isInValue(Kind kind) {
    return kind != Kind.KEY && kind != Kind.HEADER_VALUE;
  }

  private void resize(Hole[] program, byte[] bytes) {
    if (resizedEnds.length < program.length) {
      resizedEnds = new int[2 * program.length];
      resized = new byte[slotOf(resizedEnds.length)];
    }
    for (int nth = program.length - 1; nth >= 0; nth--) {
      Hole hole = program[nth];
      int size = holes.length(firstHole + nth);
      if (hole.kind() == Kind.LENGTH) {
        int start = holes.start(firstHole + nth);
        resizedEnds[nth] =
            enclosing.rewrite(bytes, start, size, hole.position(), resized, slotOf(nth));
      } else if (hole.kind() == Kind.BINARY) {
        enclosing.grow(hole.position(), hole.note().blank().length - size);
      }
    }
  }

  private static int slotOf(int nth) {
    return nth * EnclosingLengths.MOST_BYTES;
  }

  private int blankBytes(Hole hole, int nth) {
    if (hole.kind() == Kind.JSON_VALUE) {
      return NULL_BYTES;
    }
    return hole.kind() == Kind.LENGTH ? resizedEnds[nth] - slotOf(nth) : hole.note().blank().length;
  }

  private int putBlank(Hole hole, int nth, byte[] out, int at) {
    if (hole.kind() == Kind.JSON_VALUE) {
      EnvelopeCipher.LONG.set(out, at, NULL);
      return at + NULL_BYTES;
    }
    return hole.kind() == Kind.LENGTH
        ? put(resized, slotOf(nth), resizedEnds[nth] - slotOf(nth), out, at)
        : put(hole.note().blank(), 0, hole.note().blank().length, out, at);
  }

  private int writeValueAndHeaders(
      Hole[] program, SealedLayout layout, EventBatch events, int event, byte[] out, int start) {
    byte[] bytes = events.bytes();
    int at = Bytes.writeVarint(out, start, valueLength);
    int copied = events.valueStart(event);
    int nth = program.length > 0 && program[0].kind() == Kind.KEY ? 1 : 0;
    for (; nth != program.length && isInValue(program[nth].kind()); nth++) {
      int hole = holes.start(firstHole + nth);
      at = put(bytes, copied, hole - copied, out, at);
      at = putBlank(program[nth], nth, out, at);
      copied = hole + holes.length(firstHole + nth);
    }
    int valueEnd = events.valueStart(event) + events.valueLength(event);
    at = put(bytes, copied, valueEnd - copied, out, at);

    int headers = events.headerCount(event);
    at = Bytes.writeVarint(out, at, headers + (layout.erased() == 0 ? 1L : 2L));
    copied = valueEnd + Bytes.varintSize(headers);
    for (; nth != program.length; nth++) {
      int hole = holes.start(firstHole + nth);
      int length = holes.length(firstHole + nth);
      at = put(bytes, copied, hole - Bytes.varintSize(length) - copied, out, at);
      at = Bytes.writeVarint(out, at, -1);
      copied = hole + length;
    }
    at = put(bytes, copied, events.bodyStart(event) + events.bodyLength(event) - copied, out, at);
    return layout.erased() == 0
        ? at
        : put(layout.erasedHeader(), 0, layout.erasedHeader().length, out, at);
  }

  private int writeDirectory(SealedLayout layout, KeyBatch keys, byte[] out, int start) {
    int[] owners = layout.owners();
    int size = layout.opening().length;
    for (int envelope = 0; envelope != owners.length; envelope++) {
      size +=
          Bytes.varintSize(lengths[envelope]) + 1 + KeyId.SIZE + lengths[envelope] + Gcm.TAG_SIZE;
    }
    if (owners.length > 0) {
      size +=
          Gcm.NONCE_SIZE
              + Bytes.varintSize(layout.storedHoles())
              + placesSize
              + layout.notes().length
              + (layout.isBinary() ? RecordChecksum.SIZE : 0);
    }
    int at = put(NAME, 0, NAME.length, out, start);
    at = put(layout.opening(), 0, layout.opening().length, out, Bytes.writeVarint(out, at, size));
    for (int envelope = 0; envelope != owners.length; envelope++) {
      int entry = keyEntries.get(firstPerson + owners[envelope], 0);
      at = Bytes.writeVarint(out, Bytes.writeVarint(out, at, lengths[envelope]), 1);
      EnvelopeCipher.LONG.set(out, at, keys.hi(entry));
      EnvelopeCipher.LONG.set(out, at + Long.BYTES, keys.lo(entry));
      at += KeyId.SIZE;
    }
    nonceStart = at;
    if (owners.length == 0) {
      return at;
    }
    at = cipher.writeNonce(out, at);
    at = put(places, 0, placesSize, out, Bytes.writeVarint(out, at, layout.storedHoles()));
    return layout.isBinary() ? put(layout.notes(), 0, layout.notes().length, out, at) : at;
  }

  /** Copies each hole's bytes to its envelope and encrypts it. Returns the end of the last tag. */
  private int seal(SealedLayout layout, byte[] plaintext, KeyBatch keys, byte[] out, int start) {
    int at = start;
    int[] owners = layout.owners();
    for (int envelope = 0; envelope != owners.length; envelope++) {
      int[] own = layout.contents()[envelope];
      int text = at;
      for (int nth = 0; nth != own.length; nth++) {
        int hole = firstHole + own[nth];
        at = putField(plaintext, holes.start(hole), holes.length(hole), out, at);
      }
      cipher.useKey(keys, keyEntries.get(firstPerson + owners[envelope], 0));
      cipher.encrypt(out, text, at - text);
      at += Gcm.TAG_SIZE;
    }
    return at;
  }
}
