package io.shredlog.benchmark.traffic;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Spares the twenty consumers of a live event from each making it again, and the others from
 * working out its type. It holds only what the generator made for the producers, never what a
 * server sent, and nothing for the collector to copy. Thread-safe.
 */
public final class RecentEvents {
  private static final int USUAL_BYTES = 640;
  private static final int SECONDS_KEPT = 3;
  private static final int HEAP_SHARE = 32;

  /**
   * One partition's latest events, side by side as its consumers will want them. A reader copies
   * first, and then asks whether the writer had come round to what it copied.
   */
  private static final class Ring {
    final long firstOffset;
    final byte[] bytes;

    // By offset. A start counts all the bytes that were ever written or passed over.
    final long[] starts;
    final int[] sizes;
    final byte[] types;

    volatile long endOffset;
    volatile long claimedBytes;

    Ring(long firstOffset, int events) {
      this.firstOffset = firstOffset;
      endOffset = firstOffset;
      bytes = new byte[events * USUAL_BYTES];
      types = new byte[2 * Integer.highestOneBit(events)];
      starts = new long[types.length];
      sizes = new int[types.length];
    }

    int slotOf(long offset) {
      return (int) offset & (types.length - 1);
    }

    synchronized void add(long offset, Event event) {
      if (offset != endOffset) {
        return;
      }
      int packed = event.pack();
      int size = packed > bytes.length ? 0 : packed;
      long left = bytes.length - claimedBytes % bytes.length;
      long start = size > left ? claimedBytes + left : claimedBytes;
      claimedBytes = start + size;
      VarHandle.storeStoreFence();
      event.copyPacked(bytes, (int) (start % bytes.length), size);
      starts[slotOf(offset)] = start;
      sizes[slotOf(offset)] = size;
      types[slotOf(offset)] = (byte) Integer.numberOfTrailingZeros(event.type().bit());
      endOffset = offset + 1;
    }

    boolean read(long offset, long number, Event into) {
      if (offset < firstOffset || offset >= endOffset) {
        return false;
      }
      long start = starts[slotOf(offset)];
      int size = sizes[slotOf(offset)];
      if (size == 0 || !stillLists(offset)) {
        return false;
      }
      into.takePacked(bytes, (int) (start % bytes.length), size);
      VarHandle.loadLoadFence();
      if (claimedBytes - start > bytes.length) {
        return false;
      }
      into.unpack(number, size);
      return true;
    }

    /** Passes the events that it knows to be of other types. */
    long skip(long from, long limit, int wanted) {
      long known = from < firstOffset ? from : Math.min(limit, endOffset);
      long offset = from;
      while (offset < known && (wanted >> types[slotOf(offset)] & 1) == 0) {
        offset++;
      }
      return stillLists(from) ? offset : from;
    }

    private boolean stillLists(long offset) {
      VarHandle.loadLoadFence();
      return endOffset - offset < types.length;
    }
  }

  private final Traffic traffic;
  private final Layout layout;
  private final long[] eventsKept;
  private final AtomicReferenceArray<Ring> rings;

  public RecentEvents(Traffic traffic, int eventsPerSecond) {
    long affordable =
        Math.min(Runtime.getRuntime().maxMemory() / HEAP_SHARE, 1 << 30) / USUAL_BYTES;
    this.traffic = traffic;
    layout = traffic.layout();
    eventsKept = layout.endsBefore(Math.min((long) SECONDS_KEPT * eventsPerSecond, affordable));
    rings = new AtomicReferenceArray<>(layout.partitions());
  }

  /** Keeps a live event that was just generated, if it is its partition's next. */
  public void keep(Event event) {
    if (event.number() < traffic.historyEvents()) {
      return;
    }
    int partition = layout.partition(event.number());
    long offset = layout.offset(event.number());
    if (rings.get(partition) == null) {
      rings.compareAndSet(
          partition, null, new Ring(offset, (int) Math.max(1, eventsKept[partition])));
    }
    rings.get(partition).add(offset, event);
  }

  /** Has the same result as {@link Traffic#generate}. */
  public Event generate(int partition, long offset, Event event) {
    long number = layout.number(partition, offset);
    Ring ring = rings.get(partition);
    return ring != null && ring.read(offset, number, event)
        ? event
        : traffic.generate(number, event);
  }

  /** The first offset whose type is in a set of {@link EntityType#bit}s, or else the limit. */
  public long firstAmong(int types, int partition, long from, long limit) {
    Ring ring = rings.get(partition);
    long offset = ring == null ? from : ring.skip(from, limit, types);
    while (offset < limit && !traffic.isAmong(layout.number(partition, offset), types)) {
      offset++;
    }
    return offset;
  }
}
