package io.shredlog.backup.server;

import io.shredlog.cluster.Cleanup;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.HoldStamp;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.Operators;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.readers.EarlierGroups;
import io.shredlog.cluster.readers.LastSealedConsumers;
import io.shredlog.cluster.streams.StreamCatalog;
import io.shredlog.keyshards.Restoring;
import io.shredlog.schemas.FollowedRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a drill takes from the old cluster's last metadata, and gives up of its own.
 *
 * @param dropped what had been set up on the drill, and went at the fence
 * @param plaintextAgain the streams whose later word of no personal data is not taken
 */
record Succession(List<String> dropped, List<String> plaintextAgain) {
  private static final Table<Succession> TABLE = new Table<>("succession", Succession.class);
  private static final String KEY = "cluster";

  /**
   * Puts the old cluster's rules, quotas, logins and declarations in place of what was tried on the
   * drill. That happens once, so that a repeated takeover undoes nothing that was done since the
   * fence.
   *
   * @param principal who takes over. They or their groups stay, as does the first administrator.
   */
  static Succession replaceTrials(
      Metadata.Inheritance from, Catalogue catalogue, String principal) {
    MetadataEdit tx = from.tx();
    Succession done = tx.get(TABLE, KEY);
    if (done != null) {
      return done;
    }
    Drills.requireLoaded(tx);
    var dropped = new ArrayList<>(from.replaceLastingTables());
    // The restore's own offsets make those rows, and nobody could add one again.
    dropped.removeIf(row -> row.startsWith("group-origins: "));
    for (User user : leaving(tx.all(User.TABLE), principal)) {
      User.remove(tx, user.name());
      dropped.add("users: " + user.name());
    }
    Revocations.inherit(from);
    FollowedRegistry followed = FollowedRegistry.of(tx);
    if (followed != null) {
      FollowedRegistry.remove(tx);
      dropped.add("schema-registry: " + followed.url());
    }
    // Release 0.4.0 took an override on a drill, where no real hold could end it.
    tx.all(StreamInfo.TABLE).forEach(stream -> HoldStamp.forgetOverride(tx, stream.id()));
    new LastDeclarations(tx, from.old(), catalogue).inherit();
    LastSealedConsumers.inherit(tx, from.old());
    EarlierGroups.inherit(tx, from.old());
    classifyByLedger(tx, catalogue);
    List<String> plaintextAgain =
        tx.all(StreamInfo.TABLE).stream()
            .filter(stream -> became(StreamInfo.Contents.NO_PERSONAL_DATA, stream, from.old()))
            .map(StreamInfo::name)
            .toList();
    var succession = new Succession(dropped, plaintextAgain);
    tx.put(TABLE, KEY, succession);
    return succession;
  }

  /** A stream may have been plaintext for a while since the restore last asked. */
  private static void classifyByLedger(MetadataEdit tx, Catalogue catalogue) {
    BackupFact.Begun backup = catalogue.require(Drills.mark(tx).backup());
    Drills.restored(tx, backup)
        .filter(
            stream -> stream.policy() == null && stream.contents() != StreamInfo.Contents.PLAINTEXT)
        .filter(stream -> catalogue.hasBecomePlaintext(backup.copyOf(stream.id()).orElseThrow()))
        .forEach(stream -> StreamCatalog.classify(tx, stream, StreamInfo.Contents.PLAINTEXT));
  }

  /** Administrators whose tokens last stay too, if none of those who must stay is one. */
  private static List<User> leaving(List<User> users, String principal) {
    Predicate<User> stays =
        user ->
            Operators.rowsOf(principal).contains(user.name())
                || user.name().equals(ClusterSettings.ADMINISTRATOR);
    boolean hasWayIn = users.stream().filter(stays).anyMatch(User::isLastingAdministrator);
    return users.stream()
        .filter(user -> !stays.test(user) && (hasWayIn || !user.isLastingAdministrator()))
        .toList();
  }

  /** Whether those are the rows of a drill that has yet to get the old cluster's. */
  static boolean isDue(Rows rows) {
    return Restoring.find(rows) != null && rows.get(TABLE, KEY) == null;
  }

  /** Gives each stream its last settings and classification, but for those that are less safe. */
  static void updateStreams(MetadataEdit tx, Image old, Catalogue catalogue) {
    for (StreamInfo saved : tx.all(StreamInfo.TABLE)) {
      StreamInfo last = old.get(StreamInfo.TABLE, saved.name());
      if (last != null && last.id().equals(saved.id())) {
        StreamInfo stream = withSettingsOf(last, saved);
        stream.saveIn(tx);
        if (became(StreamInfo.Contents.PLAINTEXT, saved, old)) {
          StreamCatalog.classify(tx, stream, last.contents());
        }
      }
    }
    for (BackupFact.Retained later : catalogue.all(BackupFact.Retained.class)) {
      StreamInfo stream = StreamInfo.withId(tx, later.streamId());
      if (stream != null) {
        later.lengthening(stream).saveIn(tx);
      }
    }
  }

  /** Whether it is compacted is left to {@link BackupFact.Retained}. */
  private static StreamInfo withSettingsOf(StreamInfo last, StreamInfo saved) {
    var settings = new TreeMap<>(last.topicSettings());
    settings.compute(Cleanup.POLICY, (name, _) -> saved.topicSettings().get(name));
    return saved.altered(
        saved.partitions(),
        saved.retentionMillis(),
        saved.retentionBytes(),
        Cleanup.keepingAsLongAs(settings, saved.topicSettings()));
  }

  /**
   * Whether a stream's classification has been changed to that one since the backup. Only a change
   * to plaintext is taken: the word that a stream has no personal data says nothing of the backup's
   * events, which may have been deleted first.
   */
  private static boolean became(StreamInfo.Contents contents, StreamInfo saved, Rows old) {
    StreamInfo last = old.get(StreamInfo.TABLE, saved.name());
    return last != null
        && last.id().equals(saved.id())
        && saved.policy() == null
        && last.policy() == null
        && saved.contents() != contents
        && last.contents() == contents;
  }
}
