package io.shredlog.envos;

import io.shredlog.env.Parcel;
import io.shredlog.env.Pool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Copies the parts of a write into aligned native memory, a few chunks at a time. */
final class Stage implements AutoCloseable {
  /**
   * Never closed, since a backfill's {@link Spool}s begin by taking every idle parcel. Appends
   * would then wait for fresh memory at each write: see {@code journal/what-a-short-run-wastes.md}.
   */
  private static final Pool<Parcel> ROOMS =
      new Pool<>(Integer.MAX_VALUE, () -> Parcel.take(Parcel.MOST_BYTES));

  private final List<ByteBuffer> parts;
  private final int mostChunks;
  private final List<Parcel> rooms = new ArrayList<>();
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private long filledBytes;
  private int nextPart;
  private int copiedOfPart;

  Stage(List<ByteBuffer> parts, int mostChunks) {
    this.parts = parts;
    this.mostChunks = mostChunks;
  }

  /** Replaces the chunks with the next ones. Gives false if no bytes were left. */
  boolean fill() {
    chunks.clear();
    filledBytes = 0;
    while (nextPart < parts.size() && chunks.size() < mostChunks) {
      if (rooms.size() == chunks.size()) {
        rooms.add(ROOMS.take());
      }
      ByteBuffer chunk = rooms.get(chunks.size()).bytes();
      copyInto(chunk);
      if (chunk.flip().hasRemaining()) {
        chunks.add(chunk);
        filledBytes += chunk.remaining();
      }
    }
    return filledBytes > 0;
  }

  private void copyInto(ByteBuffer chunk) {
    while (nextPart < parts.size() && chunk.hasRemaining()) {
      ByteBuffer part = parts.get(nextPart);
      int count = Math.min(part.remaining() - copiedOfPart, chunk.remaining());
      chunk.put(chunk.position(), part, part.position() + copiedOfPart, count);
      chunk.position(chunk.position() + count);
      copiedOfPart += count;
      if (copiedOfPart == part.remaining()) {
        nextPart++;
        copiedOfPart = 0;
      }
    }
  }

  /** None is empty, and all but the last are full. */
  ByteBuffer[] chunks() {
    return chunks.toArray(ByteBuffer[]::new);
  }

  long filledBytes() {
    return filledBytes;
  }

  @Override
  public void close() {
    rooms.forEach(room -> ROOMS.giveBack(room, Parcel.MOST_BYTES));
    rooms.clear();
  }
}
