package io.shredlog.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.shredlog.backup.api.BackupRoutes.Claim;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.Nothing;
import io.shredlog.keyshards.KeyTables;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.partitions.Deletions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The admin operations that fill a new cluster from a backup, in their order. The cluster is
 * attached to the backup's keepers. Each can be repeated, so a restore can be run again.
 */
public final class RestoreRoutes {
  /**
   * Makes the cluster read-only, closes it to consumers, and creates the streams that it lacks.
   *
   * @param takeover whether to undo what was tried out on a drill, and restore the imports
   * @param feeds as {@link Manifest.SavedStream} has them, by stream id
   * @param unsavedFeeds by stream id too
   * @param sound the ids of the streams that need no search for what earlier releases sealed
   *     wrongly
   * @param skipped the backup's other streams, which an earlier run may have loaded
   * @param doubtedTables by stream id, the ends of those whose feeds may lack some holes
   * @param acceptUnknownQuarantine whether to restore streams in which events that were destroyed
   *     or assigned in quarantine may come back
   */
  public record Begin(
      Claim claim,
      List<StreamInfo> streams,
      List<ConsumerInfo> consumers,
      boolean takeover,
      Map<String, byte[]> feeds,
      Map<String, UnsavedFeed> unsavedFeeds,
      List<String> sound,
      List<String> recipients,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StreamInfo> skipped,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Long>> doubtedTables,
      @Nullable Boolean acceptUnknownQuarantine) {
    /**
     * Commands before 0.3.0 send only the first three, and those before 0.4.0 not the last three.
     */
    public Begin {
      skipped = Objects.requireNonNullElse(skipped, List.of());
      doubtedTables = Objects.requireNonNullElse(doubtedTables, Map.of());
      feeds = Objects.requireNonNullElse(feeds, Map.of());
      unsavedFeeds = Objects.requireNonNullElse(unsavedFeeds, Map.of());
      sound = Objects.requireNonNullElse(sound, List.of());
      recipients = Objects.requireNonNullElse(recipients, List.of());
    }
  }

  /** What an earlier release's backup tells of an import. See {@link Manifest#unsavedImportOf}. */
  public record UnsavedFeed(String source, List<Long> startOffsets) {}

  /**
   * How the cluster stands. Streams go by their ids.
   *
   * @param loading whether it takes keys and events now
   * @param streams those that it has
   * @param loaded those whose events an earlier restore has wholly loaded, with no recovery since
   * @param settled those whose groups' offsets are to stay as they are
   * @param recoveries to give to {@link #OPEN}. Releases before 0.7.0 give none.
   */
  public record Begun(
      boolean loading,
      List<String> streams,
      List<String> loaded,
      List<String> settled,
      @Nullable Map<String, Long> recoveries) {
    /** Releases before 0.3.0 give only the first two. */
    public Begun {
      loaded = Objects.requireNonNullElse(loaded, List.of());
      settled = Objects.requireNonNullElse(settled, List.of());
    }
  }

  /**
   * Says what one run has loaded.
   *
   * @param recoveries for each stream of that run, how often it had been recovered before the run's
   *     first chunk. Commands before 0.7.0 do not say.
   */
  public record Loaded(@Nullable Map<String, Long> recoveries) {}

  /** Whether the policy was allowed as an amendment. If not, it needs a new generation. */
  public record Amended(boolean allowed) {}

  /** The streams of which the drill is a plaintext copy. Releases before 0.4.0 do not say. */
  public record Opened(@Nullable List<String> plaintext) {}

  /** Rows of a key shard, the first of which has that number. */
  public record LoadRows(int shard, int first, byte[] rows) {}

  /**
   * A chunk of a partition.
   *
   * @param start the backup's first offset. A chunk that it shares with an earlier backup may have
   *     events below that, which were deleted in between.
   * @param findAssigned whether it may have assigned events that the manifest does not list
   */
  public record LoadEvents(Place place, Events events, long start, boolean findAssigned) {}

  /** Names the owners of events that are loaded. It can be repeated. */
  public record LoadAssignments(Place place, List<Manifest.Assigned> assigned) {}

  /** Says what a loaded partition's original knew of the offsets below its start. */
  public record LoadDeletions(Place place, Deletions deletions) {}

  /** Carries over the plaintext that the old cluster still had, and whom it had given any. */
  public record Fence(List<PlaintextCopy> copies, List<String> recipients) {
    /** Commands before 0.3.0 send only the first. */
    public Fence {
      recipients = Objects.requireNonNullElse(recipients, List.of());
    }
  }

  /**
   * How the cluster stands after the fence.
   *
   * @param dropped what had been set up on the drill, and is gone
   * @param mirrors the streams that take no appends until they are promoted
   * @param plaintextAgain those that were said to have no personal data only after the backup
   * @param emptied those that were not restored, and begin with no events
   */
  public record Fenced(
      List<String> dropped,
      List<String> mirrors,
      List<String> plaintextAgain,
      List<String> emptied) {
    /** Releases before 0.5.0 give none of them, and that one not the last. */
    public Fenced {
      emptied = Objects.requireNonNullElse(emptied, List.of());
      plaintextAgain = Objects.requireNonNullElse(plaintextAgain, List.of());
      mirrors = Objects.requireNonNullElse(mirrors, List.of());
      dropped = Objects.requireNonNullElse(dropped, List.of());
    }
  }

  /**
   * The slots of a shard that the old cluster may have used, and that no loaded row accounts for.
   *
   * @param keys how many rows the shard has
   */
  public record Unaccounted(int shard, int keys, long fromSlot, long toSlot) {}

  public static final Route<Begin, Begun> BEGIN =
      Route.action("restore/begin", "Begin a restore.", Grant.ADMIN, Begin.class, Begun.class);

  // The two loads are declared as queries so that they are retried, and not audited one by one.
  public static final Route<LoadRows, KeyTables.Rows> KEYS =
      Route.query(
          "restore/keys",
          "Load a chunk of wrapped keys.",
          Grant.ADMIN,
          LoadRows.class,
          KeyTables.Rows.class);

  public static final Route<LoadEvents, Nothing> EVENTS =
      Route.query(
          "restore/events",
          "Load a chunk of events.",
          Grant.ADMIN,
          LoadEvents.class,
          Nothing.class);

  public static final Route<LoadAssignments, Nothing> ASSIGNMENTS =
      Route.query(
          "restore/assignments",
          "Load the owners of events that were assigned out of quarantine.",
          Grant.ADMIN,
          LoadAssignments.class,
          Nothing.class);

  public static final Route<Place, Nothing> LATER_ASSIGNMENTS =
      Route.query(
          "restore/later-assignments",
          "Load the owners of events that were assigned since the backup.",
          Grant.ADMIN,
          Place.class,
          Nothing.class);

  public static final Route<LoadDeletions, Nothing> DELETIONS =
      Route.query(
          "restore/deletions",
          "Load what a partition knew of its deleted events.",
          Grant.ADMIN,
          LoadDeletions.class,
          Nothing.class);

  public static final Route<OffsetRoutes.Offsets, Nothing> OFFSETS =
      Route.action(
          "restore/offsets",
          "Set committed offsets, while a restore is loading.",
          Grant.ADMIN,
          OffsetRoutes.Offsets.class,
          Nothing.class);

  public static final Route<MigrationRoutes.Amend, Amended> AMEND =
      Route.action(
          "restore/amend",
          "Amend a stream's policy, while a restore is loading.",
          Grant.ADMIN,
          MigrationRoutes.Amend.class,
          Amended.class);

  public static final Route<Loaded, Opened> OPEN =
      Route.action(
          "restore/open",
          "Let consumers read the restored cluster.",
          Grant.ADMIN,
          Loaded.class,
          Opened.class);

  public static final Route<Fence, Fenced> FENCE =
      Route.action(
          "restore/fence",
          "Take the keepers from the old cluster, for ever.",
          Grant.ADMIN,
          Fence.class,
          Fenced.class);

  public static final Route<Nothing, Unaccounted[]> UNACCOUNTED =
      Route.query(
          "restore/unaccounted",
          "List the slots that completing a takeover destroys.",
          Grant.ADMIN,
          Nothing.class,
          Unaccounted[].class);

  public static final Route<Nothing, Unaccounted[]> COMPLETE =
      Route.action(
          "restore/complete",
          "Destroy the unaccounted slots, and start taking appends.",
          Grant.ADMIN,
          Nothing.class,
          Unaccounted[].class);

  private RestoreRoutes() {}
}
