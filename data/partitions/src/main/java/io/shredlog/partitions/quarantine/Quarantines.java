package io.shredlog.partitions.quarantine;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.env.Futures;
import io.shredlog.keeper.NotedDays;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.CopyListings;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of events that name nobody. No person's erasure reaches what is under one, so it is
 * listed as a plaintext copy from before its first use until it is destroyed. Thread-safe.
 */
public final class Quarantines {
  /** The kind of such a copy. */
  public static final String KIND = PlaintextCopy.QUARANTINE;

  private static final String ID_PREFIX = KIND + "-";

  /** The keys, by themselves in hexadecimal, of which some event has been assigned. */
  private static final Table<String> ASSIGNED_FROM =
      new Table<>("assigned-quarantines", String.class);

  /** By stream id, how often an event has been assigned since release 0.3.0. */
  private static final Table<Long> ASSIGNMENTS = new Table<>("assignment-counts", Long.class);

  /** A key that is being destroyed, or was, and has the history of generations up to this one. */
  private record Doomed(KeyId key, int generation) {}

  /** By stream id and key. */
  private static final Table<Doomed> DOOMED = new Table<>("doomed-quarantines", Doomed.class);

  /** By stream id, the last generation whose history's key an earlier release destroyed. */
  private static final Table<Integer> DESTROYED_EARLIER =
      new Table<>("earlier-destructions", Integer.class);

  private final Metadata metadata;
  private final Keys keys;
  private final CopyListings listings;
  private final NotedDays days;

  public Quarantines(NodeContext node, Keys keys) {
    this.listings = new CopyListings(node);
    this.days = new NotedDays(node);
    this.metadata = node.metadata();
    this.keys = keys;
  }

  /** The stream's first quarantine key that has not been destroyed. */
  public KeyId currentKey(String streamId) {
    for (int generation = 0; ; generation++) {
      KeyId key = keys.hasher().quarantine(streamId, generation);
      if (keys.erasedAt(key.hi(), key.lo()) == 0) {
        return key;
      }
    }
  }

  /** Call it before destroying a key of a stream that is in no migration. */
  public static void noteDestruction(MetadataEdit tx, StreamInfo stream, KeyId key) {
    tx.put(DOOMED, stream.id() + "/" + key.hex(), new Doomed(key, stream.newestGeneration()));
  }

  /** Notes that a release before 0.3.0 destroyed the keys of a generation, and those before it. */
  public static void noteEarlierDestruction(MetadataEdit tx, String streamId, int generation) {
    tx.put(DESTROYED_EARLIER, streamId, generation);
  }

  /** Whether any key of the stream has been destroyed, by this cluster or one that it took over. */
  public static boolean hasDestroyedKey(Keys keys, String streamId) {
    KeyId first = keys.hasher().quarantine(streamId, 0);
    return keys.erasedAt(first.hi(), first.lo()) != 0;
  }

  /**
   * The key that a generation's history was sealed under, if it has been destroyed. A partition
   * that has gone back seals that history again, and must not bring those events back under a new
   * one. Earlier releases didn't note which key they destroyed, but the stream's first is among
   * them, and its plaintext went under that, unless a takeover found it destroyed already.
   */
  public static @Nullable KeyId destroyedKeyOf(
      Rows rows, Keys keys, String streamId, int generation) {
    StreamInfo stream = StreamInfo.withId(rows, streamId);
    boolean plaintextIsRetired = generation == 1 && stream != null && stream.oldestGeneration() > 0;
    boolean byFirst =
        (plaintextIsRetired && !LostOffsets.marked(rows, streamId))
            || generation <= Objects.requireNonNullElse(rows.get(DESTROYED_EARLIER, streamId), 0);
    return Stream.concat(
            rows.withPrefix(DOOMED, streamId + "/").stream()
                .filter(doomed -> doomed.generation >= generation)
                .map(Doomed::key),
            byFirst ? Stream.of(keys.hasher().quarantine(streamId, 0)) : Stream.empty())
        .filter(key -> keys.erasedAt(key.hi(), key.lo()) != 0)
        .findFirst()
        .orElse(null);
  }

  /** The rules for a generation's history, with {@link #destroyedKeyOf} it if there is one. */
  public static StreamRules forHistory(
      Rows rows, Keys keys, String streamId, int generation, StreamRules rules) {
    KeyId destroyed = destroyedKeyOf(rows, keys, streamId, generation);
    return forHistory(rules, destroyed, HistoryDay.of(rows, streamId, generation));
  }

  /** The same, given the stream's destroyed key and its {@link HistoryDay}. */
  public static StreamRules forHistory(
      StreamRules rules, @Nullable KeyId destroyed, @Nullable Long epochDay) {
    return HistoryDay.on(epochDay, destroyed == null ? rules : rules.quarantiningUnder(destroyed));
  }

  /** Lists the key as a copy. Nothing may be sealed under it until this completes. */
  public CompletableFuture<Void> declare(String streamId, KeyId key) {
    String id = ID_PREFIX + key.hex();
    return listings.declare(id, rows -> copyOf(rows, streamId, id));
  }

  /** Notes the key of a stream's events that its policy takes as anonymous, which is no copy. */
  public CompletableFuture<Void> declareDay(String streamId, AnonymousKey key) {
    HistoryDay inherited = metadata.image().get(HistoryDay.TABLE, streamId);
    if (inherited == null || inherited.epochDay() != key.epochDay()) {
      return days.declare(key);
    }
    return keys.erasedAt(key.id().hi(), key.id().lo()) == 0
        ? days.declareAnyDay(key)
        : Futures.done();
  }

  /** What lists its copies. */
  public CopyListings listings() {
    return listings;
  }

  private static Optional<PlaintextCopy> copyOf(Rows rows, String streamId, String id) {
    return Optional.ofNullable(StreamInfo.withId(rows, streamId))
        .map(
            stream -> {
              String description =
                  "events of %s that name nobody, until `shredlog quarantine destroy %<s`"
                      .formatted(stream.name());
              return new PlaintextCopy(
                  id, KIND, description, stream.name(), streamId, null, null, 0, null);
            });
  }

  /**
   * As {@link #declare}, for events that the stream has had all along. A write-off covers those.
   */
  public CompletableFuture<Void> declareStored(String streamId, KeyId key) {
    return metadata.image().get(PlaintextCopy.TABLE, ID_PREFIX + key.hex()) != null
        ? Futures.done()
        : declare(streamId, key);
  }

  /**
   * Notes that an event under one of these keys is now someone's. A reader's own copy of it does
   * not say so, and the key is never lent again.
   */
  public static void noteAssignment(MetadataEdit tx, List<KeyId> keys) {
    keys.forEach(key -> tx.put(ASSIGNED_FROM, key.hex(), key.hex()));
  }

  /** The same for all of a stream's keys, since a later policy may attribute what is under them. */
  public static void noteReattribution(MetadataEdit tx, String streamId) {
    noteAssignment(
        tx,
        listed(tx).stream()
            .filter(copy -> streamId.equals(copy.streamId()))
            .map(Quarantines::keyOf)
            .toList());
  }

  /**
   * For a stream that has assigned events. Release 0.2.0 noted none, and nothing tells which key
   * they were under, so all that the stream has used are noted unless one is already.
   */
  public CompletableFuture<Void> noteEarlierAssignments(String streamId) {
    Rows rows = metadata.image();
    KeyId current = currentKey(streamId);
    List<KeyId> used =
        Stream.concat(
                IntStream.iterate(0, generation -> generation + 1)
                    .mapToObj(generation -> keys.hasher().quarantine(streamId, generation))
                    .takeWhile(key -> !key.equals(current)),
                Stream.of(current)
                    .filter(key -> rows.get(PlaintextCopy.TABLE, ID_PREFIX + key.hex()) != null))
            .toList();
    return (used.isEmpty()
            || used.stream().anyMatch(key -> rows.get(ASSIGNED_FROM, key.hex()) != null))
        ? Futures.done()
        : metadata.update(tx -> noteAssignment(tx, used));
  }

  /** Makes {@link #assignments} rise. */
  public static void countAssignment(MetadataEdit tx, String streamId) {
    tx.put(ASSIGNMENTS, streamId, assignments(tx, streamId) + 1);
  }

  /** A number that has risen by the time that each assignment in the stream is confirmed. */
  public static long assignments(Rows rows, String streamId) {
    return Objects.requireNonNullElse(rows.get(ASSIGNMENTS, streamId), 0L);
  }

  /** The version in which any stream's {@link #assignments} last rose. */
  public static long versionOfAssignments(Image image) {
    return image.versionOf(ASSIGNMENTS);
  }

  /** The keys of {@link #noteAssignment}, destroyed or not. */
  public static List<KeyId> assignedFrom(Rows rows) {
    return rows.all(ASSIGNED_FROM).stream().map(KeyId::fromHex).toList();
  }

  /** Every quarantine key that may have been used, and is not yet known to be destroyed. */
  public static List<PlaintextCopy> listed(Rows rows) {
    return rows.withPrefix(PlaintextCopy.TABLE, ID_PREFIX);
  }

  /** The key that one of {@link #listed} stands for. */
  public static KeyId keyOf(PlaintextCopy copy) {
    return KeyId.fromHex(copy.id().substring(ID_PREFIX.length()));
  }
}
