package io.shredlog.backup.server;

import io.shredlog.backup.api.Manifest.Assigned;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import io.shredlog.migration.model.SavedAssignment;
import io.shredlog.partitions.quarantine.Quarantines;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whose the assigned events of backed-up streams are, in the ledger. An older backup doesn't say,
 * and an amended policy may give such an event to someone else.
 */
final class LaterAssignments {
  private static final String NOTES = "assigned/";
  private static final StoredFormat<Note> FORMAT =
      new StoredFormat<>("SLAS", 1, Codec.cbor(Note.class));

  /** How many notes a restored partition has been given, by the start of their names. */
  private static final Table<Integer> LOADED = new Table<>("loaded-assignments", Integer.class);

  /** One event's owners. No offset of a stream is ever used twice, so it holds for every backup. */
  record Note(String streamId, int partition, long offset, List<KeyId> owners) {
    private static Note of(SavedAssignment one) {
      return new Note(one.streamId(), one.partition(), one.offset(), one.owners());
    }

    private String place() {
      return SavedAssignment.prefixOf(streamId, partition);
    }

    Assigned assigned() {
      return new Assigned(offset, owners.stream().map(KeyId::hex).toList());
    }
  }

  private LaterAssignments() {}

  /** Writes the notes that the ledger lacks. */
  static CompletableFuture<?> note(Ledger ledger, StreamNotes streams) {
    Set<String> saved = streams.savedStreams();
    List<SavedAssignment> all =
        streams.rows().all(SavedAssignment.TABLE).stream()
            .filter(one -> saved.contains(one.streamId()))
            .toList();
    if (all.isEmpty()) {
      return Futures.done();
    }
    return ledger
        .notes(NOTES)
        .thenCompose(
            noted ->
                Futures.all(
                    all.stream()
                        .filter(one -> !noted.containsKey(NOTES + one.key()))
                        .map(one -> ledger.note(NOTES + one.key(), encode(one)))
                        .toList()));
  }

  private static byte[] encode(SavedAssignment one) {
    return FORMAT.encode(Note.of(one));
  }

  static CompletableFuture<List<Note>> all(Ledger ledger) {
    return read(ledger, NOTES);
  }

  static CompletableFuture<List<Note>> of(Ledger ledger, String streamId, int partition) {
    return read(ledger, NOTES + SavedAssignment.prefixOf(streamId, partition));
  }

  private static CompletableFuture<List<Note>> read(Ledger ledger, String prefix) {
    return ledger
        .notes(prefix)
        .thenApply(
            notes ->
                notes.entrySet().stream()
                    .map(note -> FORMAT.decode("Note " + note.getKey(), note.getValue()))
                    .toList());
  }

  /** Records that a restored partition has all of these notes, which are its own. */
  static void loaded(MetadataEdit tx, List<Note> notes) {
    tx.put(LOADED, notes.getFirst().place(), notes.size());
  }

  /** Whether a restored stream that is masked by a later policy has not been given them all. */
  static boolean areLacked(Rows rows, List<Note> notes) {
    return notes.stream()
        .filter(note -> isMasked(rows, note))
        .collect(Collectors.groupingBy(Note::place, Collectors.counting()))
        .entrySet()
        .stream()
        .anyMatch(
            due -> Objects.requireNonNullElse(rows.get(LOADED, due.getKey()), 0) < due.getValue());
  }

  private static boolean isMasked(Rows rows, Note note) {
    StreamInfo stream = StreamInfo.withId(rows, note.streamId);
    // A partition that the takeover has added has no events.
    return stream != null
        && stream.migrating()
        && note.partition < stream.partitions()
        && stream.originOf(note.partition).firstPartition() == 0;
  }

  /**
   * Has a cluster that is taking over seal them under their owners' keys, as after a recovery. A
   * stream that is masked by a later policy was given them as it was loaded. One that no backup has
   * has no notes, but its import may copy the events again.
   */
  static void inherit(MetadataEdit tx, Rows old, List<Note> notes) {
    Quarantines.noteAssignment(tx, Quarantines.assignedFrom(old));
    Stream<Note> ofEmptied =
        old.all(SavedAssignment.TABLE).stream()
            .filter(one -> LastStreams.isEmptied(tx, one.streamId()))
            .map(Note::of);
    for (Note note : Stream.concat(notes.stream(), ofEmptied).toList()) {
      StreamInfo stream = StreamInfo.withId(tx, note.streamId);
      if (stream != null && stream.policy() != null && !stream.migrating()) {
        var row =
            new SavedAssignment(
                stream.id(), note.partition, note.offset, stream.newestGeneration(), note.owners);
        if (tx.get(SavedAssignment.TABLE, row.key()) == null) {
          row.saveIn(tx);
        }
      }
    }
  }
}
