package io.shredlog.partitions.replica;

import io.shredlog.partitions.PartitionState;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.raft.Entry;
import io.shredlog.records.BatchHeader;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The command that covers the next offsets, with one batch or none. Applying it reads only the
 * header, so a replica may scrub the batch that follows without changing what the command does.
 *
 * <p>An entry of {@linkplain #survivors survivors} covers earlier offsets instead. It is of this
 * type so that it is scrubbed, searched and given room on disk like any other events.
 */
public final class EventsEntry {
  static final byte TYPE = 1;

  private static final int FORM_AT = 1;
  private static final int LOADED_AT = 2;
  private static final int BASE_OFFSET_AT = 3;
  private static final int OFFSETS_AT = 11;
  private static final int MAX_TIMESTAMP_AT = 19;
  private static final int PRODUCER_AT = 27;
  private static final int EPOCH_AT = 35;
  private static final int SEQUENCE_AT = 37;
  private static final int TALLY_AT = 41;
  private static final int HEADER_BYTES = 53;

  /** In place of whether it was loaded. */
  private static final byte SURVIVORS = 2;

  // Survivors have no producer, and keep these in its place.
  private static final int LOG_END_AT = PRODUCER_AT;
  private static final int GENERATION_AT = SEQUENCE_AT;
  private static final int FIRST_SIZE_AT = TALLY_AT;
  private static final int HELD_SIZE_AT = TALLY_AT + Integer.BYTES;

  private final ByteBuffer payload;

  private EventsEntry(byte[] payload) {
    this.payload = ByteBuffer.wrap(payload);
  }

  /**
   * An entry for a batch, whose header must state its highest timestamp, or for no bytes. A
   * producer's gets its offsets later.
   */
  public static EventsEntry of(ByteBuffer batch, Form form, Origin origin, Tally tally) {
    var out = ByteBuffer.allocate(HEADER_BYTES + batch.remaining()).put(TYPE).put(code(form));
    Sequence sequence = origin instanceof Sequence produced ? produced : Sequence.NONE;
    if (origin instanceof Origin.Stretch(long from, long end, _)) {
      out.put((byte) 1).putLong(from).putLong(end - from);
    } else {
      out.put((byte) 0).putLong(-1).putLong(sequence.count());
    }
    out.putLong(batch.hasRemaining() ? BatchHeader.maxTimestamp(batch) : -1);
    out.putLong(sequence.producerId()).putShort(sequence.epoch()).putInt(sequence.first());
    out.putInt((int) tally.lateWrites()).putInt((int) tally.drifted());
    out.putInt((int) tally.quarantined());
    return new EventsEntry(out.put(batch.duplicate()).array());
  }

  /** Offsets that hold no events. */
  static EventsEntry gap(Origin.Stretch stretch) {
    return of(ByteBuffer.allocate(0), Form.PRODUCED, stretch, Tally.ZERO);
  }

  /**
   * All that compaction leaves from one offset up to another: a batch, or no bytes.
   *
   * @param state the partition's, just before this entry
   */
  static EventsEntry survivors(
      long from, long to, ByteBuffer batch, int heldBytes, PartitionState state) {
    Form form = state.oldestGeneration() == 0 ? Form.PRODUCED : Form.SEALED;
    EventsEntry entry = of(batch, form, new Origin.Stretch(from, to, false), Tally.ZERO);
    entry.payload.put(LOADED_AT, SURVIVORS).putLong(LOG_END_AT, state.appendedEnd());
    entry
        .payload
        .putInt(GENERATION_AT, state.oldestGeneration())
        .putInt(FIRST_SIZE_AT, batch.remaining())
        .putInt(HELD_SIZE_AT, heldBytes);
    return entry;
  }

  /** Whether an entry has events that are where they were appended. */
  static boolean isAppended(Entry entry) {
    return is(entry) && !in(entry).isSurvivors();
  }

  static boolean is(Entry entry) {
    return entry.kind() == Entry.Kind.COMMAND && entry.payload()[0] == TYPE;
  }

  static EventsEntry in(Entry entry) {
    return new EventsEntry(entry.payload());
  }

  private static byte code(Form form) {
    return switch (form) {
      case PRODUCED -> 'P';
      case MASKED -> 'M';
      case SEALED -> 'S';
    };
  }

  /** Gives the events their offsets. The entry must not have been proposed. */
  void placeAt(long baseOffset) {
    payload.putLong(BASE_OFFSET_AT, baseOffset);
    BatchHeader.setBaseOffset(batch().bytes(), baseOffset);
  }

  byte[] command() {
    return payload.array();
  }

  boolean loaded() {
    return payload.get(LOADED_AT) != 0;
  }

  boolean isSurvivors() {
    return payload.get(LOADED_AT) == SURVIVORS;
  }

  /** Where the log ends after it. */
  long logEnd() {
    return isSurvivors() ? payload.getLong(LOG_END_AT) : endOffset();
  }

  /** The generation that its events are stored in. */
  int generationIn(PartitionState state) {
    return isSurvivors() ? payload.getInt(GENERATION_AT) : state.generationAt(baseOffset());
  }

  /** The survivors as they were proposed, whatever a scrub has done since, if there were any. */
  @Nullable KeptEvents keptAt(long index) {
    int bytes = payload.getInt(FIRST_SIZE_AT);
    return bytes == 0
        ? null
        : new KeptEvents(
            baseOffset(), endOffset(), index, bytes, maxTimestamp(), payload.getInt(HELD_SIZE_AT));
  }

  int count() {
    return hasBatch() ? BatchHeader.count(batch().bytes()) : 0;
  }

  boolean sealed() {
    return payload.get(FORM_AT) == code(Form.SEALED);
  }

  boolean hasBatch() {
    return payload.limit() > HEADER_BYTES;
  }

  /** The same command with another batch for the same offsets. */
  byte[] with(StoredBatch other) {
    var out = ByteBuffer.allocate(HEADER_BYTES + other.bytes().remaining());
    out.put(payload.array(), 0, HEADER_BYTES).put(other.bytes().duplicate());
    return out.put(FORM_AT, code(other.form())).array();
  }

  /** A batch of which only the header will be read, unless it is plaintext. */
  StoredBatch batch() {
    return batch(null);
  }

  /** Sealed events may be a templated block, which can't be decoded without the hasher. */
  StoredBatch batch(@Nullable Supplier<PersonHasher> hasher) {
    Form form =
        switch (payload.get(FORM_AT)) {
          case 'P' -> Form.PRODUCED;
          case 'M' -> Form.MASKED;
          case 'S' -> Form.SEALED;
          default -> throw new IllegalStateException("an entry has an unknown form");
        };
    return new StoredBatch(
        payload.slice(HEADER_BYTES, payload.limit() - HEADER_BYTES), form, hasher);
  }

  public int sizeBytes() {
    return payload.capacity();
  }

  public long baseOffset() {
    return payload.getLong(BASE_OFFSET_AT);
  }

  long endOffset() {
    return baseOffset() + payload.getLong(OFFSETS_AT);
  }

  public long maxTimestamp() {
    return payload.getLong(MAX_TIMESTAMP_AT);
  }

  public Sequence sequence() {
    return new Sequence(
        payload.getLong(PRODUCER_AT),
        payload.getShort(EPOCH_AT),
        payload.getInt(SEQUENCE_AT),
        (int) payload.getLong(OFFSETS_AT));
  }

  Tally tally() {
    return new Tally(
        payload.getInt(TALLY_AT), payload.getInt(TALLY_AT + 4), payload.getInt(TALLY_AT + 8));
  }
}
