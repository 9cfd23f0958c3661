package io.shredlog.sealing;

import io.shredlog.records.BadBatchException;
import io.shredlog.records.Bytes;
import io.shredlog.records.Cursor;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.schema.Wire;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens sealed events: {@link #collect}, look the keys up, then {@link #open}. It needs no policy.
 * Every method throws {@link UnopenableException} on an event that is not in the stored form.
 * Reusable, and used by one thread at a time.
 */
public final class Opening {
  private static final int FIRST_ENVELOPE = 0;
  private static final int NONCE_START = 1;
  private static final int FORMAT = 2;

  private static final int FIRST_KEY = 0;
  private static final int KEY_COUNT = 1;
  private static final int LENGTH = 2;

  /** Where the envelope's next plaintext lies in the editor's fills, or one of the three below. */
  private static final int NEXT_FILL = 3;

  private static final int FILLS_END = 4;

  private static final int PATH_START = 0;
  private static final int PATH_END = 1;

  private static final int ERASED = -1;
  private static final int WITHHELD = -2;
  private static final int LOST = -3;
  private static final int MOST_TYPES_REMEMBERED = 256;
  private static final byte[] NO_BLANK = {};

  private final IntRows starts = new IntRows(3);
  private final IntRows envelopes = new IntRows(5);
  private final IntRows keyEntries = new IntRows(1);
  private final IntRows paths = new IntRows(2);
  private final Set<Map.Entry<Integer, ByteBuffer>> enclosedPaths = new HashSet<>();
  private final List<String> types = new ArrayList<>();
  private final BitSet quarantined = new BitSet();

  private final Cursor cursor = new Cursor();

  /** Goes through what the event last unsealed says of its binary holes: layout, and then paths. */
  private final Cursor notes = new Cursor();

  /** Those of the event last unsealed. Each one's owner is its envelope. */
  final PersonalSpans holes = new PersonalSpans();

  final EventRewriter editor = new EventRewriter(holes);
  private final EnvelopeCipher cipher = new EnvelopeCipher();
  final OpenedHoles opened = new OpenedHoles();
  private final OnePassOpener onePass = new OnePassOpener(this, opened, cipher, editor.fills);
  private final Map<String, String> typesSeen = new LinkedHashMap<>();
  private NameTable<String> typeTable = new NameTable<>(typesSeen);
  private EventBatch events = new EventBatch();
  private KeyBatch keys = new KeyBatch();
  private int lostEnvelopes;
  private boolean usesOnePass = true;

  /** That of the event whose type was last read. */
  private int format;

  public Opening() {
    editor.remembersPaths = true;
  }

  /** From now on, every event takes the general path, which the others must agree with. */
  Opening withoutOnePass() {
    usesOnePass = false;
    editor.remembersPaths = false;
    return this;
  }

  /** Reads the envelopes, and adds their people to the keys. Both must stay until done. */
  public void collect(EventBatch sealed, KeyBatch keys) {
    collect(sealed, keys, null);
  }

  /** With a set, notes there the events that are not in the stored form, and goes on. */
  void collect(EventBatch sealed, KeyBatch keys, @Nullable BitSet unreadable) {
    this.events = sealed;
    this.keys = keys;
    starts.truncate(0);
    envelopes.truncate(0);
    keyEntries.truncate(0);
    types.clear();
    quarantined.clear();
    for (int event = 0; event < sealed.count(); event++) {
      starts.set(starts.add(), FIRST_ENVELOPE, envelopes.size());
      try {
        types.add(collectEvent(event));
      } catch (UnopenableException e) {
        if (unreadable == null) {
          throw e;
        }
        unreadable.set(event);
        types.add(Policy.UNKNOWN_TYPE);
      }
      starts.set(event, NONCE_START, cursor.position());
      starts.set(event, FORMAT, format);
      if (isQuarantined(sealed, event)) {
        quarantined.set(event);
      }
    }
    starts.set(starts.add(), FIRST_ENVELOPE, envelopes.size());
    // In a loop of their own, the waits for the keys' table overlap.
    for (int row = 0; row < keyEntries.size(); row++) {
      int id = keyEntries.get(row, 0);
      long hi = (long) EnvelopeCipher.LONG.get(sealed.bytes(), id);
      long lo = (long) EnvelopeCipher.LONG.get(sealed.bytes(), id + Long.BYTES);
      keyEntries.set(row, 0, keys.add(hi, lo));
    }
  }

  private String collectEvent(int event) {
    String type = typeOf(events, event);
    int firstKey = keyEntries.size();
    try {
      collectEnvelopes();
    } catch (BadBatchException e) {
      envelopes.truncate(starts.get(event, FIRST_ENVELOPE));
      keyEntries.truncate(firstKey);
      throw damaged(events, event);
    }
    return type;
  }

  /** Leaves in each key's row where its id lies. */
  private void collectEnvelopes() {
    for (int left = cursor.varint(0, cursor.remaining()); left > 0; left--) {
      int envelope = envelopes.add();
      envelopes.set(envelope, LENGTH, cursor.varint(1, cursor.remaining()));
      int count = cursor.varint(1, cursor.remaining());
      envelopes.set(envelope, KEY_COUNT, count);
      envelopes.set(envelope, FIRST_KEY, keyEntries.size());
      for (int i = 0; i < count; i++) {
        keyEntries.set(keyEntries.add(), 0, cursor.skip(KeyId.SIZE));
      }
    }
  }

  /** The events last collected. */
  EventBatch events() {
    return events;
  }

  /** A collected event's entity type. */
  public String type(int event) {
    return types.get(event);
  }

  /** Whether any part of a collected event's record key is in an envelope. */
  public boolean sealsKey(int event) {
    Kind first = firstHole(event);
    return first == Kind.KEY || (first != null && first.isInKey());
  }

  /** Whether a collected event's record key is stored with blanks in it. */
  public boolean sealsPartOfKey(int event) {
    return sealsKey(event) && firstHole(event) != Kind.KEY;
  }

  /** Whether a collected event with a clear record key has its whole value in an envelope. */
  public boolean sealsWholeValue(int event) {
    return firstHole(event) == Kind.VALUE;
  }

  private @Nullable Kind firstHole(int event) {
    if (starts.get(event + 1, FIRST_ENVELOPE) == starts.get(event, FIRST_ENVELOPE)) {
      return null;
    }
    cursor.reset(
        events.bytes(),
        starts.get(event, NONCE_START),
        events.bodyStart(event) + events.bodyLength(event));
    try {
      cursor.skip(Gcm.NONCE_SIZE);
      cursor.varint(1, cursor.remaining());
      return Kind.ALL[
          cursor.varint(0, Integer.MAX_VALUE) % Kind.countIn(starts.get(event, FORMAT))];
    } catch (BadBatchException e) {
      throw damaged(events, event);
    }
  }

  /** Everyone whose key a collected event is sealed under. */
  public List<KeyId> owners(int event) {
    var owners = new ArrayList<KeyId>();
    int end = starts.get(event + 1, FIRST_ENVELOPE);
    for (int envelope = starts.get(event, FIRST_ENVELOPE); envelope < end; envelope++) {
      addKeys(envelope, owners);
    }
    return owners;
  }

  /** How many envelopes a collected event has, or -1 if any has several keys. */
  int soleOwners(int event) {
    int first = starts.get(event, FIRST_ENVELOPE);
    int end = starts.get(event + 1, FIRST_ENVELOPE);
    for (int envelope = first; envelope < end; envelope++) {
      if (keyCount(envelope) != 1) {
        return -1;
      }
    }
    return end - first;
  }

  /** The keys of each of a collected event's envelopes. One opens only with all of its keys. */
  public List<List<KeyId>> ownersByEnvelope(int event) {
    return IntStream.range(starts.get(event, FIRST_ENVELOPE), starts.get(event + 1, FIRST_ENVELOPE))
        .mapToObj(this::keysOf)
        .toList();
  }

  List<KeyId> keysOf(int envelope) {
    return addKeys(envelope, new ArrayList<>());
  }

  private List<KeyId> addKeys(int envelope, List<KeyId> owners) {
    for (int key = 0; key < envelopes.get(envelope, KEY_COUNT); key++) {
      owners.add(keys.id(keyEntries.get(envelopes.get(envelope, FIRST_KEY) + key, 0)));
    }
    return owners;
  }

  /** Whether erasures have taken all that was sealed in an event that has been opened. */
  public boolean isWhollyErased(int event) {
    return isEachEnvelope(event, ERASED, ERASED);
  }

  /** The same, counting what is under a lost key too. */
  public boolean isWhollyErasedOrLost(int event) {
    return isEachEnvelope(event, ERASED, LOST);
  }

  private boolean isEachEnvelope(int event, int one, int other) {
    int end = starts.get(event + 1, FIRST_ENVELOPE);
    for (int envelope = starts.get(event, FIRST_ENVELOPE); envelope < end; envelope++) {
      int state = envelopes.get(envelope, NEXT_FILL);
      if (state != one && state != other) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether an event that has been opened had an envelope that opened, and so vouches for its
   * value.
   */
  public boolean isAuthenticated(int event) {
    return IntStream.range(starts.get(event, FIRST_ENVELOPE), starts.get(event + 1, FIRST_ENVELOPE))
        .anyMatch(envelope -> envelopes.get(envelope, NEXT_FILL) >= 0);
  }

  /** Whether an event that has been opened has just one envelope, and that opened. */
  boolean isOneOpenEnvelope(int event) {
    int first = starts.get(event, FIRST_ENVELOPE);
    return starts.get(event + 1, FIRST_ENVELOPE) == first + 1
        && envelopes.get(first, NEXT_FILL) >= 0;
  }

  /** Whether a collected event may have holes in Avro or Protobuf. */
  boolean isBinary(int event) {
    return starts.get(event, FORMAT) == EnvelopeWriter.BINARY_FORMAT;
  }

  int keyCount(int envelope) {
    return envelopes.get(envelope, KEY_COUNT);
  }

  /** Whether an envelope's nth key is that person's. */
  boolean hasKey(int envelope, int nth, long hi, long lo) {
    int entry = keyEntries.get(envelopes.get(envelope, FIRST_KEY) + nth, 0);
    return keys.hi(entry) == hi && keys.lo(entry) == lo;
  }

  /** A sealed event's entity type, with no need to collect. */
  public String typeOf(EventBatch sealed, int event) {
    if (!isSealed(sealed, event)) {
      throw new UnopenableException(sealed.offset(event), "it has no shredlog-sealed header");
    }
    int header = sealed.headerCount(event) - 1;
    int start = sealed.headerValueStart(event, header);
    byte[] bytes = sealed.bytes();
    format = bytes[start];
    if (format < 1 || format > EnvelopeWriter.BINARY_FORMAT) {
      throw new UnopenableException(sealed.offset(event), "its format is newer than this build");
    }
    cursor.reset(bytes, start + 1, start + sealed.headerValueLength(event, header));
    try {
      int length = cursor.varint(1, cursor.remaining());
      int name = cursor.skip(length);
      String known = typeTable.get(bytes, name, length);
      return known != null
          ? known
          : remember(new String(bytes, name, length, StandardCharsets.UTF_8));
    } catch (BadBatchException e) {
      throw damaged(sealed, event);
    }
  }

  /**
   * Whether an event that a log node served is in the stored form. Never ask this of what a
   * producer sent, which may imitate it.
   */
  public static boolean isSealed(EventBatch served, int event) {
    int last = served.headerCount(event) - 1;
    return last >= 0
        && Utf8Names.is(
            OwnHeaders.SEALED,
            served.bytes(),
            served.headerNameStart(event, last),
            served.headerNameLength(event, last))
        && served.headerValueLength(event, last) > 0;
  }

  /** Whether a sealed event is under a quarantine key, alone or with people's. */
  public static boolean isQuarantined(EventBatch sealed, int event) {
    int headers = sealed.headerCount(event);
    return headers > 1 && sealed.headerIs(event, headers - 2, OwnHeaders.QUARANTINED);
  }

  /**
   * Whether a quarantined event has only its first envelope under the quarantine key, and alone.
   */
  public static boolean isPartlyQuarantined(EventBatch sealed, int event) {
    int header = sealed.headerCount(event) - 2;
    if (!isQuarantined(sealed, event)) {
      return false;
    }
    int start = sealed.headerValueStart(event, header);
    return Utf8Names.startsWith(
        sealed.bytes(),
        start,
        sealed.headerValueLength(event, header),
        OwnHeaders.PARTLY.getBytes(StandardCharsets.UTF_8));
  }

  private String remember(String type) {
    if (typesSeen.size() < MOST_TYPES_REMEMBERED) {
      typesSeen.put(type, type);
      typeTable = new NameTable<>(typesSeen);
    }
    return type;
  }

  /**
   * Appends every event as an open reader gets it. Returns how many lacked an erased person's key.
   * A quarantined event stays closed if its key was not given.
   *
   * @throws UnopenableException if a key is unknown or an envelope does not authenticate, unless
   *     {@linkplain KeyBatch#keysWereLost keys were lost} and that can be why: those values are
   *     then marked as lost
   */
  public int open(boolean mayReadQuarantine, EventBatch out) {
    int lost = 0;
    lostEnvelopes = 0;
    for (int event = 0; event < types.size(); event++) {
      if (!openInOnePass(event, out.beginEvent())) {
        boolean withhold = quarantined.get(event) && (!mayReadQuarantine || lacksKey(event));
        unseal(event, withhold);
        write(event, withhold, out.beginEvent());
        lost += editor.erasedAny() ? 1 : 0;
      }
      out.endEvent(events.offset(event), events.timestamp(event));
    }
    return lost;
  }

  /** Appends an event's body if {@link #onePass} can, and otherwise returns false. */
  boolean openInOnePass(int event, Bytes body) {
    if (!usesOnePass) {
      return false;
    }
    int first = starts.get(event, FIRST_ENVELOPE);
    int end = starts.get(event + 1, FIRST_ENVELOPE);
    if (end - first > OnePassOpener.MOST_HOLES) {
      return false;
    }
    OnePassOpener.Envelope[] own = onePass.envelopes(end - first);
    for (int envelope = first; envelope != end; envelope++) {
      int entry = keyEntries.get(envelopes.get(envelope, FIRST_KEY), 0);
      if (envelopes.get(envelope, KEY_COUNT) != 1 || !keys.isLive(entry)) {
        return false;
      }
      own[envelope - first].keyEntry = entry;
      own[envelope - first].length = envelopes.get(envelope, LENGTH);
      envelopes.set(envelope, NEXT_FILL, 0);
    }
    return onePass.open(
        events,
        event,
        first,
        end - first,
        starts.get(event, NONCE_START),
        starts.get(event, FORMAT),
        body);
  }

  /** Leaves the holes of the event just opened in one pass, and their fills' lengths. */
  void listHoles(int event) {
    forgetHoles();
    notes.reset(events.bytes(), onePass.pathsStart, onePass.pathsEnd);
    editor.beginListing(events, event);
    onePass.list(holes, editor);
  }

  private void forgetHoles() {
    holes.clear();
    paths.truncate(0);
    if (!enclosedPaths.isEmpty()) {
      enclosedPaths.clear();
    }
  }

  /** Readies the cipher for an envelope that has one key. */
  void useKey(int entry) {
    cipher.useKey(keys, entry);
  }

  private boolean lacksKey(int event) {
    return owners(event).stream()
        .anyMatch(
            id -> keys.outcome(keys.indexOf(id.hi(), id.lo())) == KeyBatch.Outcome.NOT_ERASED);
  }

  /** Whether the last {@link #open} met an envelope whose key is lost. */
  public boolean metLostKey() {
    return lostEnvelopes > 0;
  }

  /** Decrypts one event, and leaves in the editor what fills each of its holes. */
  void unseal(int event, boolean withhold) {
    try {
      unsealEnvelopes(event, withhold);
    } catch (BadBatchException e) {
      throw damaged(events, event);
    }
  }

  /** Leaves an event's holes, and the cursor at its first ciphertext. */
  void findHoles(int event) {
    forgetHoles();
    notes.reset(events.bytes(), 0, 0);
    editor.begin(events, event, Form.SEALED, 0);
    int first = starts.get(event, FIRST_ENVELOPE);
    int count = starts.get(event + 1, FIRST_ENVELOPE) - first;
    if (count > 0) {
      cursor.reset(
          events.bytes(),
          starts.get(event, NONCE_START),
          events.bodyStart(event) + events.bodyLength(event));
      cipher.useNonce(events.bytes(), cursor.skip(Gcm.NONCE_SIZE));
      readHoles(event, first, count);
    }
  }

  private void unsealEnvelopes(int event, boolean withhold) {
    findHoles(event);
    int first = starts.get(event, FIRST_ENVELOPE);
    int count = starts.get(event + 1, FIRST_ENVELOPE) - first;
    if (count > 0) {
      decrypt(event, first, count, withhold);
      fillHoles();
      if (isBinary(event)) {
        moveHoles(event, first, count);
      }
      if (editor.marksAny()) {
        notePaths();
      }
    } else if (starts.get(event, NONCE_START)
        != events.bodyStart(event) + events.bodyLength(event)) {
      throw damaged(events, event);
    }
  }

  /** Writes the body of the event just unsealed. */
  void write(int event, boolean withhold, Bytes body) {
    boolean withheld =
        withhold
            && (isPartlyQuarantined(events, event)
                ? envelopes.get(starts.get(event, FIRST_ENVELOPE), NEXT_FILL) == WITHHELD
                : !editor.erasedAny());
    editor.write(type(event), withheld ? 1 : 0, body);
    if (withheld) {
      EventRewriter.putHeader(OwnHeaders.QUARANTINED, "true", body);
    }
  }

  private void readHoles(int event, int firstEnvelope, int count) {
    int kinds = Kind.countIn(starts.get(event, FORMAT));
    int keyPlace = events.keyStart(event);
    int keyEnd = keyPlace + events.keyLength(event);
    int place = events.valueStart(event);
    int valueEnd = place + events.valueLength(event);
    int total = cursor.varint(1, cursor.remaining());
    if (kinds == Kind.ALL.length) {
      findNotes(total, events.bodyStart(event) + events.bodyLength(event));
    }
    int afterNotes = notes.position() + notes.remaining();
    for (int left = total; left > 0; left--) {
      int tag = cursor.varint(0, count * kinds - 1);
      int nth = Kind.envelopeOf(tag, kinds);
      Kind kind = Kind.ALL[tag - nth * kinds];
      int envelope = firstEnvelope + nth;
      if (kind.isBinary() && kind.isInKey()) {
        keyPlace =
            readBinaryHole(kind, keyPlace, events.keyLength(event) < 0 ? -1 : keyEnd, envelope);
      } else if (kind.isBinary()) {
        place = readBinaryHole(kind, place, valueEnd, envelope);
      } else if (kind.isKeyJson() && events.keyLength(event) < 0) {
        cursor.varint(0, Integer.MAX_VALUE);
        holes.add(kind, 0, 0, 0, envelope);
      } else if (kind.isKeyJson()) {
        keyPlace = readJsonHole(kind, keyPlace, keyEnd, envelope);
      } else if (kind.isJson()) {
        place = readJsonHole(kind, place, valueEnd, envelope);
      } else {
        holes.add(kind, 0, 0, cursor.varint(0, events.headerCount(event) - 1), envelope);
      }
    }
    cursor.skip(Math.max(0, afterNotes - cursor.position()));
  }

  private void findNotes(int holeCount, int end) {
    notes.reset(events.bytes(), cursor.position(), end);
    for (long number = 0; number < 2L * holeCount; number++) {
      notes.varlong();
    }
    int length = notes.varint(0, notes.remaining());
    int start = notes.skip(length);
    notes.reset(events.bytes(), start, start + length);
  }

  /** Returns the hole's place. A key that the reader library was not given ends at -1. */
  private int readBinaryHole(Kind kind, int before, int end, int envelope) {
    int place = before + cursor.varint(0, end < 0 ? Integer.MAX_VALUE : end - before);
    int position = notes.varint(0, PersonalSpans.LAST_BINARY_POSITION);
    int length;
    if (kind.isLength()) {
      length = end < 0 ? 0 : Wire.end(events.bytes(), place, end) - place;
    } else {
      length = notes.varint(0, end < 0 ? Integer.MAX_VALUE : end - place);
    }
    int last = holes.size() - 1;
    if (length < 0
        || (end >= 0 && last >= 0 && follows(last, kind) && place < before + holes.length(last))) {
      throw BadBatchException.corrupt("its holes overlap");
    }
    holes.add(kind, place, length, position, kind.isLength() ? PersonalSpans.NOBODY : envelope);
    return place;
  }

  private boolean follows(int hole, Kind next) {
    return holes.kind(hole).isInKey() == next.isInKey();
  }

  /** Finds the path of each binary hole of the event last unsealed, unless that has been done. */
  private void findPaths() {
    for (int hole = paths.size(); hole < holes.size(); hole++) {
      int length = holes.isBinaryPart(hole) ? notes.varint(0, notes.remaining()) : 0;
      int start = notes.skip(length);
      paths.set(paths.add(), PATH_START, start);
      paths.set(hole, PATH_END, start + length);
    }
  }

  /** The path of a hole of the event last unsealed. It is empty unless the hole is binary. */
  ByteBuffer path(int hole) {
    findPaths();
    int start = paths.get(hole, PATH_START);
    return ByteBuffer.wrap(events.bytes(), start, paths.get(hole, PATH_END) - start);
  }

  /** Whether a binary hole of the event last unsealed has that path. */
  boolean hasPath(int hole, byte[] path) {
    findPaths();
    int start = paths.get(hole, PATH_START);
    return Utf8Names.is(path, events.bytes(), start, paths.get(hole, PATH_END) - start);
  }

  /** Whether that hole has the path, or another in its envelope, which is erased with it. */
  boolean envelopeHasPath(int hole, byte[] path) {
    if (hasPath(hole, path)) {
      return true;
    }
    if (enclosedPaths.isEmpty()) {
      for (int each = 0; each < holes.size(); each++) {
        enclosedPaths.add(Map.entry(holes.owner(each), path(each)));
      }
    }
    return enclosedPaths.contains(Map.entry(holes.owner(hole), ByteBuffer.wrap(path)));
  }

  boolean anyHoleHasPath(byte[] path) {
    return IntStream.range(0, holes.size()).anyMatch(hole -> hasPath(hole, path));
  }

  /** Gives the editor the paths of the binary holes that stay blank. */
  private void notePaths() {
    findPaths();
    for (int hole = 0; hole < holes.size(); hole++) {
      if (holes.isBinaryPart(hole) && editor.fillLength(hole) < 0) {
        byte[] path =
            Arrays.copyOfRange(
                events.bytes(), paths.get(hole, PATH_START), paths.get(hole, PATH_END));
        holes.setNote(hole, new PersonalSpans.Note(path, NO_BLANK));
      }
    }
  }

  /** Returns the hole's place, which is given from that of the one before. */
  private int readJsonHole(Kind kind, int before, int end, int envelope) {
    int place = before + cursor.varint(0, end - before - "null".length());
    int length = kind.isName() ? nameLength(place, end) : "null".length();
    holes.add(kind, place, length, 0, envelope);
    return place;
  }

  /** The size of the placeholder that a JSON name has there. */
  int nameLength(int place, int end) {
    return afterQuote(afterQuote(place, end), end) - place;
  }

  private int afterQuote(int start, int end) {
    int at = start;
    while (at < end && events.bytes()[at] != '"') {
      at++;
    }
    return Math.min(at + 1, end);
  }

  private void decrypt(int event, int first, int count, boolean withholdAny) {
    boolean onlyFirst = withholdAny && isPartlyQuarantined(events, event);
    int keyEnd = events.keyStart(event) + Math.max(0, events.keyLength(event));
    cipher.bind(events.bytes(), keyEnd, cursor.position() - keyEnd, count);
    Bytes fills = editor.fills;
    int lostBefore = lostEnvelopes;
    for (int envelope = first; envelope < first + count; envelope++) {
      int length = envelopes.get(envelope, LENGTH);
      int start = cursor.skip(length + Gcm.TAG_SIZE);
      boolean withhold = withholdAny && (!onlyFirst || envelope == first);
      boolean erased = isErased(event, envelope, withhold);
      if (erased || withhold) {
        envelopes.set(envelope, NEXT_FILL, erased ? ERASED : WITHHELD);
        cipher.next();
        continue;
      }
      if (keys.keysWereLost() && !allLive(envelope)) {
        envelopes.set(envelope, NEXT_FILL, LOST);
        lostEnvelopes++;
        cipher.next();
        continue;
      }
      cipher.useKeys(
          keys, keyEntries, envelopes.get(envelope, FIRST_KEY), envelopes.get(envelope, KEY_COUNT));
      if (cipher.decrypt(events.bytes(), start, length, fills.reserve(length), fills.size())) {
        envelopes.set(envelope, NEXT_FILL, fills.size());
        fills.setSize(fills.size() + length);
        envelopes.set(envelope, FILLS_END, fills.size());
      } else if (keys.keysWereLost() && !allFirstKeys(envelope)) {
        envelopes.set(envelope, NEXT_FILL, LOST);
        lostEnvelopes++;
      } else {
        throw new UnopenableException(
            events.offset(event), "it was altered, or the key is another cluster's");
      }
    }
    if (lostEnvelopes > lostBefore && !mayBeIntact(keyEnd)) {
      throw new UnopenableException(events.offset(event), "it was altered");
    }
  }

  /** The cursor is past the last tag, where a record may have a checksum. */
  private boolean mayBeIntact(int keyEnd) {
    return cursor.remaining() == 0
        || (cursor.remaining() == RecordChecksum.SIZE
            && RecordChecksum.holds(
                events.bytes(), keyEnd, cursor.position() + RecordChecksum.SIZE));
  }

  private boolean allFirstKeys(int envelope) {
    int first = envelopes.get(envelope, FIRST_KEY);
    return IntStream.range(first, first + envelopes.get(envelope, KEY_COUNT))
        .allMatch(row -> keys.isFirstKey(keyEntries.get(row, 0)));
  }

  private boolean allLive(int envelope) {
    int first = envelopes.get(envelope, FIRST_KEY);
    for (int row = first; row < first + envelopes.get(envelope, KEY_COUNT); row++) {
      if (keys.outcome(keyEntries.get(row, 0)) != KeyBatch.Outcome.LIVE) {
        return false;
      }
    }
    return true;
  }

  private boolean isErased(int event, int envelope, boolean withhold) {
    int first = envelopes.get(envelope, FIRST_KEY);
    boolean erased = false;
    for (int row = first; row < first + envelopes.get(envelope, KEY_COUNT); row++) {
      erased |=
          switch (keys.outcome(keyEntries.get(row, 0))) {
            case LIVE -> false;
            case ERASED -> true;
            case UNKNOWN -> {
              if (!keys.keysWereLost()) {
                throw new UnopenableException(
                    events.offset(event), "the registry does not know its key");
              }
              yield false;
            }
            case NOT_ERASED -> {
              if (!withhold) {
                throw new IllegalStateException("A key was not asked for");
              }
              yield false;
            }
            case PENDING -> throw new IllegalStateException("A key was not looked up");
          };
    }
    return erased;
  }

  private void fillHoles() {
    for (int hole = 0; hole < holes.size(); hole++) {
      int envelope = holes.owner(hole);
      int next = envelope == PersonalSpans.NOBODY ? WITHHELD : envelopes.get(envelope, NEXT_FILL);
      if (next >= 0) {
        cursor.reset(editor.fills.array(), next, editor.fills.size());
        int length = cursor.varint(0, cursor.remaining());
        editor.fill(cursor.skip(length), length);
        envelopes.set(envelope, NEXT_FILL, cursor.position());
      } else {
        editor.keep();
        if (next == ERASED) {
          editor.markErased();
        } else if (next == LOST) {
          editor.markLost();
        }
      }
    }
  }

  /** What is left of an envelope's plaintext says where some of its holes really lie. */
  private void moveHoles(int event, int first, int count) {
    for (int envelope = first; envelope < first + count; envelope++) {
      int next = envelopes.get(envelope, NEXT_FILL);
      int end = envelopes.get(envelope, FILLS_END);
      if (next >= 0 && next < end) {
        cursor.reset(editor.fills.array(), next, end);
        while (cursor.remaining() > 0) {
          moveHole(event, cursor.varint(0, holes.size() - 1));
        }
      }
    }
    editor.settleMoves();
  }

  /** A key that the reader library was not given has no length. */
  private void moveHole(int event, int hole) {
    boolean inKey = holes.kind(hole).isInKey();
    int length = inKey ? events.keyLength(event) : events.valueLength(event);
    int place = cursor.varint(0, length < 0 ? Integer.MAX_VALUE : length);
    int start = inKey ? events.keyStart(event) : events.valueStart(event);
    editor.move(hole, start + place, cursor.varint(0, Integer.MAX_VALUE));
  }

  private static UnopenableException damaged(EventBatch events, int event) {
    return new UnopenableException(events.offset(event), "its envelopes are damaged");
  }
}
