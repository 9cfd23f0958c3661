package io.shredlog.backup.server;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.readers.ConsumerNotes;
import io.shredlog.env.Futures;
import io.shredlog.keeper.Ledger;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Who has read on a drill, in the ledger, so that the owner's receipts name them. Thread-safe.
 *
 * <p>A drill of a release before 0.4.0 noted nobody, so one name stands for all of its consumers.
 */
record DrillReaders(Ledger ledger) {
  // Keepers of every release let a drill write under these. No cluster has such an id.
  private static final String ALL = Ledger.REVOCATION_NOTES + "drill-";

  /** Followed by {@link #OPEN} or the id that the drill has as a copy, a slash and the name. */
  private static final String READ = ALL + "reader/";

  /** Followed by the name that stands for a drill's unknown consumers, if it has none. */
  private static final String ACCOUNTED = ALL + "accounted/";

  private static final String OPEN = "open";
  private static final byte[] PRESENT = {1};

  /** Notes a consumer that this drill is about to serve. */
  CompletableFuture<Void> note(Rows rows, String drill, ConsumerNotes.Reader reader) {
    String sealed = reader.sealedStreamId();
    StreamInfo stream = sealed == null ? null : StreamInfo.withId(rows, sealed);
    // A stream that is masked by a later policy was sealed by one that left more clear.
    String what =
        stream == null || stream.migrating() ? OPEN : BackupCopies.idOfDrill(drill, stream.id());
    String name = READ + what + "/" + reader.name();
    return ledger
        .notes(name)
        .thenCompose(
            there -> there.containsKey(name) ? Futures.done() : ledger.note(name, PRESENT));
  }

  /** Says that a drill has served nobody yet, and will note whomever it does. */
  CompletableFuture<Void> accountFor(String drill) {
    return ledger.note(ACCOUNTED + unknownOf(drill), PRESENT);
  }

  /** A sealed consumer counts once the drill is listed for what it read. */
  CompletableFuture<Set<String>> named(Rows rows) {
    return Catalogue.read(ledger)
        .thenCombine(
            ledger.notes(ALL),
            (catalogue, notes) -> {
              Set<String> names = unaccounted(catalogue, notes.keySet());
              readsIn(notes.keySet()).stream()
                  .filter(
                      read ->
                          read.what.equals(OPEN)
                              || !rows.withPrefix(PlaintextCopy.TABLE, read.what).isEmpty())
                  .forEach(read -> names.add(read.consumer));
              return names;
            });
  }

  /** Takes a name out, and says whether it was there. */
  CompletableFuture<Boolean> forget(String name) {
    return Catalogue.read(ledger)
        .thenCombine(
            ledger.notes(ALL),
            (catalogue, notes) ->
                unaccounted(catalogue, notes.keySet()).contains(name)
                    ? List.of(ledger.note(ACCOUNTED + name, PRESENT))
                    : readsIn(notes.keySet()).stream()
                        .filter(read -> read.consumer.equals(name))
                        .map(read -> ledger.note(read.note, new byte[0]))
                        .toList())
        .thenCompose(writes -> Futures.all(writes).thenApply(_ -> !writes.isEmpty()));
  }

  private record Read(String note, String what, String consumer) {}

  private static List<Read> readsIn(Set<String> notes) {
    return notes.stream()
        .filter(note -> note.startsWith(READ))
        .map(
            note -> {
              int slash = note.indexOf('/', READ.length());
              return new Read(
                  note, note.substring(READ.length(), slash), note.substring(slash + 1));
            })
        .toList();
  }

  /** One that has taken over has its consumers in its own rows. */
  private static Set<String> unaccounted(Catalogue catalogue, Set<String> notes) {
    return catalogue.all(BackupFact.Drill.class).stream()
        .filter(drill -> !drill.tookOver())
        .map(drill -> unknownOf(drill.cluster()))
        .filter(name -> !notes.contains(ACCOUNTED + name))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String unknownOf(String drill) {
    return "(consumers of drill " + drill + ")";
  }
}
