package io.shredlog.backup.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.backup.api.BackupInfo.State;
import io.shredlog.backup.server.BackupFact.AssignedSince;
import io.shredlog.backup.server.BackupFact.Attributed;
import io.shredlog.backup.server.BackupFact.Begun;
import io.shredlog.backup.server.BackupFact.Held;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.Policy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A backup keeps under the quarantine key whatever named nobody when it was taken. A later policy
 * or assignment may give those events to living people, whom that key's destruction would take out,
 * and whom a drill would serve after their erasure.
 */
final class QuarantineInBackups {
  /**
   * Quarantine keys, by the ids of their copies, under which an event was assigned or destroyed in
   * history that a takeover lost. Its owner may have been erased, so nothing under such a key is
   * served.
   */
  static final Table<String> WITHHELD = new Table<>("withheld-quarantines", String.class);

  /**
   * Those of them that came through a backup from before 0.3.0, so the ledger may lack the owners.
   */
  private static final Table<String> UNKNOWN = new Table<>("unknown-assignments", String.class);

  private QuarantineInBackups() {}

  /**
   * Whether a restored stream's later policy may quarantine events that the original has destroyed.
   * They are withheld, not destroyed again: some may have been under a key that still lives.
   */
  static boolean mayRevive(Keys keys, StreamInfo stream) {
    return stream.migrating() && Quarantines.hasDestroyedKey(keys, stream.id());
  }

  /** The same, for the events that an import has yet to copy after a takeover. */
  static boolean mayCopyAgain(Rows rows, Streams streams, Keys keys, StreamInfo stream) {
    return stream.policy() != null
        && streams.isMirror(rows, stream.name())
        && Quarantines.hasDestroyedKey(keys, stream.id());
  }

  /**
   * The ids of the streams whose quarantined events a takeover may serve.
   *
   * @param recopied those that {@link #mayCopyAgain}
   */
  static Set<String> servable(
      Rows rows, Keys keys, Catalogue catalogue, String backup, Set<String> recopied) {
    var ids = new HashSet<>(unassignedSince(catalogue, backup));
    rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> mayRevive(keys, stream))
        .forEach(stream -> ids.remove(stream.id()));
    rows.all(StreamInfo.TABLE).stream()
        .map(StreamInfo::id)
        .filter(id -> LastStreams.isEmptied(rows, id))
        .forEach(ids::add);
    ids.removeAll(recopied);
    return ids;
  }

  /**
   * The streams in which a later policy or an import has yet to seal events that may have been
   * assigned or destroyed. Their quarantine keys must be listed for {@link #withhold}.
   */
  static List<StreamInfo> yetToBeSealed(
      Rows rows, Set<String> whole, Catalogue catalogue, String backup, Set<String> recopied) {
    return rows.all(StreamInfo.TABLE).stream()
        .filter(stream -> stream.migrating() || recopied.contains(stream.id()))
        .filter(stream -> !whole.contains(stream.id()))
        .filter(
            stream ->
                catalogue.has(new AssignedSince(backup, stream.id()))
                    || Policy.parse(Objects.requireNonNull(stream.policy())).quarantines())
        .toList();
  }

  /** A takeover's step, once it has listed the old cluster's copies. */
  static void withhold(MetadataEdit tx, Set<String> whole) {
    Quarantines.listed(tx).stream()
        .filter(copy -> !whole.contains(copy.streamId()))
        .forEach(copy -> tx.put(WITHHELD, copy.id(), copy.id()));
  }

  /** A takeover's step, beside {@link #withhold}. */
  static void noteUnknown(MetadataEdit tx, Catalogue catalogue, String backup) {
    List<Attributed> noted =
        catalogue.all(Attributed.class).stream()
            .filter(then -> then.backup().equals(backup))
            .toList();
    Set<String> inherited =
        noted.stream()
            .filter(Attributed::ownersUnknown)
            .map(Attributed::streamId)
            .collect(Collectors.toSet());
    Quarantines.listed(tx).stream()
        .filter(copy -> noted.isEmpty() || inherited.contains(copy.streamId()))
        .forEach(copy -> tx.put(UNKNOWN, copy.id(), copy.id()));
  }

  /** Refuses a migration that could give to someone else an event whose owner is erased. */
  static void requireKnownOwners(Rows rows, StreamInfo stream) {
    Optional<PlaintextCopy> key =
        withUnknownOwners(rows, stream).filter(copy -> copy.writtenOff() == null).findFirst();
    if (key.isPresent()) {
      throw Refusal.conflict(
          "The cluster that was taken over may have assigned quarantined events of '%s' to people who are now erased, and a migration could show them again. Use `shredlog quarantine assign` and `destroy` first. If you know that it assigned none, run `shredlog copy write-off %s`."
              .formatted(stream.name(), key.get().id()));
    }
  }

  private static Stream<PlaintextCopy> withUnknownOwners(Rows rows, StreamInfo stream) {
    return Quarantines.listed(rows).stream()
        .filter(
            copy -> stream.id().equals(copy.streamId()) && rows.get(UNKNOWN, copy.id()) != null);
  }

  /** Whether the stream has such a key that is not yet destroyed. */
  static boolean isWithheld(Rows rows, String streamId) {
    return rows.all(WITHHELD).stream()
        .map(id -> rows.get(PlaintextCopy.TABLE, id))
        .anyMatch(copy -> copy != null && streamId.equals(copy.streamId()));
  }

  /** What to note of a backup that begins now. */
  static List<BackupFact> factsOf(
      String backup, String cluster, Rows rows, List<StreamInfo> streams) {
    return streams.stream()
        .<BackupFact>map(stream -> factOf(backup, cluster, rows, stream))
        .toList();
  }

  /** Refuses unless the stream has no backup, or one that loses no more than the stream does. */
  static void requireCurrent(Catalogue catalogue, String cluster, Rows rows, StreamInfo stream) {
    List<String> outdated = new ArrayList<>();
    for (Begun backup : catalogue.all(Begun.class)) {
      Optional<Held> held =
          backup.held().stream()
              .filter(one -> one.streamId().equals(stream.id()))
              .filter(one -> one.generation() > 0 && !catalogue.unreadable(backup, one))
              .findAny();
      if (held.isPresent() && catalogue.state(backup) == State.COMPLETE) {
        if (catalogue.has(factOf(backup.backup(), cluster, rows, stream))) {
          return;
        }
        outdated.add(backup.backup());
      }
    }
    if (!outdated.isEmpty()) {
      throw Refusal.conflict(
          "Backup %s may have events of '%s' under this key that have since been given to living people. Run `shredlog backup create` first, or revoke the stream's backups."
              .formatted(outdated.getLast(), stream.name()));
    }
  }

  /**
   * Refuses while a backup from before the stream's last migration can be restored. It has the
   * quarantined events without the key, and a restore can tell which only until the policy changes.
   */
  static void requireNoneFromBefore(Catalogue catalogue, Rows rows, StreamInfo stream) {
    int newest = RestoredGenerations.newest(rows, stream);
    for (Begun backup : catalogue.all(Begun.class)) {
      if (backup.held().stream()
          .filter(held -> held.streamId().equals(stream.id()))
          .anyMatch(held -> held.generation() < newest && !catalogue.unreadable(backup, held))) {
        throw Refusal.conflict(
            "Backup %s is from before the migration of '%s', so a restore could bring these events back. Run `shredlog backup create` first, which takes its place, or revoke it."
                .formatted(backup.backup(), stream.name()));
      }
    }
  }

  /** Each cluster counts its own assignments, so the digest has its id. */
  private static Attributed factOf(String backup, String cluster, Rows rows, StreamInfo stream) {
    byte[] policy = (cluster + " " + stream.policy()).getBytes(UTF_8);
    return new Attributed(
        backup,
        stream.id(),
        Sha256.hex(policy),
        Quarantines.assignments(rows, stream.id()),
        withUnknownOwners(rows, stream).findAny().isPresent());
  }

  /** What the ledger has yet to note of assignments. */
  static List<AssignedSince> due(Catalogue catalogue, Rows rows) {
    return catalogue.all(Attributed.class).stream()
        .filter(
            then ->
                then.assignments() != Quarantines.assignments(rows, then.streamId())
                    || isWithheld(rows, then.streamId()))
        .map(then -> new AssignedSince(then.backup(), then.streamId()))
        .filter(fact -> !catalogue.has(fact))
        .toList();
  }

  /**
   * The ids of the streams in which a drill of a backup knows of every assignment. Releases before
   * 0.3.0 counted none.
   */
  static Set<String> unassignedSince(Catalogue catalogue, String backup) {
    return catalogue.all(Attributed.class).stream()
        .filter(then -> then.backup().equals(backup))
        .map(Attributed::streamId)
        .filter(id -> !catalogue.has(new AssignedSince(backup, id)))
        .collect(Collectors.toSet());
  }
}
