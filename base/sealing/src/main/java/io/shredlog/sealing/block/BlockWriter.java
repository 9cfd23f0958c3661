package io.shredlog.sealing.block;

import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.schema.Payload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes sealed events as templated blocks, as {@code docs/formats/block.md} lays them out. It
 * sees only the sealed form, so a block holds nothing that the events did not, and {@link
 * BlockReader} gives them back byte for byte. Reusable, and used by one thread at a time.
 */
public final class BlockWriter {
  static final int VERSION = 1;

  // An event's mark in the spine is its type's number above these two bits.
  static final int NEW_NONCE = 1;
  static final int AFTER_GAP = 2;
  static final int MARK_BITS = 2;

  /** A reader holds a whole block, so a larger event belongs in a batch that can be streamed. */
  private static final int MOST_EVENT_BYTES = 3 << 19;

  /** What an event, and each of its headers, takes in a reader's index. */
  private static final int INDEX_BYTES = 24;

  private static final int MOST_BYTES_KEPT = 6 << 20;

  /** Each frame's tables take 4 µs to make, which fewer bytes than these don't repay. */
  private static final int LEAST_FRAME_BYTES = 2 << 10;

  private static final int MOST_POLICIES_KEPT = 256;

  /** What outlasts a block, for the streams of one policy. */
  private record Habits(List<byte[]> prefixes, TextCompressor text) {
    static Habits of(Policy policy) {
      return new Habits(
          policy.compiled().declared().stream()
              .flatMap(entity -> entity.idPrefixes().stream())
              .map(ByteBuffer::wrap)
              .distinct()
              .limit(KeyIdMatcher.MOST_PREFIXES)
              .map(ByteBuffer::array)
              .toList(),
          new TextCompressor());
    }
  }

  private final Directory directory = new Directory();
  private final ValueCutter cutter = new ValueCutter(directory);
  private final BinaryCutter binaryCutter = new BinaryCutter(directory, cutter);
  private final StencilCutter stencils = new StencilCutter(cutter);
  private final Nonce nonce = new Nonce();
  private final Bytes frame = new Bytes();
  private final Bytes frames = new Bytes();
  private final Bytes block = new Bytes();

  // The spine, then a section for each type in the open block, then spare ones.
  private final List<Section> sections = new ArrayList<>(List.of(new Section()));
  private int sectionCount;

  private final Map<String, Habits> habitsByPolicy = new HashMap<>();
  private Habits habits = new Habits(List.of(), new TextCompressor());
  private @Nullable StreamRules rules;
  private @Nullable KeyIdMatcher owners;
  private Payload value = new Payload(null, false);
  private int count;
  private int openBytes;
  private int largestBody;
  private long baseOffset;
  private long lastOffset;
  private long lastTimestamp;
  private long maxTimestamp;

  /** Forgets any open block. The events to come were sealed under these rules. */
  public BlockWriter begin(StreamRules rules) {
    if (!rules.equals(this.rules)) {
      this.rules = rules;
      if (habitsByPolicy.size() == MOST_POLICIES_KEPT) {
        habitsByPolicy.clear();
      }
      habits =
          habitsByPolicy.computeIfAbsent(rules.policy().text(), _ -> Habits.of(rules.policy()));
      value = rules.payload(false);
      owners = new KeyIdMatcher(rules.hasher(), habits.prefixes, directory, cutter);
      stencils.use(habits.prefixes);
    }
    if (count > 0 || sectionCount != 1) {
      reset();
    }
    return this;
  }

  /** Whether an event is small enough for a block. */
  public static boolean takes(EventBatch sealed, int event) {
    return weight(sealed, event) <= MOST_EVENT_BYTES;
  }

  private static long weight(EventBatch sealed, int event) {
    return sealed.bodyLength(event) + INDEX_BYTES * (1L + sealed.headerCount(event));
  }

  /** Whether the open block, if any, can reach to this offset. */
  public boolean reaches(long offset) {
    return count == 0 || offset - baseOffset <= Integer.MAX_VALUE;
  }

  /** About the memory that a reader needs for the open block's events. */
  public int openBytes() {
    return openBytes;
  }

  /** Adds an event that it {@link #takes} and {@link #reaches}. Offsets must rise. */
  public void add(EventBatch sealed, int event) {
    if (owners == null) {
      throw new IllegalStateException("The writer was not begun");
    }
    byte[] bytes = sealed.bytes(LongAccess.SLACK);
    directory.read(sealed, event);
    Section section = open(typeNumber(bytes), sealed, event);
    cutter.scalars.clear();
    cutter.note(section.key, sealed.keyStart(event), sealed.keyLength(event));
    cutValue(sealed, event, bytes, section);
    if (directory.envelopes > 0) {
      owners.write(bytes, section);
    }
    close(sealed, event, section);
  }

  /** The same, and quicker if the cuts have the event. They must be those of this very batch. */
  public void add(EventBatch sealed, int event, Cuts cuts) {
    Stencil stencil = cuts.stencil(event);
    StencilCutter.Route route = stencil == null ? null : routeOf(stencil, sealed, event, cuts);
    if (stencil == null || route == null) {
      add(sealed, event);
      return;
    }
    byte[] bytes = sealed.bytes();
    directory.take(sealed, event, stencil, cuts);
    Section section = open(route.type(), sealed, event);
    section.reserve(sealed.valueLength(event));
    int lengths = cuts.lengths(event);
    StencilCutter.deal(
        route,
        bytes,
        sealed.valueStart(event),
        cuts.numbers,
        lengths + directory.envelopes,
        section);
    StencilCutter.dealOwners(route, bytes, directory.nonceStart, cuts.numbers, lengths, section);
    close(sealed, event, section);
  }

  private StencilCutter.@Nullable Route routeOf(
      Stencil stencil, EventBatch sealed, int event, Cuts cuts) {
    byte[] bytes = sealed.bytes(LongAccess.SLACK);
    int start = sealed.valueStart(event);
    int first = cuts.lengths(event) + stencil.owners().length;
    StencilCutter.Route known = stencils.find(stencil, bytes, start, cuts.numbers, first);
    if (known != null) {
      return known;
    }
    directory.read(sealed, event);
    cutter.scalars.clear();
    int type = typeNumber(bytes);
    int[] lengths = Arrays.copyOfRange(cuts.numbers, first, first + stencil.gaps().length);
    return stencils.learn(
        stencil,
        type,
        sections.get(1 + type),
        bytes,
        start,
        start + sealed.valueLength(event),
        lengths);
  }

  /** Adds all of an event that comes before its value. */
  private Section open(int type, EventBatch sealed, int event) {
    addToSpine(type, sealed.offset(event), sealed.timestamp(event), sealed.bytes());
    Section section = sections.get(1 + type);
    int keyLength = sealed.keyLength(event);
    section.sizes.putVarint(keyLength);
    section.keys.put(sealed.bytes(), sealed.keyStart(event), Math.max(0, keyLength));
    return section;
  }

  /** Adds its headers and ciphertexts. */
  private void close(EventBatch sealed, int event, Section section) {
    byte[] bytes = sealed.bytes();
    addHeaders(sealed, event, section.headers);
    if (directory.notesStart < directory.ciphertextStart) {
      section.notes.write(bytes, directory.notesStart, directory.ciphertextStart, section.headers);
    }
    if (directory.envelopes > 0) {
      section.opaque.put(
          bytes, directory.ciphertextStart, directory.end - directory.ciphertextStart);
    }
    largestBody = Math.max(largestBody, sealed.bodyLength(event));
    openBytes += (int) weight(sealed, event);
  }

  private void cutValue(EventBatch sealed, int event, byte[] bytes, Section section) {
    int start = sealed.valueStart(event);
    int length = sealed.valueLength(event);
    value.locate(sealed, event);
    if (value.encoding() != Payload.Encoding.BINARY
        || !binaryCutter.cut(value, bytes, start, start + length, section)) {
      cutter.cut(bytes, start, length, value.start(), section);
    }
  }

  private int typeNumber(byte[] bytes) {
    int start = directory.typeStart;
    for (int section = 1; section < sectionCount; section++) {
      if (sections.get(section).isFor(bytes, start, directory.typeLength)) {
        return section - 1;
      }
    }
    if (sectionCount == sections.size()) {
      sections.add(new Section());
    }
    sections
        .get(sectionCount)
        .reset(Arrays.copyOfRange(bytes, start, start + directory.typeLength));
    return sectionCount++ - 1;
  }

  private void addToSpine(int type, long offset, long timestamp, byte[] bytes) {
    if (count++ == 0) {
      baseOffset = offset;
      lastOffset = offset - 1;
    }
    long gap = offset - lastOffset - 1;
    if (gap < 0) {
      throw new IllegalArgumentException("Offset " + offset + " does not follow " + lastOffset);
    }
    Section spine = sections.getFirst();
    boolean newNonce = directory.envelopes > 0 && !nonce.isAt(bytes, directory.nonceStart);
    spine.order.putVarint(
        type << MARK_BITS | (gap > 0 ? AFTER_GAP : 0) | (newNonce ? NEW_NONCE : 0));
    spine.order.putVarint(directory.envelopes);
    if (gap > 0) {
      spine.sizes.putVarint(gap);
    }
    spine.sizes.putVarint(timestamp - lastTimestamp);
    if (newNonce) {
      nonce.read(bytes, directory.nonceStart);
      spine.opaque.put(bytes, directory.nonceStart, Gcm.NONCE_SIZE);
    }
    nonce.advance(directory.envelopes);
    lastOffset = offset;
    lastTimestamp = timestamp;
    maxTimestamp = Math.max(maxTimestamp, timestamp);
  }

  /** The count of headers and all but the last, the record's version, and the loose holes. */
  private void addHeaders(EventBatch sealed, int event, Bytes to) {
    byte[] bytes = sealed.bytes();
    int start = sealed.valueStart(event) + Math.max(0, sealed.valueLength(event));
    int lastName = sealed.headerNameStart(event, sealed.headerCount(event) - 1);
    to.putField(bytes, start, lastName - 1 - start);
    to.putVarint((long) directory.trailer << Byte.SIZE | directory.version);
    to.putVarint(directory.looseHoles);
    if (directory.looseHoles > 0) {
      to.putField(bytes, directory.leadingStart, directory.leadingEnd - directory.leadingStart);
      to.putField(bytes, directory.trailingStart, directory.notesStart - directory.trailingStart);
    }
  }

  /** Ends the open block, and gives a view of it that is good until the next. Empty if none. */
  public ByteBuffer finish() {
    block.clear();
    if (count > 0) {
      List<Section> used = sections.subList(0, sectionCount);
      for (Section section : used.subList(1, sectionCount)) {
        section.order.putVarint(section.run);
      }
      writeContents(used);
      writeColumns(used);
      BlockBatch.finish(
          block.buffer(), new BatchHeader.Span(count, baseOffset, lastOffset, 0, maxTimestamp));
    }
    reset();
    return block.buffer();
  }

  private void writeContents(List<Section> used) {
    block.reserve(BatchHeader.SIZE);
    block.setSize(BatchHeader.SIZE);
    block.putVarint(VERSION);
    block.putVarint(largestBody);
    block.putVarint(habits.prefixes.size());
    habits.prefixes.forEach(prefix -> block.putField(prefix, 0, prefix.length));
    block.putVarint(used.size());
    used.forEach(section -> block.putField(section.type, 0, section.type.length));
    for (Column column : Column.ALL) {
      for (Section section : used) {
        block.putVarint(section.column(column).size());
      }
    }
  }

  private void writeColumns(List<Section> used) {
    frames.clear();
    frame.clear();
    for (List<Column> alike : Column.FRAMES) {
      alike.forEach(column -> gather(used, column, frame));
      if (frame.size() >= LEAST_FRAME_BYTES || alike.equals(Column.FRAMES.getLast())) {
        BlockBatch.RUNS.compress(frame, frames);
        frame.clear();
      }
    }
    gather(used, Column.TEXT, frame);
    habits.text.compress(frame, frames);
    block.putField(frames.array(), 0, frames.size());
    gather(used, Column.OPAQUE, block);
  }

  private static void gather(List<Section> used, Column column, Bytes to) {
    for (Section section : used) {
      to.put(section.column(column).array(), 0, section.column(column).size());
    }
  }

  private void reset() {
    // Each section keeps the most that it has held, and in time every one may have held a block.
    long capacity = 0;
    for (Section section : sections) {
      capacity += section.capacityBytes();
    }
    if (capacity > MOST_BYTES_KEPT) {
      sections.subList(1, sections.size()).clear();
    }
    sections.getFirst().reset(new byte[0]);
    sectionCount = 1;
    value.release();
    stencils.reset();
    nonce.clear();
    count = 0;
    openBytes = 0;
    largestBody = 0;
    lastTimestamp = 0;
    maxTimestamp = Long.MIN_VALUE;
  }
}
