package io.shredlog.imports;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Recipients;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.groups.CommittedOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.GroupState;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source's committed offsets into the groups that this node coordinates, every second
 * and on demand. Passes run one at a time, so an older offset never overwrites a newer.
 */
final class GroupFollower implements ImportTask {
  /** How long a group that got no answer is asked for again, once its consumers have given up. */
  private static final long ASKING_NANOS = Duration.ofMinutes(1).toNanos();

  /** Longer than the usual session of a member. */
  private static final long WRITE_ALL_NANOS = Duration.ofMinutes(2).toNanos();

  private static final String GONE =
      "The source no longer has it. If that was for a replay, delete the group here too.";

  /**
   * What one pass found.
   *
   * @param failure why nothing was learnt from the source, if so
   * @param doubts for each group whose position here may not be the source's, why
   * @param reading the groups that have a position at the source, and may go on reading there
   * @param offsets the positions that were read; absent between nodes
   * @param gone the doubtful groups whose positions the source has dropped; absent before 0.4.0
   */
  record Pass(
      @Nullable String failure,
      Map<String, String> doubts,
      List<String> reading,
      @Nullable List<Committed> offsets,
      @Nullable Set<String> gone) {
    static Pass failed(String why) {
      return new Pass(why, Map.of(), List.of(), null, null);
    }

    /** A group that was accepted by name before its position went needs the word again. */
    boolean excuses(String group, Import.Groups word) {
      return (gone != null && gone.contains(group)) ? word.allAccepted() : word.accepts(group);
    }

    /** Counts as reading every group that has events left. A batch job has no members meanwhile. */
    Pass withUnfinished(List<Long> starts, List<Long> ends) {
      Map<String, List<Long>> positions = new TreeMap<>();
      for (Committed at : Objects.requireNonNullElse(offsets, List.<Committed>of())) {
        positions
            .computeIfAbsent(at.group(), _ -> new ArrayList<>(starts))
            .set(at.partition(), at.offset());
      }
      positions
          .values()
          .removeIf(at -> IntStream.range(0, ends.size()).allMatch(n -> at.get(n) >= ends.get(n)));
      var all = Stream.concat(reading.stream(), positions.keySet().stream()).distinct().toList();
      return new Pass(failure, doubts, all, null, gone);
    }
  }

  private final NodeContext node;
  private final SourceTopic source;
  private final Import row;
  private final CommittedOffsets book;
  private final MovedGroups moved;
  private final MovedGroups keeping;
  private final Semaphore demand = new Semaphore(0);
  private long allWrittenAtNanos = System.nanoTime();

  // Guarded by this. The source doesn't list every group, so the wanted ones are asked for by name.
  private final Map<String, Long> wantedAtNanos = new HashMap<>();
  private CompletableFuture<Pass> nextPass = new CompletableFuture<>();
  private @Nullable Pass failing;

  GroupFollower(NodeContext node, SourceTopic source, Import row, CommittedOffsets book) {
    this.node = node;
    this.moved = MovedGroups.committed(node.metadata(), row);
    this.keeping = MovedGroups.keeping(node.metadata(), row);
    this.source = source;
    this.row = row;
    this.book = book;
  }

  /**
   * Gives a pass that starts after this call and covers these groups, or one that has just failed.
   */
  synchronized CompletableFuture<Pass> refresh(Collection<String> groups) {
    groups.forEach(group -> wantedAtNanos.put(group, System.nanoTime()));
    demand.release();
    return failing == null ? nextPass.copy() : CompletableFuture.completedFuture(failing);
  }

  @Override
  public void step() throws InterruptedException {
    CompletableFuture<Pass> promised;
    Map<String, Long> wanted;
    synchronized (this) {
      demand.drainPermits();
      promised = nextPass;
      nextPass = new CompletableFuture<>();
      wantedAtNanos.values().removeIf(nanos -> System.nanoTime() - nanos > ASKING_NANOS);
      wanted = Map.copyOf(wantedAtNanos);
    }
    try {
      Pass pass = follow(wanted.keySet());
      synchronized (this) {
        failing = null;
        wanted.forEach(
            (group, nanos) -> {
              if (!pass.doubts().containsKey(group)) {
                wantedAtNanos.remove(group, nanos);
              }
            });
      }
      promised.complete(pass);
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        promised.completeExceptionally(e);
        throw e;
      }
      Pass failed =
          Pass.failed(
              e instanceof ImportStopped stop ? stop.getMessage() : source.explain(e).getMessage());
      synchronized (this) {
        failing = failed;
      }
      promised.complete(failed);
      throw e;
    }
    if (demand.tryAcquire(1, SECONDS)) {
      // Lets a crowd of arriving consumers share one pass.
      Thread.sleep(10);
    }
  }

  private Pass follow(Set<String> wanted) {
    // If this fails, the next pass names the same groups.
    moved.note(source.await(book.movedHere(row.stream())));
    Set<Committed> copies = Set.copyOf(source.await(book.copiedHere(row.stream())));
    Set<String> copied = copies.stream().map(Committed::group).collect(Collectors.toSet());
    Set<String> assigned = Set.copyOf(source.await(book.assignedHere(row.stream())));
    keeping.note(assigned);
    // After promotion the topic may go, and its positions with it, so none is missed.
    Set<String> expected = row.finalOffsets() == null ? copied : Set.of();
    Set<String> groups = new HashSet<>(wanted);
    groups.addAll(expected);
    Set<String> withMembers = new HashSet<>();
    for (GroupListing listed : source.groups()) {
      if (book.holds(listed.groupId())) {
        groups.add(listed.groupId());
      }
      if (listed.groupState().orElse(null) != GroupState.EMPTY) {
        withMembers.add(listed.groupId());
      }
    }
    groups.removeIf(moved::has);
    Map<String, String> doubts = new TreeMap<>();
    List<Committed> found = groups.isEmpty() ? List.of() : read(groups, doubts);
    source.requireUnchanged(row);
    List<Committed> offsets = found.stream().filter(at -> at.offset() != Committed.NONE).toList();
    Set<String> placed = offsets.stream().map(Committed::group).collect(Collectors.toSet());
    var _ = Recipients.noteSourceReaders(node.metadata(), String.valueOf(row.streamId()), placed);
    // One that commits at the source again has gone back there.
    keeping.drop(groupsOf(offsets, at -> !copies.contains(at) && !assigned.contains(at.group())));
    Set<String> gone = goneAmong(found, copies);
    gone.removeIf(
        group -> !expected.contains(group) || assigned.contains(group) || keeping.has(group));
    gone.forEach(group -> doubts.put(group, GONE));
    Set<String> due = new HashSet<>(wanted);
    due.addAll(dueUnasked(offsets, withMembers, copied));
    for (String group : source.await(book.follow(offsets, due))) {
      doubts.put(group, "Its position could not be stored here yet.");
    }
    doubts.keySet().removeAll(source.await(book.movedAmong(doubts.keySet(), row.stream())));
    return new Pass(
        null, doubts, placed.stream().filter(withMembers::contains).toList(), offsets, gone);
  }

  /**
   * The groups with a copied position that the source no longer has. It may have been tidied away,
   * or deleted for a replay. Either guess can skip events, so the copy stays and its group waits.
   */
  private static Set<String> goneAmong(List<Committed> found, Set<Committed> copies) {
    Set<Committed> lacking = copies.stream().map(Committed::withdrawn).collect(Collectors.toSet());
    return groupsOf(found, lacking::contains);
  }

  private static Set<String> groupsOf(List<Committed> offsets, Predicate<Committed> which) {
    return offsets.stream()
        .filter(which)
        .map(Committed::group)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * The groups to write even if they have members here, for other streams. Such a write keeps a
   * dead member alive, so one that is still reading at the source is written only now and then,
   * once it has a position here.
   */
  private Set<String> dueUnasked(
      List<Committed> offsets, Set<String> withMembers, Set<String> copied) {
    List<Long> ends = row.finalOffsets();
    Set<String> due = offsets.stream().map(Committed::group).collect(Collectors.toSet());
    if (System.nanoTime() - allWrittenAtNanos > WRITE_ALL_NANOS) {
      allWrittenAtNanos = System.nanoTime();
      return due;
    }
    offsets.stream()
        .filter(at -> withMembers.contains(at.group()) && copied.contains(at.group()))
        .filter(at -> ends == null || at.offset() < ends.get(at.partition()))
        .forEach(at -> due.remove(at.group()));
    return due;
  }

  /**
   * The groups' offsets under the stream's name, with {@link Committed#NONE} where they have none.
   * One group's refusal doesn't hold up the rest.
   */
  private List<Committed> read(Set<String> groups, Map<String, String> doubts) {
    int partitions = row.startOffsets().size();
    var answers = source.groupOffsets(partitions, groups);
    List<Committed> offsets = new ArrayList<>();
    for (String group : groups) {
      var answer = answers.partitionsToOffsetAndMetadata(group);
      if (source.isDenied(answer)) {
        doubts.put(group, "The source denies the import Describe on it.");
        continue;
      }
      try {
        var positions = source.await(answer);
        if (positions.size() < partitions) {
          doubts.put(group, "A transaction at the source is committing its position.");
        }
        positions.forEach(
            (partition, at) -> {
              if (at != null) {
                long offset = row.positionHere(partition.partition(), at.offset());
                offsets.add(
                    new Committed(
                        group, row.stream(), partition.partition(), offset, at.metadata()));
              } else {
                offsets.add(
                    new Committed(group, row.stream(), partition.partition(), Committed.NONE, ""));
              }
            });
      } catch (Refusal unanswered) {
        doubts.put(group, unanswered.getMessage());
      }
    }
    return offsets;
  }

  @Override
  public synchronized void reset() {
    if (failing == null) {
      nextPass.completeExceptionally(
          Refusal.unavailable("The import has just changed. Try again."));
    } else {
      nextPass.complete(failing);
    }
    nextPass = new CompletableFuture<>();
  }
}
