package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Codec;
import io.shredlog.env.Release;
import io.shredlog.env.Sha256;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.upgrade.SecondSearch;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger notes about backups, so that it outlives any cluster. Each fact has a note of its
 * own and only one writer, so none can undo another.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface BackupFact {
  StoredFormat<BackupFact> FORMAT = new StoredFormat<>("SLBF", 1, Codec.cbor(BackupFact.class));
  String BACKUPS = "backup/";

  /** Starts the names of facts that earlier releases don't know, and so must not come across. */
  String SINCE_0_3 = "backup-3/";

  /** Starts the name of every fact that earlier releases know. They read all that it names. */
  String BEFORE_0_7 = "backup";

  /** Starts the names of the others. */
  String SINCE_0_7 = "lineage/";

  /** The note's name. */
  String name();

  /**
   * A generation of a stream, as a backup holds it, numbered by its {@link RestoredGenerations}.
   *
   * @param revision as {@link PolicyAttached} counted it when the backup began or, for an
   *     impersonal stream, the number of its last {@link PlaintextSpell}
   * @param sound whether it was then known to have nothing that a release before 0.3.0 sealed
   *     wrongly. Those releases did not say.
   * @param soundIfFramed the same, but for record keys that its policy only guessed to be framed
   * @param guardsDestruction whether every node then refused, as those before 0.4.0 did not, to
   *     destroy a quarantine key while a backup had some of its events without it
   * @param findsMissingIds whether every node then sealed as those from 0.5.0 on do
   * @param refusesUndeclared the same for 0.6.0
   */
  record Held(
      String stream,
      String streamId,
      int generation,
      boolean personal,
      int revision,
      boolean sound,
      boolean soundIfFramed,
      boolean guardsDestruction,
      boolean findsMissingIds,
      boolean refusesUndeclared) {
    static Held of(StreamInfo stream, Rows rows, int revision) {
      return new Held(
          stream.name(),
          stream.id(),
          RestoredGenerations.newest(rows, stream),
          stream.policy() == null && stream.contents() == StreamInfo.Contents.PLAINTEXT,
          revision,
          MisplacedValues.isSoundToBackUp(rows, stream),
          MisplacedValues.isSound(rows, stream),
          /* guardsDestruction= */ true,
          SecondSearch.rulesIn(rows).covers(Release.V0_5),
          SecondSearch.rulesIn(rows).covers(Release.V0_6));
    }

    /** The release by whose rules it is {@link #sound}, if it is. */
    Release rules() {
      return refusesUndeclared ? Release.V0_6 : findsMissingIds ? Release.V0_5 : Release.V0_4;
    }

    /** Whether it has personal values that no person's key protects, by what is known now. */
    boolean plaintext(Rows rows) {
      StreamInfo now = StreamInfo.withId(rows, streamId);
      if (now == null) {
        return personal;
      }
      Held newest = of(now, rows, 0);
      // A later word that it has no personal data covers only the events that were left by then.
      return personal || newest.generation > generation || (newest.personal && generation == 0);
    }
  }

  /**
   * Written before the first byte leaves the cluster.
   *
   * @param recoveries as {@link Recoveries} counts them. Releases before 0.7.0 did not say.
   */
  record Begun(
      String backup,
      long createdAtMillis,
      String destination,
      int epoch,
      List<Held> held,
      @Nullable Map<String, Long> recoveries)
      implements BackupFact {
    static String nameOf(String backup) {
      return BACKUPS + backup + "/begun";
    }

    Optional<Held> copyOf(String streamId) {
      return held.stream().filter(one -> one.streamId.equals(streamId)).findAny();
    }

    @Override
    public String name() {
      return nameOf(backup);
    }
  }

  record Done(String backup, String manifestSha256, long bytes, long keyRows)
      implements BackupFact {
    @Override
    public String name() {
      return BACKUPS + backup + "/done";
    }
  }

  /** Written once the stream's secret is destroyed. */
  record StreamRevoked(String backup, String streamId) implements BackupFact {
    @Override
    public String name() {
      return BACKUPS + backup + "/revoked/" + streamId;
    }
  }

  /** Written once every stream's secret is destroyed. */
  record Revoked(String backup) implements BackupFact {
    @Override
    public String name() {
      return BACKUPS + backup + "/revoked";
    }
  }

  /**
   * The policy of a generation, if it is not the one that some backup has. An amendment replaces
   * it.
   *
   * @param revision rises with each amendment that gives sealed values to another person. Releases
   *     before 0.3.0 did not count.
   * @param misplaced whether the stream was listed for values that are sealed wrongly. The revision
   *     rises when it comes to be, since the backups until then have them too.
   * @param assignments the stream's count of them, if its backups seal quarantined events as an
   *     amendment attributes them. The revision rises with it, since they may have the event that
   *     was assigned under someone else's key.
   */
  record PolicyAttached(
      String streamId,
      int generation,
      String policy,
      @Nullable Integer revision,
      boolean misplaced,
      @Nullable Long assignments)
      implements BackupFact {
    /** Whether that copy has values which an erasure under this policy would not reach. */
    boolean outdates(Held held) {
      return generation > held.generation()
          || (generation == held.generation() && revision != null && revision > held.revision());
    }

    @Override
    public String name() {
      return BACKUPS + "policy/" + streamId + "/" + generation;
    }
  }

  /**
   * What a drill holds that was not plaintext when it was restored, and a later policy may make so.
   * Written before it loads anything, and emptied when it takes over.
   *
   * @param cluster its {@link io.shredlog.keyshards.Restoring#nameIn name}
   */
  record Drill(String cluster, String backup, int epoch, List<Held> held) implements BackupFact {
    boolean tookOver() {
      return backup.isEmpty();
    }

    @Override
    public String name() {
      return Ledger.RESTORE_NOTES + cluster;
    }
  }

  /**
   * How many rows of each shard the takeover or recovery that began an epoch kept. The rest were
   * destroyed.
   */
  record TakenOver(int epoch, List<Integer> keyRows) implements BackupFact {
    @Override
    public String name() {
      return BACKUPS + "takeover/" + epoch;
    }
  }

  /** Events of a stream have been assigned out of quarantine since a backup began. */
  record AssignedSince(String backup, String streamId) implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_3 + "assigned-since/" + backup + "/" + streamId;
    }
  }

  /**
   * The latest retention of a stream that some backup has. A limit of 0 is none.
   *
   * @param compacted absent unless it is
   */
  record Retained(String streamId, long millis, long bytes, @Nullable Boolean compacted)
      implements BackupFact {
    static Retained of(StreamInfo stream) {
      return new Retained(
          stream.id(), stream.keptMillis(), stream.keptBytes(), stream.compacted() ? true : null);
    }

    /** The stream with whichever limits keep more: its own, or these. */
    StreamInfo lengthening(StreamInfo stream) {
      var settings = new TreeMap<>(stream.topicSettings());
      if (compacted == null) {
        settings.replace(Cleanup.POLICY, Cleanup.DELETE);
      }
      return stream.altered(
          stream.partitions(),
          longer(millis, stream.keptMillis()),
          longer(bytes, stream.keptBytes()),
          settings);
    }

    private static long longer(long one, long other) {
      return one == 0 || other == 0 ? 0 : Math.max(one, other);
    }

    @Override
    public String name() {
      return SINCE_0_3 + "retained/" + streamId;
    }
  }

  /**
   * The policy, and the number of assignments, by which a backup has a stream.
   *
   * @param ownersUnknown whether a takeover may have lost assignments that the ledger lacks
   */
  record Attributed(
      String backup, String streamId, String digest, long assignments, boolean ownersUnknown)
      implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_3 + "attributed/" + backup + "/" + streamId;
    }
  }

  /**
   * A stream that some backup has as impersonal has been plaintext since. It is never taken back: a
   * later word of no personal data covers only the events that were left by then.
   *
   * @param number above the revision of every such copy, and of no later one
   */
  record PlaintextSpell(String streamId, int number) implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_7 + "plaintext/" + streamId + "/" + number;
    }
  }

  /**
   * The backup whose events the takeover that began an epoch went on from.
   *
   * @param emptied the ids of its streams that were left out
   */
  record RestoredFrom(int epoch, String backup, List<String> emptied) implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_7 + "restored/" + epoch;
    }
  }

  /**
   * What releases before 0.7.0 noted in place of a {@link PlaintextSpell}. They made it false when
   * the spell ended, so either value stands for the first.
   */
  record Classified(String streamId, boolean personal) implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_3 + "classified/" + streamId;
    }
  }

  /** What releases before 0.6.0 noted of a deleted stream's successor. Nothing goes by it. */
  record Namesake(String streamId, @Nullable String policy, boolean personal)
      implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_3 + "namesake/" + streamId;
    }
  }

  /**
   * A policy that some {@link Namesake} had under release 0.3.0, whose restores took it unasked.
   */
  record NamesakeHad(String streamId, String policySha256) implements BackupFact {
    static NamesakeHad of(String streamId, String policy) {
      return new NamesakeHad(streamId, Sha256.hex(policy.getBytes(UTF_8)));
    }

    @Override
    public String name() {
      return SINCE_0_3 + "namesake-had/" + streamId + "/" + policySha256;
    }
  }

  /**
   * A search has found nothing in a backup's stream that an earlier release sealed wrongly.
   *
   * @param findsMissingIds whether that includes what only releases from 0.5.0 on can tell
   * @param refusesUndeclared the same for 0.6.0
   */
  record Sound(String backup, String streamId, boolean findsMissingIds, boolean refusesUndeclared)
      implements BackupFact {
    static Sound by(Release rules, String backup, String streamId) {
      return new Sound(backup, streamId, rules.covers(Release.V0_5), rules.covers(Release.V0_6));
    }

    @Override
    public String name() {
      return SINCE_0_3 + "sound/" + backup + "/" + streamId;
    }
  }

  /**
   * Some partition has skipped to that multiple of {@code LostOffsets.SKIP}, or is about to.
   *
   * @param takeover the epoch of the takeover that chose it, or 0
   */
  record OffsetEra(long era, int takeover) implements BackupFact {
    @Override
    public String name() {
      return SINCE_0_3 + "era/" + era + "/" + takeover;
    }
  }
}
