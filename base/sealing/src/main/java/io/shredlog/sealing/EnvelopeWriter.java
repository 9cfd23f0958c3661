package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the {@code shredlog-sealed} header of one event at a time, as
 * docs/formats/sealed-record.md lays it out. Call {@link #begin}, {@link #add} for each hole in
 * order, then {@link #write}.
 */
final class EnvelopeWriter {
  /** The format of most events. */
  static final int PLAIN_FORMAT = 1;

  /** The format of an event with a hole in its key's JSON or inside a string. */
  static final int NESTED_FORMAT = 2;

  /** The format of an event with a hole in Avro or Protobuf. */
  static final int BINARY_FORMAT = 3;

  private static final int FIRST_KEY = 0;
  private static final int KEY_COUNT = 1;
  private static final int LENGTH = 2;
  private static final int NEXT_BYTE = 3;
  private static final int HOLE = 0;
  private static final int ENVELOPE = 1;

  /** What an envelope says, after its holes' bytes, of one that is not listed where it lies. */
  private record Move(int envelope, byte[] bytes) {}

  final EnvelopeCipher cipher = new EnvelopeCipher();

  private final PersonalSpans holes;
  private final IntRows envelopes = new IntRows(4);
  private final IntRows envelopeOfOwner = new IntRows(1);
  private final IntRows contents = new IntRows(2);
  private final List<Move> moves = new ArrayList<>();
  private final Bytes directory = new Bytes();
  private final Bytes places = new Bytes();
  private final BinaryNotes notes = new BinaryNotes();
  private final Map<String, byte[]> typeNames = new HashMap<>();
  private int firstPerson;
  private int people;
  private int rowsAPerson;
  private int format;
  private int lastValuePlace;
  private int lastKeyPlace;
  private int lengths;
  private int lastEnvelope;

  EnvelopeWriter(PersonalSpans holes) {
    this.holes = holes;
  }

  /** The event's people have these rows of the key entries that {@link #write} is given. */
  void begin(int firstPerson, int people, int rowsAPerson, int format) {
    this.rowsAPerson = rowsAPerson;
    this.format = format;
    lastKeyPlace = 0;
    this.firstPerson = firstPerson;
    this.people = people;
    envelopes.truncate(0);
    contents.truncate(0);
    if (!moves.isEmpty()) {
      moves.clear();
    }
    places.clear();
    notes.clear();
    lengths = 0;
    lastEnvelope = 0;
    lastValuePlace = 0;
    envelopeOfOwner.truncate(0);
    for (int owner = PersonalSpans.EVERYONE; owner < people; owner++) {
      envelopeOfOwner.set(envelopeOfOwner.add(), 0, -1);
    }
  }

  /**
   * Puts a hole in its owner's envelope. The place of one inside the key or the value counts from
   * the start of the stored key or value.
   */
  void add(int hole, int place, int blankLength) {
    PersonalSpans.Kind kind = holes.kind(hole);
    // A length has no envelope. Repeating the last keeps the step between tags the same in a list.
    lastEnvelope = kind.isLength() ? lastEnvelope : enclose(hole);
    places.putVarint((long) lastEnvelope * PersonalSpans.Kind.countIn(format) + kind.ordinal());
    if (!kind.isJson() && !kind.isBinary()) {
      places.putVarint(holes.position(hole));
    } else if (kind.isInKey()) {
      places.putVarint(place - lastKeyPlace);
      lastKeyPlace = place;
    } else {
      places.putVarint(place - lastValuePlace);
      lastValuePlace = place;
    }
    if (kind.isBinary()) {
      note(hole, blankLength);
    }
  }

  /** Says in secret where the hole just added really lies, and its rank among any others there. */
  void moveLastTo(int place, int rank) {
    var move = new Bytes(Long.SIZE);
    move.putVarint(contents.size() + lengths - 1L);
    move.putVarint(place);
    move.putVarint(rank);
    moves.add(new Move(lastEnvelope, move.toArray()));
    envelopes.set(lastEnvelope, LENGTH, envelopes.get(lastEnvelope, LENGTH) + move.size());
  }

  private void note(int hole, int blankLength) {
    if (holes.isLength(hole)) {
      lengths++;
      notes.addLength(holes.position(hole));
    } else {
      notes.add(holes.position(hole), blankLength, holes.note(hole).path());
    }
  }

  /** Returns the envelope. */
  private int enclose(int hole) {
    int envelope = envelopeOf(people == 1 ? 0 : holes.owner(hole));
    int length = holes.length(hole);
    envelopes.set(
        envelope, LENGTH, envelopes.get(envelope, LENGTH) + Bytes.varintSize(length) + length);
    int content = contents.add();
    contents.set(content, HOLE, hole);
    contents.set(content, ENVELOPE, envelope);
    return envelope;
  }

  /** Makes an owner's envelope the first. It must get a hole. */
  void putFirst(int owner) {
    envelopeOf(owner);
  }

  private int envelopeOf(int owner) {
    int row = owner - PersonalSpans.EVERYONE;
    if (envelopeOfOwner.get(row, 0) < 0) {
      int envelope = envelopes.add();
      envelopes.set(envelope, FIRST_KEY, firstPerson + rowsAPerson * Math.max(owner, 0));
      envelopes.set(
          envelope, KEY_COUNT, rowsAPerson * (owner == PersonalSpans.EVERYONE ? people : 1));
      envelopes.set(envelope, LENGTH, 0);
      envelopeOfOwner.set(row, 0, envelope);
    }
    return envelopeOfOwner.get(row, 0);
  }

  /**
   * Appends the header to a body that is otherwise complete, and whose key ends as given. Returns
   * the size of the ciphertexts, tags and checksum that it ends with.
   */
  int write(
      String type, byte[] plaintext, KeyBatch keys, IntRows keyEntries, Bytes out, int keyEnd) {
    int sealedBytes = writeDirectory(type, keys, keyEntries);
    boolean checked = (keys.keysWereLost() || format == BINARY_FORMAT) && envelopes.size() > 0;
    sealedBytes += checked ? RecordChecksum.SIZE : 0;
    out.putField(OwnHeaders.SEALED, 0, OwnHeaders.SEALED.length);
    out.putVarint((long) directory.size() + sealedBytes);
    out.put(directory.array(), 0, directory.size());
    if (envelopes.size() == 0) {
      return 0;
    }
    int sealedStart = out.size();
    // The slack lets the last length be written without the array being replaced.
    byte[] record = out.reserve(sealedBytes + Long.BYTES * 2);
    gather(plaintext, out);
    out.setSize(sealedStart + sealedBytes);

    cipher.bind(record, keyEnd, sealedStart - keyEnd, envelopes.size());
    boolean asText = cipher.bindAsText();
    for (int envelope = 0; envelope < envelopes.size(); envelope++) {
      int length = envelopes.get(envelope, LENGTH);
      cipher.useKeys(
          keys, keyEntries, envelopes.get(envelope, FIRST_KEY), envelopes.get(envelope, KEY_COUNT));
      cipher.encrypt(record, envelopes.get(envelope, NEXT_BYTE) - length, length);
    }
    if (checked) {
      RecordChecksum.write(record, keyEnd, out.size() - RecordChecksum.SIZE, asText);
    }
    return sealedBytes;
  }

  /** Returns the size of the ciphertexts and tags that follow it. */
  private int writeDirectory(String type, KeyBatch keys, IntRows keyEntries) {
    byte[] typeName =
        typeNames.computeIfAbsent(type, name -> name.getBytes(StandardCharsets.UTF_8));
    directory.clear();
    directory.put(format);
    directory.putField(typeName, 0, typeName.length);
    directory.putVarint(envelopes.size());
    int sealedBytes = 0;
    for (int envelope = 0; envelope < envelopes.size(); envelope++) {
      int first = envelopes.get(envelope, FIRST_KEY);
      int count = envelopes.get(envelope, KEY_COUNT);
      directory.putVarint(envelopes.get(envelope, LENGTH));
      directory.putVarint(count);
      for (int row = first; row < first + count; row++) {
        byte[] to = directory.reserve(KeyId.SIZE);
        EnvelopeCipher.LONG.set(to, directory.size(), keys.hi(keyEntries.get(row, 0)));
        EnvelopeCipher.LONG.set(to, directory.size() + Long.BYTES, keys.lo(keyEntries.get(row, 0)));
        directory.setSize(directory.size() + KeyId.SIZE);
      }
      sealedBytes += envelopes.get(envelope, LENGTH) + Gcm.TAG_SIZE;
    }
    if (envelopes.size() > 0) {
      directory.put(cipher.nonce);
      directory.putVarint((long) contents.size() + lengths);
      directory.put(places.array(), 0, places.size());
      if (format == BINARY_FORMAT) {
        notes.writeTo(directory);
      }
    }
    return sealedBytes;
  }

  /**
   * Copies each hole's bytes to its envelope's span of the room reserved at the end of the body.
   */
  private void gather(byte[] plaintext, Bytes out) {
    int start = out.size();
    for (int envelope = 0; envelope < envelopes.size(); envelope++) {
      envelopes.set(envelope, NEXT_BYTE, start);
      start += envelopes.get(envelope, LENGTH) + Gcm.TAG_SIZE;
    }
    for (int content = 0; content < contents.size(); content++) {
      int hole = contents.get(content, HOLE);
      int envelope = contents.get(content, ENVELOPE);
      out.setSize(envelopes.get(envelope, NEXT_BYTE));
      out.putField(plaintext, holes.start(hole), holes.length(hole));
      envelopes.set(envelope, NEXT_BYTE, out.size());
    }
    for (int nth = 0; nth < moves.size(); nth++) {
      Move move = moves.get(nth);
      out.setSize(envelopes.get(move.envelope(), NEXT_BYTE));
      out.put(move.bytes());
      envelopes.set(move.envelope(), NEXT_BYTE, out.size());
    }
  }
}
