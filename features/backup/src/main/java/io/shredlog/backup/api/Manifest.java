package io.shredlog.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.AnonymousTables;
import io.shredlog.partitions.Deletions;
import io.shredlog.partitions.LogCut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything about one backup but its chunks, which it names by digest. The ledger has the
 * manifest's own digest, and so vouches for every byte.
 *
 * @param partitions for each of the outline's streams, each partition's events
 * @param keys for each key shard, its rows; they were read last, so they cover every event
 * @param copies the plaintext that was outstanding at the end, which a takeover inherits
 * @param schemas the cluster's schemas, read after the events; absent if it had none
 * @param lastFeeds by stream id, each {@link SavedStream#feed} as it was after the events were
 *     read; absent before release 0.6.0
 */
public record Manifest(
    Outline outline,
    List<List<Run>> partitions,
    List<Run> keys,
    List<PlaintextCopy> copies,
    @Nullable List<Chunk> schemas,
    @Nullable Map<String, byte[]> lastFeeds) {
  public static final StoredFormat<Manifest> FORMAT =
      new StoredFormat<>("SLBK", 3, Codec.cbor(Manifest.class));

  /**
   * For one with no compacted stream, which release 0.3.0 would restore with retention in force.
   */
  private static final StoredFormat<Manifest> SECOND_FORMAT =
      new StoredFormat<>(FORMAT.magic(), 2, FORMAT.codec());

  /** For a backup from before the switch to 0.3.0, which earlier releases can still restore. */
  private static final StoredFormat<Manifest> FIRST_FORMAT =
      new StoredFormat<>(FORMAT.magic(), 1, FORMAT.codec());

  /**
   * The cluster as the backup began.
   *
   * @param offsets read before any partition's end, so that none points past the backup
   * @param skipped the streams that the operator left out, as far as is known
   * @param recipients the consumers that had been given personal data, and had not purged it
   */
  public record Outline(
      String id,
      long createdAtMillis,
      String clusterId,
      String registryId,
      int epoch,
      int keyShards,
      List<SavedStream> streams,
      List<ConsumerInfo> consumers,
      List<Committed> offsets,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> skipped,
      @Nullable List<String> recipients) {
    /** Releases before 0.3.0 stored neither of the last two, and refuse them in a request. */
    public Outline {
      skipped = Objects.requireNonNullElse(skipped, List.of());
    }

    /**
     * The recipients or, if none are listed, those whom a cutover has moved from a clearer stream.
     */
    public List<String> knownRecipients() {
      return recipients != null
          ? recipients
          : consumers.stream().filter(one -> one.generation() > 0).map(ConsumerInfo::name).toList();
    }

    /** With only those of its streams, and their offsets among these. */
    public Outline withOnly(
        List<SavedStream> kept, List<List<Run>> events, List<Committed> committed) {
      List<String> ids = kept.stream().map(stream -> stream.info.id()).toList();
      Map<String, Integer> places =
          IntStream.range(0, kept.size())
              .boxed()
              .collect(Collectors.toMap(at -> kept.get(at).info.name(), at -> at));
      var within = new ArrayList<Committed>();
      for (Committed commit : committed) {
        Integer at = places.get(commit.stream());
        if (at != null && commit.partition() < events.get(at).size()) {
          // An import may yet bring the events. Those that a recovery lost never come.
          boolean imports = kept.get(at).feed != null;
          within.add(
              imports ? commit : commit.atMost(events.get(at).get(commit.partition()).end()));
        }
      }
      return new Outline(
          id,
          createdAtMillis,
          clusterId,
          registryId,
          epoch,
          keyShards,
          kept,
          consumers.stream().filter(consumer -> ids.contains(consumer.streamId())).toList(),
          within,
          skipped,
          recipients);
    }

    /** All that a later backup needs of it, which a node of 0.2.0 can read too. */
    public Outline asParent() {
      return new Outline(
          id,
          createdAtMillis,
          clusterId,
          registryId,
          epoch,
          keyShards,
          streams.stream()
              .map(one -> new SavedStream(one.info, one.wrappedKey, false, null, null, null))
              .toList(),
          List.of(),
          List.of(),
          List.of(),
          null);
    }
  }

  /**
   * A stream, of which the backup holds the newest generation.
   *
   * @param wrappedKey the key to the chunks that this backup wrote, under a secret that the keepers
   *     destroy on revocation
   * @param continued whether that is also the parent backup's key, which only earlier releases did
   * @param sharing present if it may share the parent backup's chunks
   * @param feed the import that was filling it, if any
   * @param sound whether it was known to have nothing that a release before 0.3.0 sealed wrongly;
   *     absent before the switch to 0.3.0
   */
  public record SavedStream(
      StreamInfo info,
      byte[] wrappedKey,
      boolean continued,
      @Nullable Boolean sharing,
      byte @Nullable [] feed,
      @Nullable Boolean sound) {
    /** Whether its events must be searched once they are restored. */
    public boolean needsSearch() {
      return info.policy() != null && (sound == null || !sound);
    }
  }

  /**
   * Chunks that cover the offsets, or rows, from {@code start} to the last one's end. The first may
   * begin earlier.
   *
   * @param past as the partition's {@link BackupRoutes.Bounds} gave it before the chunks were read
   * @param assigned likewise; absent if there are none
   * @param deletions likewise
   * @param withOpen present, in place of the past, if it left out transactions that were open
   */
  public record Run(
      long start,
      List<Chunk> chunks,
      @Nullable String past,
      @Nullable List<Assigned> assigned,
      @Nullable Deletions deletions,
      @Nullable WithOpen withOpen) {
    /**
     * A later backup may share only the chunks below the stable end. Earlier releases share none.
     */
    public record WithOpen(@Nullable String past, long stableEnd) {}

    public Run(long start, List<Chunk> chunks) {
      this(start, chunks, null, null, null);
    }

    public Run(
        long start,
        List<Chunk> chunks,
        @Nullable String past,
        @Nullable List<Assigned> assigned,
        @Nullable Deletions deletions) {
      this(start, chunks, past, assigned, deletions, null);
    }

    /** The same, as it was read at a cut. */
    public Run at(@Nullable LogCut cut) {
      return cut == null || cut.open().isEmpty()
          ? this
          : new Run(start, chunks, null, assigned, deletions, new WithOpen(past, cut.stableEnd()));
    }

    /** The chunks that still fit a partition with that past. */
    public List<Chunk> fitting(String present) {
      WithOpen sound = Objects.requireNonNullElse(withOpen, new WithOpen(past, Long.MAX_VALUE));
      return chunks.stream()
          .filter(chunk -> present.equals(sound.past) && chunk.to <= sound.stableEnd)
          .toList();
    }

    /** The first offset or row that it lacks. */
    public long end() {
      return chunks.isEmpty() ? start : chunks.getLast().to;
    }
  }

  /**
   * A quarantined event's owners, by their key ids in hexadecimal. It is saved under their keys.
   */
  public record Assigned(long offset, List<String> owners) {}

  /**
   * A stored object that covers {@code from} up to but not including {@code to}.
   *
   * @param key its own key under this backup's secret, if it has events that an earlier one wrote
   */
  public record Chunk(String sha256, int bytes, long from, long to, byte @Nullable [] key) {
    public Chunk(String sha256, int bytes, long from, long to) {
      this(sha256, bytes, from, to, null);
    }

    public Chunk withKey(byte[] wrapped) {
      return new Chunk(sha256, bytes, from, to, wrapped);
    }
  }

  /** Its stored form. */
  public byte[] encode() {
    boolean switched = outline.streams.stream().anyMatch(stream -> stream.sound != null);
    boolean hasTable = outline.streams.stream().anyMatch(stream -> stream.info.compacted());
    return (hasTable ? FORMAT : switched ? SECOND_FORMAT : FIRST_FORMAT).encode(this);
  }

  public String id() {
    return outline.id;
  }

  /** A partition's events, or none if it was added later. The backup must have its stream. */
  public Run eventsOf(BackupRoutes.Place place) {
    List<Run> runs = partitions.get(indexOf(place));
    return place.partition() < runs.size() ? runs.get(place.partition()) : new Run(0, List.of());
  }

  /** Its own name for another backup's partition. It must have the stream. */
  public BackupRoutes.Place placeOf(BackupRoutes.Place other) {
    return new BackupRoutes.Place(id(), outline.streams.get(indexOf(other)), other.partition());
  }

  private int indexOf(BackupRoutes.Place place) {
    List<String> ids = outline.streams.stream().map(stream -> stream.info.id()).toList();
    return ids.indexOf(place.stream().info.id());
  }

  /**
   * The source of a stream that may have been an unfinished import. Releases before 0.3.0 saved no
   * import, but listed its source as a copy from its start until it was written off.
   */
  public Optional<PlaintextCopy> unsavedImportOf(SavedStream stream) {
    String id = PlaintextCopy.idOfSource(stream.info.id());
    return copies.stream()
        .filter(_ -> stream.sound == null && stream.feed == null)
        .filter(copy -> copy.id().equals(id) && copy.writtenOff() == null)
        .findAny();
  }

  /**
   * Whether a table may have a row whose anonymous tombstone expires first. Releases before 0.5.0
   * saved such rows, and any saves them during a migration that one of those began.
   */
  public boolean mayReviveRowsOf(SavedStream stream) {
    return AnonymousTables.isOne(stream.info) && (lastFeeds == null || stream.info.migrating());
  }

  /** Every chunk. */
  public List<Chunk> chunks() {
    Stream<Run> runs = Stream.concat(partitions.stream().flatMap(List::stream), keys.stream());
    return Stream.concat(runs.flatMap(run -> run.chunks.stream()), schemaChunks().stream())
        .toList();
  }

  /** The chunks of schemas, in order. */
  public List<Chunk> schemaChunks() {
    return Objects.requireNonNullElse(schemas, List.of());
  }

  /** The size of every chunk, shared with other backups or not. */
  public long bytes() {
    return chunks().stream().mapToLong(Chunk::bytes).sum();
  }
}
