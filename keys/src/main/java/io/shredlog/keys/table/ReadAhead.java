package io.shredlog.keys.table;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * Brings the rows of a group of ids into the processor's cache before they are looked up. Java has
 * no prefetch instruction, so the places are gathered first, and then read in a loop so short that
 * the waits for memory overlap. For one thread.
 */
public final class ReadAhead {
  /** The most ids in a group: enough to overlap, and few enough to stay cached. */
  public static final int GROUP = 64;

  private final RowTable[] tables = new RowTable[GROUP];
  private final long[] hashes = new long[GROUP];
  private final MemorySegment[] segments = new MemorySegment[2 * GROUP];
  private final long[] offsets = new long[2 * GROUP];
  private int ids;
  private int places;

  @SuppressWarnings("UnusedVariable") // Written only so that the compiler keeps the reads.
  private volatile long sink;

  /** Adds an id to the group. */
  public void add(RowTable table, long hi, long lo) {
    tables[ids] = table;
    hashes[ids++] = IdHash.of(hi, lo);
  }

  /** Reads the group's cells of the index, then the rows that those name, and empties it. */
  public void run() {
    for (int i = 0; i < ids; i++) {
      tables[i].wantCell(hashes[i], this);
    }
    read();
    for (int i = 0; i < ids; i++) {
      tables[i].wantRow(hashes[i], this);
    }
    read();
    ids = 0;
  }

  void want(MemorySegment segment, long offset) {
    segments[places] = segment;
    offsets[places++] = offset;
  }

  private void read() {
    long sum = 0;
    for (int i = 0; i < places; i++) {
      sum += segments[i].get(JAVA_LONG, offsets[i]);
    }
    places = 0;
    if (sum == Long.MIN_VALUE) {
      sink = sum;
    }
  }
}
