package io.shredlog.imports.work;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Refusal;
import io.shredlog.imports.Import;
import io.shredlog.imports.MovedGroups;
import io.shredlog.imports.Setbacks;
import io.shredlog.imports.source.Source;
import io.shredlog.imports.source.SourceGroups;
import io.shredlog.kafka.groups.CommittedOffsets;
import io.shredlog.kafka.groups.CommittedOffsets.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Copies the source's committed offsets into the groups that this node coordinates, every second
 * and on demand. Passes run one at a time, so an older offset never overwrites a newer.
 */
public final class GroupFollower implements ImportTask {
  /** How long a group that got no answer is asked for again, once its consumers have given up. */
  private static final long ASKING_NANOS = Duration.ofMinutes(1).toNanos();

  /** Longer than the usual session of a member. */
  private static final long WRITE_ALL_NANOS = Duration.ofMinutes(2).toNanos();

  /** The group is rebalancing or committing here, or its shard is slow. */
  private static final String UNSTORED = "Its position could not be stored here yet.";

  private static final String COMMITTING =
      "A transaction at the source is committing its position.";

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
  public record Pass(
      @Nullable String failure,
      Map<String, String> doubts,
      List<String> reading,
      @Nullable List<Committed> offsets,
      @Nullable Set<String> gone) {
    public static Pass failed(String why) {
      return new Pass(why, Map.of(), List.of(), null, null);
    }

    /** Without those that any busy group has now and then. */
    public Pass withLastingDoubts() {
      var lasting = new TreeMap<>(doubts);
      lasting.values().removeAll(Set.of(UNSTORED, COMMITTING));
      return new Pass(failure, lasting, reading, null, gone);
    }

    public boolean leftSomeUnstored() {
      return doubts.containsValue(UNSTORED);
    }

    /** A group that was accepted by name before its position went needs the word again. */
    public boolean excuses(String group, Import.Groups word) {
      return (gone != null && gone.contains(group)) ? word.allAccepted() : word.accepts(group);
    }

    /** Counts as reading every group that has events left. A batch job has no members meanwhile. */
    public Pass withUnfinished(List<Long> starts, List<Long> ends) {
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

  private record Reading(String stream, String group) {}

  private final NodeContext node;
  private final Source source;
  private final Supplier<List<Import>> imports;
  private final CommittedOffsets book;
  private final Semaphore demand = new Semaphore(0);
  private long allWrittenAtNanos = System.nanoTime();

  // Guarded by this. The source doesn't list every group, so the wanted ones are asked for by name.
  private final Map<Reading, Long> wantedAtNanos = new HashMap<>();
  private CompletableFuture<Map<String, Pass>> nextPasses = new CompletableFuture<>();
  private Map<Import, Pass> failing = Map.of();

  GroupFollower(
      NodeContext node, Source source, Supplier<List<Import>> imports, CommittedOffsets book) {
    this.node = node;
    this.source = source;
    this.imports = imports;
    this.book = book;
  }

  /**
   * Gives a pass that starts after this call and covers these groups, or one that has just failed.
   */
  synchronized CompletableFuture<Pass> refresh(Import row, Collection<String> groups) {
    groups.forEach(group -> wantedAtNanos.put(new Reading(row.stream(), group), System.nanoTime()));
    demand.release();
    Pass failed = failing.get(row);
    return failed != null
        ? CompletableFuture.completedFuture(failed)
        : nextPasses.thenApply(
            passes ->
                Optional.ofNullable(passes.get(row.stream())).orElseThrow(GroupFollower::changed));
  }

  private static Refusal changed() {
    return Refusal.unavailable("The import has just changed. Try again.");
  }

  @Override
  public void step(Setbacks setbacks) throws InterruptedException {
    CompletableFuture<Map<String, Pass>> promised;
    Map<Reading, Long> wanted;
    synchronized (this) {
      demand.drainPermits();
      promised = nextPasses;
      nextPasses = new CompletableFuture<>();
      wantedAtNanos.values().removeIf(nanos -> System.nanoTime() - nanos > ASKING_NANOS);
      wanted = Map.copyOf(wantedAtNanos);
    }
    List<Import> rows = imports.get();
    Map<String, Pass> passes = new HashMap<>();
    try {
      follow(rows, wanted.keySet(), passes, setbacks);
    } catch (RuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        rows.forEach(row -> passes.put(row.stream(), failure(row, e)));
      }
      throw e;
    } finally {
      remember(rows, wanted, passes);
      promised.complete(passes);
    }
    if (demand.tryAcquire(1, SECONDS)) {
      // Lets a crowd of arriving consumers share one pass.
      Thread.sleep(10);
    }
  }

  private Pass failure(Import row, RuntimeException cause) {
    return Pass.failed(source.explain(row.topic(), cause).getMessage());
  }

  private synchronized void remember(
      List<Import> rows, Map<Reading, Long> wanted, Map<String, Pass> passes) {
    failing = new HashMap<>();
    for (Import row : rows) {
      Pass pass = passes.get(row.stream());
      if (pass != null && pass.failure != null) {
        failing.put(row, pass);
      }
    }
    wanted.forEach(
        (reading, nanos) -> {
          Pass pass = passes.get(reading.stream);
          if (pass != null && pass.failure == null && !pass.doubts.containsKey(reading.group)) {
            wantedAtNanos.remove(reading, nanos);
          }
        });
  }

  /** Asks which topics each group has read, and then for its settled positions in those. */
  private void follow(
      List<Import> rows, Set<Reading> wanted, Map<String, Pass> passes, Setbacks setbacks) {
    Map<String, Standing> here = source.await(book.standingsHere());
    Map<String, Following> byStream = new HashMap<>();
    rows.forEach(
        row ->
            byStream.put(
                row.stream(),
                new Following(row, here.getOrDefault(row.stream(), Standing.none()))));
    wanted.forEach(
        one -> Optional.ofNullable(byStream.get(one.stream)).ifPresent(of -> of.want(one.group)));

    Collection<GroupListing> listed = source.groups().list();
    Map<String, String> unanswered = new HashMap<>();
    var placed =
        source
            .groups()
            .placedByTopic(
                listed.stream().map(GroupListing::groupId).filter(book::holds).toList(),
                unanswered);
    Map<String, List<TopicPartition>> asked = new HashMap<>();
    byStream.values().forEach(of -> of.ask(placed.getOrDefault(of.row.topic(), Set.of()), asked));
    asked.keySet().removeAll(unanswered.keySet());
    var positions = source.groups().positions(asked, unanswered);
    source.requireWhole(
        rows,
        new Setbacks(
            (row, cause) -> {
              byStream.remove(row.stream());
              passes.put(row.stream(), failure(row, cause));
              setbacks.add(row, cause);
            }));

    Set<String> withMembers = SourceGroups.withMembers(listed);
    boolean allDue = System.nanoTime() - allWrittenAtNanos > WRITE_ALL_NANOS;
    allWrittenAtNanos = allDue ? System.nanoTime() : allWrittenAtNanos;
    byStream
        .values()
        .forEach(of -> of.take(positions, unanswered, allDue ? Set.of() : withMembers));
    write(byStream);
    byStream.forEach((stream, of) -> passes.put(stream, of.pass(withMembers)));
  }

  private void write(Map<String, Following> byStream) {
    Function<Committed, Following> owner = at -> Objects.requireNonNull(byStream.get(at.stream()));
    // A group may have moved here, and been deleted, while the source was being asked.
    List<Committed> offsets =
        byStream.values().stream()
            .flatMap(of -> of.offsets.stream().filter(at -> !of.hasLeftSource(at.group())))
            .toList();
    for (Committed missed :
        source.await(book.follow(offsets, at -> owner.apply(at).due.contains(at.group())))) {
      owner.apply(missed).doubts.put(missed.group(), UNSTORED);
    }
    if (byStream.values().stream().anyMatch(of -> !of.doubts.isEmpty())) {
      Map<String, Standing> now = source.await(book.standingsHere());
      byStream.forEach(
          (stream, of) ->
              of.doubts.keySet().removeAll(now.getOrDefault(stream, Standing.none()).moved()));
    }
  }

  /** One import's part of a pass. */
  private final class Following {
    final Import row;
    final Standing here;
    final MovedGroups moved;
    final MovedGroups keeping;
    final Set<String> copied;

    /** The groups whose positions are read. */
    final Set<String> groups = new HashSet<>();

    /** The groups to write even if they have members here. */
    final Set<String> due = new HashSet<>();

    final Map<String, String> doubts = new TreeMap<>();
    List<Committed> offsets = List.of();
    Set<String> gone = Set.of();

    Following(Import row, Standing here) {
      this.row = row;
      this.here = here;
      moved = MovedGroups.committed(node.metadata(), row);
      keeping = MovedGroups.keeping(node.metadata(), row);
      copied = groupsOf(here.copies(), _ -> true);
      // If these fail, the next pass names the same groups.
      var _ = moved.note(here.moved());
      var _ = keeping.note(here.assigned());
    }

    boolean hasLeftSource(String group) {
      return moved.mayHaveDeleted(group) || (moved.has(group) && here.moved().contains(group));
    }

    void want(String group) {
      groups.add(group);
      due.add(group);
    }

    /** After promotion the topic may go, and its positions with it, so none is missed. */
    Set<String> expected() {
      return row.finalOffsets() == null ? copied : Set.of();
    }

    List<TopicPartition> partitions() {
      return Source.partitionsOf(row.topic(), Import.topicsOf(List.of(row))).toList();
    }

    void ask(Set<String> placed, Map<String, List<TopicPartition>> asked) {
      groups.addAll(placed);
      groups.addAll(expected());
      groups.removeIf(this::hasLeftSource);
      groups.forEach(
          group -> asked.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(partitions()));
    }

    void take(
        Map<String, Map<TopicPartition, OffsetAndMetadata>> positions,
        Map<String, String> unanswered,
        Set<String> active) {
      doubts.putAll(unanswered);
      doubts.keySet().removeIf(this::hasLeftSource);
      List<Committed> found = new ArrayList<>();
      groups.stream()
          .filter(positions::containsKey)
          .forEach(group -> read(group, positions.getOrDefault(group, Map.of()), found));
      offsets = found.stream().filter(at -> at.offset() != Committed.NONE).toList();
      var _ =
          Recipients.noteSourceReaders(
              node.metadata(), String.valueOf(row.streamId()), groupsOf(offsets, _ -> true));
      // One that commits at the source again has gone back there.
      keeping.drop(
          groupsOf(
              offsets, at -> !here.copies().contains(at) && !here.assigned().contains(at.group())));
      gone = goneAmong(found, here.copies());
      gone.removeIf(
          group ->
              !expected().contains(group) || here.assigned().contains(group) || keeping.has(group));
      gone.forEach(group -> doubts.put(group, GONE));
      due.addAll(dueUnasked(active));
    }

    /**
     * Adds a group's offsets under the stream's name, with {@link Committed#NONE} where it has
     * none.
     */
    void read(
        String group, Map<TopicPartition, OffsetAndMetadata> positions, List<Committed> found) {
      for (TopicPartition partition : partitions()) {
        int index = partition.partition();
        OffsetAndMetadata at = positions.get(partition);
        if (at != null) {
          found.add(
              new Committed(
                  group, row.stream(), index, row.positionHere(index, at.offset()), at.metadata()));
        } else if (positions.containsKey(partition)) {
          found.add(new Committed(group, row.stream(), index, Committed.NONE, ""));
        } else {
          doubts.put(group, COMMITTING);
        }
      }
    }

    /**
     * The groups to write even if they have members here, for other streams. Such a write keeps a
     * dead member alive, so one that is still reading at the source is written only now and then,
     * once it has a position here.
     */
    Set<String> dueUnasked(Set<String> active) {
      List<Long> ends = row.finalOffsets();
      Set<String> unasked = groupsOf(offsets, _ -> true);
      offsets.stream()
          .filter(at -> active.contains(at.group()) && copied.contains(at.group()))
          .filter(at -> ends == null || at.offset() < ends.get(at.partition()))
          .forEach(at -> unasked.remove(at.group()));
      return unasked;
    }

    Pass pass(Set<String> withMembers) {
      return new Pass(
          null,
          doubts,
          List.copyOf(groupsOf(offsets, at -> withMembers.contains(at.group()))),
          offsets,
          gone);
    }
  }

  /**
   * The groups with a copied position that the source no longer has. It may have been tidied away,
   * or deleted for a replay. Either guess can skip events, so the copy stays and its group waits.
   */
  private static Set<String> goneAmong(List<Committed> found, Set<Committed> copies) {
    Set<Committed> lacking = copies.stream().map(Committed::withdrawn).collect(Collectors.toSet());
    return groupsOf(found, lacking::contains);
  }

  private static Set<String> groupsOf(Collection<Committed> offsets, Predicate<Committed> which) {
    return offsets.stream()
        .filter(which)
        .map(Committed::group)
        .collect(Collectors.toCollection(HashSet::new));
  }

  @Override
  public synchronized void reset() {
    Map<String, Pass> failed = new HashMap<>();
    failing.forEach((row, pass) -> failed.put(row.stream(), pass));
    nextPasses.complete(failed);
    nextPasses = new CompletableFuture<>();
  }
}
