package io.shredlog.cluster.marks;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that deleted streams of one name have used. A fetch names only a topic and an offset,
 * so a new stream of that name goes on past them, and a consumer that still stands at one misses
 * nothing.
 *
 * @param end no partition of those streams got further
 * @param order means nothing, but release 0.3.0 keeps only the thousand highest
 * @param origin the id of a topic, if all those offsets were its events', and no producer's here
 */
public record UsedOffsets(String name, long end, long order, @Nullable String origin) {
  /** Above any that release 0.3.0 has counted up to. */
  private static final long ORDER = Integer.MAX_VALUE;

  private static final Table<UsedOffsets> TABLE = new Table<>("used-offsets", UsedOffsets.class);

  /** Its one row holds for streams of any name. */
  private static final Table<Long> FLOOR = new Table<>("offset-floor", Long.class);

  private static final String ALL = "all";

  /** By stream id, how many of its partitions have their source's offsets. */
  private static final Table<Integer> IMPORTED = new Table<>("imported-partitions", Integer.class);

  /** Its one row says that no deleted stream's name is missing. */
  private static final Table<Boolean> WHOLE = new Table<>("deletions-whole", Boolean.class);

  /** Stands for an end that was never recorded. A takeover's streams still begin above it. */
  private static final long UNKNOWN_END = LostOffsets.SKIP / 2;

  /** Whether the audit trail may name deleted streams that have no row, as before 0.3.0. */
  public static boolean awaitsTrail(Rows rows) {
    return rows.get(WHOLE, ALL) == null;
  }

  /** Refuses a new stream until it is known where it must begin. */
  public static void requireKnown(Rows rows, StreamInfo stream) {
    if (!stream.isOwn() && awaitsTrail(rows)) {
      throw Refusal.unavailable(
          "The cluster is still reading its audit trail for the streams that earlier releases deleted. Try again, and see `shredlog alarms` if this lasts.");
    }
  }

  /** Records those names, or none for a cluster that has no past. One that is in use is left. */
  public static void addEarlier(MetadataEdit tx, Set<String> names) {
    if (awaitsTrail(tx)) {
      names.stream()
          .filter(name -> tx.get(TABLE, name) == null && tx.get(StreamInfo.TABLE, name) == null)
          .forEach(name -> add(tx, name, UNKNOWN_END));
      tx.put(WHOLE, ALL, true);
    }
  }

  /** Notes that groups bring positions in a stream's partitions, in the empty ones too. */
  public static void noteImport(MetadataEdit tx, StreamInfo stream) {
    tx.put(IMPORTED, stream.id(), stream.partitions());
  }

  /** Whether a partition goes on from its source's offsets, whatever {@link #firstIn} says. */
  public static boolean isImported(Rows rows, String streamId, int partition) {
    Integer partitions = rows.get(IMPORTED, streamId);
    return partitions != null && partition < partitions;
  }

  /** Where a stream puts each partition's first event, unless it skips lost offsets of its own. */
  public static long firstIn(Rows rows, String name, String streamId) {
    Long floor = rows.get(FLOOR, ALL);
    boolean exempt = name.startsWith(StreamInfo.OWN_PREFIX) || LostOffsets.marked(rows, streamId);
    return Math.max(of(rows, name), floor == null || exempt ? 0 : floor);
  }

  /**
   * Whether a stream had a namesake, even one with no event, that producers may have written to.
   */
  public static boolean hadNamesake(Rows rows, String name, String streamId) {
    return rows.get(TABLE, name) != null || firstIn(rows, name, streamId) > 0;
  }

  /**
   * How many skips take a partition that has kept another log's offsets, and ends there, past those
   * of streams whose names are lost.
   */
  public static long skipsPastLostNames(Rows rows, String streamId, int partition, long end) {
    Long floor = rows.get(FLOOR, ALL);
    boolean kept = isImported(rows, streamId, partition) || LostOffsets.marked(rows, streamId);
    return floor == null || !kept
        ? 0
        : Math.max(1, floor / LostOffsets.SKIP - end / LostOffsets.SKIP);
  }

  /** Records that streams whose names are lost may have used the offsets below one. */
  public static void addForEveryName(MetadataEdit tx, long end) {
    tx.put(FLOOR, ALL, end);
  }

  /** Where a new stream of that name puts each partition's first event. */
  public static long of(Rows rows, String name) {
    UsedOffsets used = rows.get(TABLE, name);
    return used == null ? 0 : used.end;
  }

  public static boolean anyStreamWasDeleted(Rows rows) {
    return !rows.all(TABLE).isEmpty();
  }

  /** Records how far a stream had got, in the transaction that deletes it. */
  public static void add(MetadataEdit tx, String name, long end) {
    add(tx, name, end, null);
  }

  /** The same, for one that may have been only a copy of the topic with that id. */
  public static void add(MetadataEdit tx, String name, long end, @Nullable String origin) {
    String only = origin != null && areFreeFor(tx, name, origin) ? origin : null;
    tx.put(TABLE, name, new UsedOffsets(name, Math.max(end, of(tx, name)), ORDER, only));
  }

  /** An import keeps its source's offsets, so a takeover's floor doesn't stand in for these. */
  public static void inherit(MetadataEdit tx, Rows old) {
    old.all(TABLE).forEach(used -> add(tx, used.name, used.end, used.origin));
  }

  /** Whether a copy of that topic would give no offset of that name to another event. */
  public static boolean areFreeFor(Rows rows, String name, String topicId) {
    UsedOffsets used = rows.get(TABLE, name);
    return used == null || used.end == 0 || topicId.equals(used.origin);
  }
}
