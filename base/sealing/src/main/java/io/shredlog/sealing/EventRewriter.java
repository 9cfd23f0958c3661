package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.json.JsonDocument;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one event with some of its holes replaced, and marks what was erased. Sealing, masking
 * and opening all write through this class, which is why their results agree byte for byte.
 *
 * <p>Call {@link #begin}, then {@link #keep}, {@link #blank} or {@link #fill} once for each hole in
 * order, and then {@link #write}.
 */
final class EventRewriter {
  private static final int KEEP = -2;
  private static final int FILL_START = 0;
  private static final int FILL_LENGTH = 1;
  private static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

  private record Move(int start, int rank) {}

  /** Where replacements lie. {@link #begin} empties it. */
  final Bytes fills = new Bytes();

  private final IntRows edits = new IntRows(2);
  private final BitSet erased = new BitSet();
  private final BitSet lost = new BitSet();
  private final JsonDocument spare = new JsonDocument();

  private final EnclosingLengths lengths = new EnclosingLengths();

  /** By edit, the holes that are not listed where they lie. */
  private final Map<Integer, Move> moves = new HashMap<>();

  /** If there are any, the edits in the order of the record. */
  private int[] order = {};

  /** Only for sealed events, whose skeletons have nothing personal, and one at a time. */
  boolean remembersPaths;

  private @Nullable KnownPaths known;

  private final PersonalSpans holes;
  private EventBatch events = new EventBatch();
  private int event;
  private int headers;
  private int firstHole;
  private int valueFieldStart;
  private byte @Nullable [] erasedHeader;
  private @Nullable LifeStamp stamp;

  EventRewriter(PersonalSpans holes) {
    this.holes = holes;
  }

  void begin(EventBatch events, int event, Form form, int firstHole) {
    beginListing(events, event);
    this.headers = OwnHeaders.producerHeaders(events, event, form);
    this.firstHole = firstHole;
    erasedHeader = null;
    stamp = form == Form.PRODUCED ? null : LifeStamp.of(events, event);
    erased.clear();
    lost.clear();
    fills.clear();
    fills.put(NULL);
  }

  /** Starts on an event whose edits will only be asked about, and not written. */
  @SuppressWarnings("ReferenceEquality")
  void beginListing(EventBatch events, int event) {
    // Storing a reference costs a memory fence under some collectors.
    if (this.events != events) {
      this.events = events;
    }
    this.event = event;
    firstHole = 0;
    edits.truncate(0);
    if (!moves.isEmpty()) {
      moves.clear();
    }
  }

  /** Leaves the next hole as it is. */
  void keep() {
    fill(0, KEEP);
  }

  /** Replaces the next hole with its placeholder. */
  void blank() {
    int hole = firstHole + edits.size();
    switch (holes.kind(hole)) {
      case KEY, VALUE, HEADER_VALUE -> fill(0, -1);
      case JSON_VALUE, KEY_JSON_VALUE -> fill(0, NULL.length);
      case JSON_NAME, KEY_JSON_NAME, HEADER_NAME ->
          fill(holes.placeholder(hole).getBytes(StandardCharsets.UTF_8));
      case BINARY, KEY_BINARY -> fill(holes.note(hole).blank());
      case LENGTH, KEY_LENGTH -> keep();
    }
  }

  private void fill(byte[] bytes) {
    int start = fills.size();
    put(bytes, 0, bytes.length, fills);
    fill(start, bytes.length);
  }

  /** Many binary spans are empty or one byte, which are not worth a call to copy. */
  private static void put(byte[] from, int start, int length, Bytes out) {
    if (length == 1) {
      out.put(from[start]);
    } else if (length != 0) {
      out.put(from, start, length);
    }
  }

  /** Replaces the next hole with a span of {@link #fills}. */
  void fill(int start, int length) {
    int edit = edits.add();
    edits.set(edit, FILL_START, start);
    edits.set(edit, FILL_LENGTH, length);
  }

  /** The length of what replaces the nth hole of the event, or a negative number if it is kept. */
  int fillLength(int nth) {
    return edits.get(nth, FILL_LENGTH);
  }

  /** Has a hole of no bytes filled elsewhere in its message. Call {@link #settleMoves} after. */
  void move(int edit, int start, int rank) {
    moves.put(edit, new Move(start, rank));
  }

  /** At one place come the holes of no bytes, innermost first, and then any that starts there. */
  void settleMoves() {
    if (moves.isEmpty()) {
      return;
    }
    order = IntStream.range(0, edits.size()).toArray();
    int afterKey = Math.max(endOfDocument(0, true), is(0, Kind.KEY) ? 1 : 0);
    sort(0, afterKey);
    sort(afterKey, endOfDocument(afterKey, false));
  }

  private void sort(int first, int end) {
    int[] sorted =
        IntStream.range(first, end)
            .boxed()
            .sorted(
                Comparator.comparingInt(this::startOf)
                    .thenComparing(edit -> holes.length(firstHole + edit) > 0)
                    .thenComparingInt(edit -> -holes.level(firstHole + edit))
                    .thenComparingInt(edit -> moves.containsKey(edit) ? moves.get(edit).rank() : 0))
            .mapToInt(Integer::intValue)
            .toArray();
    System.arraycopy(sorted, 0, order, first, sorted.length);
  }

  /** The edit that is the nth in the record. */
  int inOrder(int nth) {
    return moves.isEmpty() ? nth : order[nth];
  }

  private int startOf(int edit) {
    Move move = moves.isEmpty() ? null : moves.get(edit);
    return move == null ? holes.start(firstHole + edit) : move.start();
  }

  /** Says that the hole just dealt with is an erased person's. */
  void markErased() {
    erased.set(edits.size() - 1);
  }

  /** Says that the hole just dealt with was sealed under a key that is lost. */
  void markLost() {
    lost.set(edits.size() - 1);
  }

  /** Gives the whole {@code shredlog-erased} header, where it is known what the marks will make. */
  void useErasedHeader(byte[] header) {
    erasedHeader = header;
  }

  /** Gives an event that is being appended its stamp. Any other keeps the one that it has. */
  void useStamp(LifeStamp due) {
    stamp = due;
  }

  /** Whether {@link #write} will name any hole by its path. */
  boolean marksAny() {
    return !erased.isEmpty() || !lost.isEmpty();
  }

  boolean erasedAny() {
    return !erased.isEmpty();
  }

  /** Writes the event's body. The caller then appends that many more headers of its own. */
  void write(String type, int moreHeaders, Bytes out) {
    int edit = writeKeyAndValue(out);
    int earlierPaths = OwnHeaders.find(events, event, headers, OwnHeaders.ERASED);
    boolean marksErased = earlierPaths >= 0 || erasedAny();
    int earlierLost = OwnHeaders.find(events, event, headers, OwnHeaders.LOST);
    boolean marksLost = earlierLost >= 0 || !lost.isEmpty();
    boolean marksType =
        (marksErased || marksLost)
            && (OwnHeaders.find(events, event, headers, OwnHeaders.TYPE) >= 0 || valueIsGone());
    out.putVarint(
        headers
            + (stamp != null ? 1L : 0L)
            + (marksType ? 1 : 0)
            + (marksLost ? 1 : 0)
            + (marksErased ? 1 : 0)
            + moreHeaders);
    writeProducerHeaders(edit, out);
    if (stamp != null) {
      putHeader(OwnHeaders.LIFE, stamp.text(), out);
    }
    if (marksType) {
      putHeader(OwnHeaders.TYPE, type, out);
    }
    if (marksLost) {
      putHeader(OwnHeaders.LOST, paths(earlierLost, lost), out);
    }
    if (erasedHeader != null) {
      out.put(erasedHeader);
    } else if (marksErased) {
      putHeader(OwnHeaders.ERASED, paths(earlierPaths, erased), out);
    }
  }

  /** Writes the start of the body, and returns how many edits that used. */
  int writeKeyAndValue(Bytes out) {
    int edit = endOfDocument(0, true);
    if (edit > 0) {
      writeDocument(0, edit, events.keyStart(event), events.keyLength(event), out);
    } else {
      edit = writeField(0, is(0, Kind.KEY), events.keyStart(event), events.keyLength(event), out);
    }
    valueFieldStart = out.size();
    int afterDocument = endOfDocument(edit, false);
    if (afterDocument > edit) {
      writeDocument(edit, afterDocument, events.valueStart(event), events.valueLength(event), out);
      edit = afterDocument;
    } else {
      edit +=
          writeField(
              edit, is(edit, Kind.VALUE), events.valueStart(event), events.valueLength(event), out);
    }
    return edit;
  }

  /** Where the fills of the key's and the value's documents lie, in a batch of what it wrote. */
  BitSet filledIn(EventBatch written) {
    var filled = new BitSet();
    int[] shifts = {
      written.keyStart(0) - events.keyStart(event), written.valueStart(0) - events.valueStart(event)
    };
    for (int nth = 0; nth < edits.size(); nth++) {
      int edit = inOrder(nth);
      Kind kind = holes.kind(firstHole + edit);
      if (fillLength(edit) >= 0 && (kind.isJson() || kind.isBinary())) {
        int side = kind.isInKey() ? 0 : 1;
        int start = startOf(edit) + shifts[side];
        filled.set(start, start + fillLength(edit), !kind.isLength());
        shifts[side] += fillLength(edit) - holes.length(firstHole + edit);
      }
    }
    return filled;
  }

  /** Where the key ended in the body last written. */
  int valueFieldStart() {
    return valueFieldStart;
  }

  static void putHeader(byte[] name, String text, Bytes out) {
    byte[] value = text.getBytes(StandardCharsets.UTF_8);
    out.putField(name, 0, name.length);
    out.putField(value, 0, value.length);
  }

  private boolean is(int edit, Kind kind) {
    return edit < edits.size() && holes.kind(firstHole + edit) == kind;
  }

  private int endOfDocument(int edit, boolean inKey) {
    return holes.endOfDocument(firstHole + edit, firstHole + edits.size(), inKey) - firstHole;
  }

  private boolean is(int edit, Kind kind, int header) {
    return is(edit, kind) && holes.position(firstHole + edit) == header;
  }

  private boolean valueIsGone() {
    for (int edit = 0; edit < edits.size(); edit++) {
      if (is(edit, Kind.VALUE) && (erased.get(edit) || lost.get(edit))) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many edits it used. */
  private int writeField(int edit, boolean isHole, int start, int length, Bytes out) {
    if (isHole && edits.get(edit, FILL_LENGTH) != KEEP) {
      out.putField(fills.array(), edits.get(edit, FILL_START), edits.get(edit, FILL_LENGTH));
    } else {
      out.putField(events.bytes(), start, length);
    }
    return isHole ? 1 : 0;
  }

  /** Writes the key or the value, with a range of edits. */
  private void writeDocument(int first, int end, int from, int oldLength, Bytes out) {
    if (oldLength < 0) {
      // Kafka does not show the key to a value's deserializer.
      out.putVarint(oldLength);
      return;
    }
    if (holes.kind(firstHole + first).isBinary()) {
      fillLengths(first, end);
    }
    int length = oldLength;
    for (int edit = first; edit < end; edit++) {
      int fillLength = edits.get(edit, FILL_LENGTH);
      length += fillLength == KEEP ? 0 : fillLength - holes.length(firstHole + edit);
    }
    out.putVarint(length);
    int copied = from;
    for (int nth = first; nth < end; nth++) {
      int edit = inOrder(nth);
      if (edits.get(edit, FILL_LENGTH) != KEEP) {
        int start = startOf(edit);
        put(events.bytes(), copied, start - copied, out);
        put(fills.array(), edits.get(edit, FILL_START), edits.get(edit, FILL_LENGTH), out);
        copied = start + holes.length(firstHole + edit);
      }
    }
    put(events.bytes(), copied, from + oldLength - copied, out);
  }

  private void fillLengths(int first, int end) {
    for (int edit = end - 1; edit >= first; edit--) {
      int hole = firstHole + edit;
      int size = holes.length(hole);
      if (holes.isLength(hole)) {
        int fill = fills.size();
        byte[] room = fills.reserve(EnclosingLengths.MOST_BYTES);
        fills.setSize(
            lengths.rewrite(
                events.bytes(), holes.start(hole), size, holes.position(hole), room, fill));
        edits.set(edit, FILL_START, fill);
        edits.set(edit, FILL_LENGTH, fills.size() - fill);
      } else if (fillLength(edit) != KEEP) {
        lengths.grow(holes.position(hole), fillLength(edit) - size);
      }
    }
  }

  private void writeProducerHeaders(int first, Bytes out) {
    int edit = first;
    for (int header = 0; header < headers; header++) {
      int start = events.headerNameStart(event, header);
      int length = events.headerNameLength(event, header);
      byte[] name = events.bytes();
      if (is(edit, Kind.HEADER_NAME, header)) {
        if (edits.get(edit, FILL_LENGTH) != KEEP) {
          name = fills.array();
          start = edits.get(edit, FILL_START);
          length = edits.get(edit, FILL_LENGTH);
        }
        edit++;
      }
      if (OwnHeaders.isReserved(name, start, length)) {
        out.putVarint((long) OwnHeaders.COPIED.length + length);
        out.put(OwnHeaders.COPIED);
        out.put(name, start, length);
      } else {
        out.putField(name, start, length);
      }
      start = events.headerValueStart(event, header);
      length = events.headerValueLength(event, header);
      edit += writeField(edit, is(edit, Kind.HEADER_VALUE, header), start, length, out);
    }
  }

  /** The value of {@code shredlog-erased}, for an event that had none. */
  String erasedPaths() {
    return paths(-1, erased);
  }

  /** A path never shows a sealed name, erased or not: that person may be erased later. */
  private String paths(int earlier, BitSet marked) {
    if (marked.isEmpty()) {
      // An earlier release may have spelt it otherwise, and the audit compares bytes.
      int start = events.headerValueStart(event, earlier);
      int length = Math.max(0, events.headerValueLength(event, earlier));
      return new String(events.bytes(), start, length, StandardCharsets.UTF_8);
    }
    if (!remembersPaths || earlier >= 0) {
      return pathsAnew(earlier, marked);
    }
    known = known != null ? known : new KnownPaths();
    String paths = known.of(events, event, holes, marked, spare.tape, () -> pathsAnew(-1, marked));
    spare.release();
    return paths;
  }

  private String pathsAnew(int earlier, BitSet marked) {
    var paths = new ErasedPaths(events, event, earlier, spare.tape);
    addPaths(firstHole + edits.size(), hole -> marked.get(hole - firstHole), paths);
    return paths.toJson();
  }

  /** The paths of all the event's holes, which end there, and of what it has lost already. */
  ErasedPaths pathsOfAll(int endHole) {
    var paths =
        new ErasedPaths(
            events, event, OwnHeaders.find(events, event, headers, OwnHeaders.ERASED), spare.tape);
    paths.read(events, event, OwnHeaders.find(events, event, headers, OwnHeaders.LOST), spare.tape);
    addPaths(endHole, hole -> !holes.isLength(hole), paths);
    return paths;
  }

  private void addPaths(int endHole, IntPredicate wanted, ErasedPaths paths) {
    HolePaths.name(holes, firstHole, endHole, wanted, events, event, spare, paths::add);
    spare.release();
  }
}
