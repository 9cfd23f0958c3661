package io.shredlog.records;

import java.nio.ByteBuffer;

/**
 * Encodes events as version 2 batches, one after another in a reused array. Each event keeps its
 * offset and timestamp. It never writes an empty batch, on which some clients stall. Not
 * thread-safe.
 */
public final class BatchWriter {
  private static final int MOST_HEAD_BYTES = 21;

  private final Compression compression;
  private final Bytes finished;

  /** Where the open batch's events go. With no compression they are written in their place. */
  private final Bytes records;

  private final Bytes tails = new Bytes(0);
  private int batchStart;
  private int recordsStart;
  private int count;
  private long baseOffset;
  private long lastOffset;
  private long baseTimestamp;
  private long maxTimestamp;
  private long producerId = -1;
  private short producerEpoch = -1;
  private int baseSequence = -1;

  public BatchWriter(Compression compression) {
    this.compression = compression;
    this.finished = new Bytes();
    this.records = compression == Compression.NONE ? finished : new Bytes();
  }

  /** The events as one batch that covers at least that offset, copied once; none if no events. */
  public static byte[] uncompressed(EventBatch events, long throughOffset) {
    int size = events.count() == 0 ? 0 : BatchHeader.SIZE;
    long baseTimestamp = baseTimestamp(events, 0);
    for (int event = 0; event < events.count(); event++) {
      int length =
          recordLength(
              events.timestamp(event) - baseTimestamp,
              events.offset(event) - events.offset(0),
              events.bodyLength(event));
      size += Bytes.varintSize(length) + length;
    }
    byte[] out = new byte[size];
    if (size == 0) {
      return out;
    }
    long baseOffset = events.offset(0);
    long lastOffset = events.offset(events.count() - 1);
    if (lastOffset - baseOffset > Integer.MAX_VALUE) {
      return new BatchWriter(Compression.NONE).addAll(events).coverThrough(throughOffset).toArray();
    }
    long maxTimestamp = Long.MIN_VALUE;
    int at = BatchHeader.SIZE;
    for (int event = 0; event < events.count(); event++) {
      maxTimestamp = Math.max(maxTimestamp, events.timestamp(event));
      int body = events.bodyLength(event);
      at =
          writeHead(
              out,
              at,
              events.timestamp(event) - baseTimestamp,
              events.offset(event) - baseOffset,
              body);
      System.arraycopy(events.bytes(), events.bodyStart(event), out, at, body);
      at += body;
    }
    lastOffset = Math.max(lastOffset, Math.min(throughOffset, baseOffset + Integer.MAX_VALUE));
    var span =
        new BatchHeader.Span(events.count(), baseOffset, lastOffset, baseTimestamp, maxTimestamp);
    BatchHeader.write(ByteBuffer.wrap(out), Compression.NONE.codec, span, -1, (short) -1, -1);
    return out;
  }

  /** Writes all of a record that comes before its body, and returns the end. */
  private static int writeHead(byte[] out, int start, long timeDelta, long offsetDelta, int body) {
    int at = Bytes.writeVarint(out, start, recordLength(timeDelta, offsetDelta, body));
    out[at] = 0;
    return Bytes.writeVarint(out, Bytes.writeVarint(out, at + 1, timeDelta), offsetDelta);
  }

  /** A client may take a base of -1 to mean that no event of the batch has a timestamp. */
  private static long baseTimestamp(EventBatch events, int first) {
    for (int event = first; event < events.count(); event++) {
      if (events.timestamp(event) >= 0) {
        return events.timestamp(event);
      }
    }
    return -1;
  }

  private static int recordLength(long timeDelta, long offsetDelta, int body) {
    return 1 + Bytes.varintSize(timeDelta) + Bytes.varintSize(offsetDelta) + body;
  }

  /** Forgets everything written and keeps the memory. */
  public BatchWriter clear() {
    finished.clear();
    resetBatch();
    return this;
  }

  /** Adds an event to the open batch, opening one if needed. Offsets must rise within a batch. */
  public void add(EventBatch from, int event) {
    long offset = from.offset(event);
    long timestamp = from.timestamp(event);
    if (count > 0 && offset <= lastOffset) {
      throw new IllegalArgumentException("Offset " + offset + " does not follow " + lastOffset);
    }
    if (count > 0 && offset - baseOffset > Integer.MAX_VALUE) {
      endBatch();
    }
    if (count++ == 0) {
      batchStart = finished.size();
      finished.reserve(BatchHeader.SIZE);
      finished.setSize(batchStart + BatchHeader.SIZE);
      recordsStart = records.size();
      baseOffset = offset;
      baseTimestamp = baseTimestamp(from, event);
      maxTimestamp = timestamp;
    }
    lastOffset = offset;
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    long timeDelta = timestamp - baseTimestamp;
    long offsetDelta = offset - baseOffset;
    int body = from.bodyLength(event);
    int tail = 0;
    if (compression == Compression.SPLIT) {
      tail = from.opaqueTail(event);
      records.putVarint(tail);
      tails.put(from.bytes(), from.bodyStart(event) + body - tail, tail);
    }
    byte[] room = records.reserve(MOST_HEAD_BYTES);
    records.setSize(writeHead(room, records.size(), timeDelta, offsetDelta, body));
    records.put(from.bytes(), from.bodyStart(event), body - tail);
  }

  /** Adds every event to the open batch. */
  public BatchWriter addAll(EventBatch from) {
    for (int event = 0; event < from.count(); event++) {
      add(from, event);
    }
    return this;
  }

  /** Names the open batch's idempotent producer. By default it has none. */
  public BatchWriter producer(long id, short epoch, int baseSequence) {
    this.producerId = id;
    this.producerEpoch = epoch;
    this.baseSequence = baseSequence;
    return this;
  }

  /** Makes the open batch cover offsets past its last event, so that its reader skips them. */
  public BatchWriter coverThrough(long offset) {
    if (count > 0) {
      lastOffset = Math.max(lastOffset, Math.min(offset, baseOffset + Integer.MAX_VALUE));
    }
    return this;
  }

  /** The size of the open batch's events, before compression. */
  public int openBytes() {
    return count == 0 ? 0 : records.size() - recordsStart + tails.size();
  }

  /**
   * Compresses the open batch's events so far into a frame of their own, so that a huge batch is
   * never held uncompressed. Only for zstd, which reads frames in a row as one.
   */
  public BatchWriter endFrame() {
    if (compression.codec != Compression.ZSTD.codec) {
      throw new IllegalStateException(compression + " has one frame to a batch");
    }
    if (records.size() > 0) {
      compression.compress(records, finished);
      records.clear();
    }
    return this;
  }

  /** Finishes the open batch, if it has events. */
  public BatchWriter endBatch() {
    if (count > 0) {
      if (compression == Compression.SPLIT) {
        SplitRecords.write(records, tails, finished);
      } else if (compression != Compression.NONE) {
        endFrame();
      }
      writeHeader(
          ByteBuffer.wrap(finished.array(), batchStart, finished.size() - batchStart).slice());
    }
    resetBatch();
    return this;
  }

  private void writeHeader(ByteBuffer batch) {
    var span = new BatchHeader.Span(count, baseOffset, lastOffset, baseTimestamp, maxTimestamp);
    BatchHeader.write(batch, compression.codec, span, producerId, producerEpoch, baseSequence);
  }

  private void resetBatch() {
    if (compression != Compression.NONE) {
      records.release();
      tails.release();
    }
    count = 0;
    producer(-1, (short) -1, -1);
  }

  /** Finishes the open batch, and returns a view of all batches, good until the next change. */
  public ByteBuffer buffer() {
    return endBatch().finished.buffer();
  }

  /** Finishes the open batch, and returns a copy of all batches. */
  public byte[] toArray() {
    return endBatch().finished.toArray();
  }
}
