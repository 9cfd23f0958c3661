package io.shredlog.partitions.replica;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.cluster.recovery.PartitionRecovery.Survey;
import io.shredlog.env.Codec;
import io.shredlog.env.Loop;
import io.shredlog.env.Repeat;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The keepers' notes of where partitions' leaders began. A recovery's survivor may have events that
 * it never committed, at offsets that a successor gave to others. Thread-safe.
 */
final class TermNotes {
  /**
   * Where a leader began.
   *
   * @param startIndex its first entry, which it has committed
   * @param endOffset it inherited no event from here on
   */
  record Note(GroupId group, long term, long startIndex, long endOffset) {}

  private static final StoredFormat<Note> NOTE =
      new StoredFormat<>("SLPT", 1, Codec.cbor(Note.class));
  private static final String PREFIX = "partition-term/";
  private static final Duration SWEEP_EVERY = Duration.ofMinutes(5);
  private static final int SWEPT_AT_ONCE = 16;

  /** Of a partition's notes, so many stay for the sake of images, though no replica needs them. */
  private static final int KEPT = 8;

  private final NodeContext node;
  private final Keys keys;

  TermNotes(NodeContext node, Keys keys) {
    this.node = node;
    this.keys = keys;
  }

  void start() {
    Loop loop = node.env().threads().sharedLoop();
    LogDuty.start(node, loop, () -> loop.every(SWEEP_EVERY, this::sweep));
  }

  CompletableFuture<Void> leave(Note note) {
    return node.alarms()
        .watch(
            "register its partitions' new leaders with the keepers",
            ledger().note(nameOf(note), NOTE.encode(note)));
  }

  CompletableFuture<List<Note>> of(GroupId group) {
    return ledger()
        .notes(prefixOf(group))
        .thenApply(notes -> notes.entrySet().stream().map(TermNotes::decode).toList());
  }

  /** The notes are read first, so a partition that the metadata then lacks is gone for good. */
  private void sweep() {
    if (!keys.readOnly()) {
      ledger()
          .notes(PREFIX)
          .thenCompose(
              notes ->
                  node.metadata()
                      .witnessed()
                      .thenComposeAsync(rows -> sweep(notes, rows), node.env().threads().bulk()));
    }
  }

  private CompletableFuture<Void> sweep(Map<String, byte[]> notes, Rows rows) {
    var orphans = new ArrayList<String>();
    var byGroup = new TreeMap<String, List<Note>>();
    for (Map.Entry<String, byte[]> stored : notes.entrySet()) {
      Note note = decode(stored);
      // Under any other name, it is of a cluster that this one has taken over from.
      if (stored.getKey().equals(nameOf(note)) && Placement.find(rows, note.group()) != null) {
        byGroup.computeIfAbsent(note.group().name(), _ -> new ArrayList<>()).add(note);
      } else {
        orphans.add(stored.getKey());
      }
    }
    List<List<Note>> crowded = byGroup.values().stream().filter(all -> all.size() > KEPT).toList();
    return delete(orphans)
        .thenCompose(_ -> Repeat.forEach(node.env().threads().bulk(), crowded, this::thin));
  }

  private CompletableFuture<Void> thin(List<Note> notes) {
    return new PartitionRecovery(node)
        .survey(notes.getFirst().group())
        .thenApply(TermNotes::termThatAllHaveReached)
        .thenCompose(
            reached ->
                delete(
                    notes.stream()
                        .sorted(Comparator.comparingLong(Note::term))
                        .limit(notes.size() - KEPT)
                        .filter(note -> note.term() <= reached)
                        .map(this::nameOf)
                        .toList()));
  }

  /** It is 0 while a replica is silent. */
  private static long termThatAllHaveReached(Survey survey) {
    return survey.replicas().stream()
        .mapToLong(PartitionRecovery.ReplicaView::lastTerm)
        .min()
        .orElse(0);
  }

  private CompletableFuture<Void> delete(List<String> names) {
    return Repeat.forEach(
        node.env().threads().bulk(),
        SWEPT_AT_ONCE,
        names,
        name -> ledger().note(name, new byte[0]));
  }

  private static Note decode(Map.Entry<String, byte[]> stored) {
    return NOTE.decode(stored.getKey(), stored.getValue());
  }

  private String nameOf(Note note) {
    return prefixOf(note.group()) + note.term();
  }

  private String prefixOf(GroupId group) {
    return PREFIX + node.settings().clusterId() + "/" + group.name() + "/";
  }

  private Ledger ledger() {
    return keys.tables().ledger();
  }
}
