package io.shredlog.keeper.leader;

import io.shredlog.env.Workers;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the notes in the part of a keeper's log that it has not applied. After a restart with no
 * leader, that is all since its snapshot. They may never be committed, and deletions are ignored.
 */
record LoggedNotes(Replica<?> replica, Workers workers, String prefix) {
  /** Adds those from an index on to the ones that are known. */
  CompletableFuture<SortedMap<String, byte[]>> addTo(SortedMap<String, byte[]> known, long from) {
    return replica
        .readOwn(from)
        .thenComposeAsync(
            entries -> {
              if (entries.isEmpty()) {
                return CompletableFuture.completedFuture(known);
              }
              add(entries, known);
              return addTo(known, entries.getLast().index() + 1);
            },
            workers);
  }

  private void add(List<Entry> entries, SortedMap<String, byte[]> known) {
    for (Entry entry : entries) {
      if (entry.kind() == Entry.Kind.COMMAND
          && Command.FORMAT.decode("A ledger entry", entry.payload()) instanceof Command.Asked asked
          && asked.request() instanceof Command.Note(String name, byte[] content)
          && name.startsWith(prefix)
          && content.length > 0) {
        known.put(name, content);
      }
    }
  }
}
