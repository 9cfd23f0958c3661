package io.shredlog.partitions.fetch;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far one consumer has come on one partition, as its leader sees it. Thread-safe. */
public final class ConsumerProgress {
  /** The events of one type that were sent, and an offset that they all lie before. */
  private static final class Sent {
    final String type;
    long events;
    long before;

    Sent(String type) {
      this.type = type;
    }
  }

  private final String consumer;

  private final Map<String, Sent> delivered = new HashMap<>();
  private final Map<ReadSource, Long> earlierSentNanos = new LinkedHashMap<>(2);

  // What the last answer touched, so that the next need not search those maps.
  private @Nullable Sent lastType;
  private @Nullable ReadSource lastSource;
  private long lastSentNanos;

  private final UnwantedStretches unwanted = new UnwantedStretches();
  private long position = -1;
  private long lastOffset = -1;

  // Where it last went back to, when, and how many times in a row.
  private long rewoundTo = -1;
  private long rewoundNanos;
  private int rewinds;

  /** The committed offset that it keeps starting again from, or -1. */
  private long stuckAt = -1;

  /** Every offset from here to the position was searched by this node, with no seek past any. */
  private long unbrokenFrom = Long.MAX_VALUE;

  private long searchedTo = -1;
  private long fetchedNanos = Long.MIN_VALUE;

  /** Whether its last fetch waited in vain for as many bytes as it asked for. Only for the loop. */
  boolean sparse;

  /** Whether its last fetch caught up with a small answer. Only for the loop. */
  boolean modest;

  /** What it last asked of the tail, and when. Only for the loop. */
  WantedCopies.@Nullable Wish wish;

  long wishedNanos;

  /** Its place in the order in which its audience was asked for them, under that one's lock. */
  long asked;

  ConsumerProgress(String consumer) {
    this.consumer = consumer;
  }

  /**
   * Notes a fetch, and gives the offset to search from. A client that skips only at the end asks
   * for the same offset until an event comes, and the search must not start over each time.
   */
  synchronized long resume(long offset, List<String> types, int policies, long nanos) {
    fetchedNanos = nanos;
    if (offset < lastOffset) {
      rewinds = offset == rewoundTo ? rewinds + 1 : 1;
      rewoundTo = offset;
      rewoundNanos = nanos;
    }
    lastOffset = offset;
    position = unwanted.skipFrom(offset, types, policies);
    if (position > searchedTo) {
      unbrokenFrom = position;
      searchedTo = position;
    }
    return position;
  }

  synchronized void sent(long askedOffset, List<PageSlice> cuts, UnwantedStretches.Stretch after) {
    unwanted.passed(askedOffset, after);
    searchedTo = Math.max(searchedTo, after.to());
    for (PageSlice cut : cuts) {
      for (PageSlice.Count count : cut.counts()) {
        Sent sent = lastType;
        if (sent == null || !sent.type.equals(count.type())) {
          sent = delivered.computeIfAbsent(count.type(), Sent::new);
          lastType = sent;
        }
        sent.events += count.events();
        sent.before = Math.max(sent.before, cut.afterLastEvent());
      }
    }
  }

  synchronized long reach() {
    return searchedTo;
  }

  synchronized boolean fetchedSince(long nanos) {
    return fetchedNanos >= nanos;
  }

  synchronized void sentFrom(ReadSource source, long nanos) {
    if (!source.equals(lastSource)) {
      if (lastSource != null) {
        earlierSentNanos.put(lastSource, lastSentNanos);
      }
      lastSource = source;
    }
    lastSentNanos = nanos;
  }

  /** When the consumer was last sent events from each source. */
  public synchronized Map<ReadSource, Long> lastSentNanos() {
    var all = new LinkedHashMap<>(earlierSentNanos);
    if (lastSource != null) {
      all.put(lastSource, lastSentNanos);
    }
    return all;
  }

  /** Whether the consumer has read past an event, and was sent none of its type from there on. */
  public synchronized boolean passedUnsent(String type, long offset) {
    Sent sent = delivered.get(type);
    return offset >= unbrokenFrom
        && offset < Math.min(position, searchedTo)
        && (sent == null || sent.before <= offset);
  }

  public String consumer() {
    return consumer;
  }

  /** Takes the position that another node, the leader, has seen. */
  public synchronized void standAt(long offset) {
    position = offset < 0 ? position : offset;
    stuckAt = -1;
    rewinds = 0;
  }

  /** Takes a position from before this node started, unless it has a later word. */
  public synchronized void standAtUnlessKnown(long offset) {
    position = position < 0 ? offset : position;
  }

  /** The consumer has all that it wants before this offset; -1 if it has not fetched. */
  public synchronized long position() {
    return position;
  }

  /**
   * The offset that it keeps going back to, unless it has since gone on fetching that long; or -1.
   */
  public synchronized long restartsAt(long patienceNanos) {
    return rewinds >= 2 && fetchedNanos - rewoundNanos < patienceNanos ? rewoundTo : -1;
  }

  /** Notes that it gets no further than an offset, whatever it fetches, or with -1 that it does. */
  public synchronized void stickAt(long offset) {
    stuckAt = offset;
  }

  /** Its position, or the offset that it is stuck at. */
  public synchronized long standing() {
    return stuckAt >= 0 ? Math.min(stuckAt, position) : position;
  }

  /** Events sent, by entity type. One that was fetched twice counts twice. */
  public synchronized Map<String, Long> delivered() {
    Map<String, Long> counts = new TreeMap<>();
    delivered.forEach((type, sent) -> counts.put(type, sent.events));
    return counts;
  }
}
