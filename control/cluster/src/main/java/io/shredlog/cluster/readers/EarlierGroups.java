package io.shredlog.cluster.readers;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Release;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What release 0.5.0 kept about groups. After an upgrade, these rows become {@link GroupOrigin}s.
 */
public final class EarlierGroups {
  /** A share of the groups that were given a stream's end. */
  record Begun(String key, List<String> groups) {}

  /** Those of them that a recovery put in doubt, with how many partitions the stream had. */
  record Doubted(String key, SortedMap<String, Integer> groups) {}

  private static final Table<Begun> BEGUN = new Table<>("begun-groups", Begun.class);
  private static final Table<Doubted> DOUBTED = new Table<>("doubted-starts", Doubted.class);
  static final Table<UnclaimedGroup> UNCLAIMED =
      new Table<>("unclaimed-groups", UnclaimedGroup.class);

  /** Those of {@code latest} consumers on the clusters that were taken over. */
  private static final Table<Readership> READERS =
      new Table<>("earlier-readerships", Readership.class);

  private static final int SHARES = 192;
  private static final int ROWS_AT_ONCE = 8;

  private EarlierGroups() {}

  static @Nullable GroupOrigin originOf(Rows rows, StreamInfo stream, String group) {
    String key = keyOf(stream, group);
    Integer doubted = doubted(rows, key).get(group);
    if (doubted != null) {
      return new GroupOrigin(group, doubted, Collections.nCopies(doubted, GroupOrigin.LOST), false);
    }
    return begun(rows, key).contains(group) ? GroupOrigin.ordinary(stream, group, false) : null;
  }

  static void forget(MetadataEdit tx, StreamInfo stream, String group) {
    String key = keyOf(stream, group);
    var begun = new ArrayList<>(begun(tx, key));
    if (begun.remove(group)) {
      tx.put(BEGUN, key, new Begun(key, begun));
    }
    var doubted = new TreeMap<>(doubted(tx, key));
    if (doubted.remove(group) != null) {
      tx.put(DOUBTED, key, new Doubted(key, doubted));
    }
  }

  static void forgetAll(MetadataEdit tx, String streamId) {
    tx.withPrefix(BEGUN, streamId + "/").forEach(row -> tx.delete(BEGUN, row.key));
    tx.withPrefix(DOUBTED, streamId + "/").forEach(row -> tx.delete(DOUBTED, row.key));
  }

  /** Whether {@link #convertSome} has work. */
  public static boolean awaitConversion(Image image) {
    return Stream.of(BEGUN, DOUBTED, READERS, UNCLAIMED).anyMatch(table -> image.sizeOf(table) > 0);
  }

  /** Converts as many rows as fit one edit. Coordinators find the unclaimed groups again. */
  public static void convertSome(MetadataEdit tx) {
    for (String key : keysIn(tx).limit(ROWS_AT_ONCE).toList()) {
      convertShare(tx, tx, key);
      tx.delete(BEGUN, key);
      tx.delete(DOUBTED, key);
    }
    for (Readership reader : tx.all(READERS)) {
      convert(tx, tx, reader.streamId(), reader.groups());
      tx.delete(READERS, reader.key());
    }
    tx.all(UNCLAIMED).forEach(row -> tx.delete(UNCLAIMED, row.key()));
  }

  /** For a takeover from a cluster that had yet to convert its rows. */
  public static void inherit(MetadataEdit tx, Rows old) {
    keysIn(old).forEach(key -> convertShare(tx, old, key));
    var readers = new ArrayList<>(old.all(READERS));
    if (Releases.predates(old, Release.V0_6)) {
      readers.addAll(old.all(Readership.TABLE));
    }
    readers.forEach(reader -> convert(tx, old, reader.streamId(), reader.groups()));
  }

  private static Stream<String> keysIn(Rows rows) {
    return Stream.concat(
        rows.all(BEGUN).stream().map(Begun::key), rows.all(DOUBTED).stream().map(Doubted::key));
  }

  private static void convertShare(MetadataEdit tx, Rows old, String key) {
    var groups = new ArrayList<>(begun(old, key));
    groups.addAll(doubted(old, key).keySet());
    convert(tx, old, key.substring(0, key.indexOf('/')), groups);
  }

  private static void convert(MetadataEdit tx, Rows old, String streamId, List<String> groups) {
    StreamInfo stream = StreamInfo.withId(tx, streamId);
    if (stream != null && !stream.isOwn()) {
      for (String group : groups) {
        converted(old, stream, group)
            .merge(tx, streamId, tx.get(GroupOrigin.TABLE, ConsumerInfo.keyOf(streamId, group)));
      }
    }
  }

  /** Nobody knows in which partitions a group was given the end, so it is new to none of them. */
  private static GroupOrigin converted(Rows old, StreamInfo stream, String group) {
    GroupOrigin noted = originOf(old, stream, group);
    return noted == null
        ? GroupOrigin.ordinary(stream, group, false)
        : new GroupOrigin(group, noted.partitions(), List.of(GroupOrigin.LOST), false);
  }

  private static List<String> begun(Rows rows, String key) {
    Begun row = rows.get(BEGUN, key);
    return row == null ? List.of() : row.groups;
  }

  private static SortedMap<String, Integer> doubted(Rows rows, String key) {
    Doubted row = rows.get(DOUBTED, key);
    return row == null ? Collections.emptySortedMap() : row.groups;
  }

  private static String keyOf(StreamInfo stream, String group) {
    return stream.id() + "/" + Math.abs(group.hashCode() % SHARES);
  }
}
