package io.shredlog.erasuretopic;

import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Refusal;
import io.shredlog.env.Workers;
import io.shredlog.erasureapi.Notices;
import io.shredlog.erasureapi.People;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command.Notice;
import io.shredlog.keeper.ledger.Command.Spelling;
import io.shredlog.keeper.ledger.Erasures.Run;
import io.shredlog.keeper.ledger.Erasures.Sequel;
import io.shredlog.keeper.ledger.Erasures.Story;
import io.shredlog.keeper.ledger.Keeps.Kept;
import io.shredlog.keeper.ledger.LedgerQueries;
import io.shredlog.keeper.ledger.PurposeStates;
import io.shredlog.keeper.ledger.Terms;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Partitions;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.Purpose;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Copies the ledger to the erasure topic. Each event's offset is fixed by its erasure entry's
 * position, and a load succeeds only at the log's end, so any leader can resume and nothing is
 * written twice. An erasure entry that is no person's, or is case-blind, leaves a gap.
 */
final class Publisher {
  private static final int RUNS_AT_ONCE = 1000;
  private static final int EVENTS_PER_BATCH = 2000;

  /** A batch ends with the notice that takes it past this. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Some runs by their last positions, and their people's ids. */
  private record Page(TreeMap<Long, Story> runs, NoticeIds ids) {
    Story storyAt(long position) {
      return Objects.requireNonNull(runs.ceilingEntry(position)).getValue();
    }

    /** An entry's id or, in a run for one purpose, the exact id whose purpose it would be. */
    KeyId ownerOf(ErasureEntries entries, int index) {
      var key = new KeyId(entries.hi(index), entries.lo(index));
      String purpose = storyAt(entries.position(index)).run().termsInForce().purpose();
      return purpose == null ? key : new Purpose(purpose).ownersOf(key).getFirst();
    }

    KeyIds ownersOf(ErasureEntries entries) {
      return KeyIds.of(
          IntStream.range(0, entries.size()).mapToObj(i -> ownerOf(entries, i)).toList());
    }
  }

  private final Workers workers;
  private final LedgerClient ledger;
  private final People people;
  private final Notices notices;
  private final Partitions partitions;

  Publisher(Env env, LedgerClient ledger, People people, Notices notices, Partitions partitions) {
    this.workers = env.threads().bulk();
    this.ledger = ledger;
    this.people = people;
    this.notices = notices;
    this.partitions = partitions;
  }

  /** Publishes some of the erasure entries after a position, if there are any. */
  CompletableFuture<Void> publishAfter(String streamId, long position) {
    return ledger
        .call(LedgerQueries.STORIES, new LedgerQueries.After(position, RUNS_AT_ONCE, true, true))
        .thenCompose(
            reply ->
                reply.stories().isEmpty()
                    ? Futures.done()
                    : open(reply.stories()).thenCompose(page -> publish(streamId, page, position)));
  }

  private CompletableFuture<Page> open(List<Story> stories) {
    var runs = new TreeMap<Long, Story>();
    stories.forEach(story -> runs.put(story.run().through(), story));
    var lists = new ArrayList<CompletableFuture<List<String>>>();
    List<Run> all = stories.stream().map(Story::run).toList();
    for (int first = 0, end = 1; first < all.size(); first = end++) {
      while (end < all.size() && all.get(end).sharesNoticeWith(all.get(first))) {
        end++;
      }
      lists.add(idsOf(all.subList(first, end)));
    }
    boolean ofPurposes = all.stream().anyMatch(run -> run.termsInForce().purpose() != null);
    return Futures.all(lists)
        .thenCompose(texts -> NoticeIds.of(texts, ofPurposes, people, workers))
        .thenApply(ids -> new Page(runs, ids));
  }

  /** The ids of runs that share a notice. */
  private CompletableFuture<List<String>> idsOf(List<Run> runs) {
    Notice notice = runs.getFirst().context().notice();
    if (notice == null) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Spelling> spellings =
        runs.stream()
            .flatMap(run -> Stream.ofNullable(run.context().spellings()))
            .flatMap(List::stream)
            .toList();
    return notices
        .read(notice)
        .thenCompose(
            ids ->
                notices
                    .read(spellings, ids)
                    .thenApply(kept -> Stream.concat(ids.stream(), kept.stream()).toList()));
  }

  private CompletableFuture<Void> publish(String streamId, Page page, long after) {
    long end = page.runs.lastKey();
    if (after >= end) {
      return Futures.done();
    }
    return ledger
        .erasureEntries(after, Math.min(end, after + EVENTS_PER_BATCH))
        .thenComposeAsync(
            erasureEntries ->
                ownPositions(page, erasureEntries)
                    .thenCombineAsync(
                        keptOf(page, erasureEntries),
                        (own, kept) -> loadOf(streamId, page, erasureEntries, own, kept),
                        workers)
                    .thenCompose(this::append)
                    .thenCompose(through -> publish(streamId, page, through)),
            workers);
  }

  /** Gives the position through which it has published. */
  private CompletableFuture<Long> append(Appender.Load load) {
    return partitions
        .appender()
        .load(load)
        .thenApply(
            result -> {
              if (result.outcome() != Outcome.OK) {
                throw Refusal.unavailable("The erasure topic: " + result.outcome());
              }
              return load.endOffset();
            });
  }

  /** For each entry, the position of its person's own. It is asked for only where a keep ends. */
  private CompletableFuture<long[]> ownPositions(Page page, ErasureEntries entries) {
    if (page.runs.values().stream()
        .noneMatch(story -> story.run().termsInForce().kind() == Terms.Kind.END_OF_KEEP)) {
      return CompletableFuture.completedFuture(new long[entries.size()]);
    }
    return ledger.positionsOf(page.ownersOf(entries));
  }

  /** For each entry, what was kept of its person. */
  private CompletableFuture<IntFunction<List<Kept>>> keptOf(Page page, ErasureEntries entries) {
    List<String> purposes =
        page.runs.values().stream()
            .flatMap(story -> story.sequels().stream())
            .map(sequel -> sequel.kept().purpose())
            .distinct()
            .toList();
    if (purposes.isEmpty()) {
      return CompletableFuture.completedFuture(_ -> List.of());
    }
    var all = new ArrayList<KeyId>();
    int[] starts = new int[entries.size() + 1];
    for (int i = 0; i < entries.size(); i++) {
      all.addAll(page.ids.personOf(page.ownerOf(entries, i)));
      starts[i + 1] = all.size();
    }
    KeyIds ids = KeyIds.of(all);
    return Futures.all(
            purposes.stream()
                .map(name -> ledger.positionsOf(new Purpose(name).idsOf(ids)))
                .toList())
        .thenCombine(
            ledger.positionsOf(ids),
            (ofPurposes, own) ->
                i -> {
                  long position = entries.position(i);
                  return keptAt(
                      page.storyAt(position).sequels(),
                      purpose ->
                          IntStream.range(starts[i], starts[i + 1])
                              .filter(id -> own[id] > 0 && own[id] <= position)
                              .filter(
                                  id ->
                                      PurposeStates.outlives(
                                          ofPurposes.get(purposes.indexOf(purpose))[id], position))
                              .mapToLong(id -> own[id]));
                });
  }

  /**
   * Each purpose once, with the date that was last set for one person. An earlier life's or another
   * spelling's counts only where they have none of their own, so that no consumer purges it early.
   *
   * @param keeping the positions of their ids that still had a purpose
   */
  private static List<Kept> keptAt(List<Sequel> sequels, Function<String, LongStream> keeping) {
    record Dated(long position, Kept kept) {}
    var latest = new TreeMap<String, Dated>();
    for (Sequel sequel : sequels) {
      String purpose = sequel.kept().purpose();
      keeping
          .apply(purpose)
          .filter(sequel::mayBeOf)
          .forEach(
              at ->
                  latest.merge(
                      purpose,
                      new Dated(at, sequel.kept()),
                      (a, b) -> b.position > a.position ? b : a));
    }
    return latest.values().stream().map(Dated::kept).toList();
  }

  /** Someone who is named like a day may have that day's id, and then their own. */
  private static boolean isAnnouncedNext(Page page, ErasureEntries erasureEntries, int index) {
    String id = page.ids.textOf(new KeyId(erasureEntries.hi(index), erasureEntries.lo(index)));
    return id != null
        && id.startsWith(PersonHasher.DAY_KIND)
        && IntStream.range(index + 1, erasureEntries.size())
            .mapToObj(next -> new KeyId(erasureEntries.hi(next), erasureEntries.lo(next)))
            .filter(key -> !key.caseBlind())
            .limit(1)
            .anyMatch(key -> id.equals(page.ids.textOf(key)));
  }

  private static Appender.Load loadOf(
      String streamId,
      Page page,
      ErasureEntries erasureEntries,
      long[] own,
      IntFunction<List<Kept>> kept) {
    var events = new EventBatch();
    long through = erasureEntries.through();
    for (int i = 0; i < erasureEntries.size(); i++) {
      long position = erasureEntries.position(i);
      if (events.sizeBytes() > BATCH_BYTES) {
        through = position - 1;
        break;
      }
      Run run = page.storyAt(position).run();
      Notice notice = run.context().notice();
      KeyId key = page.ownerOf(erasureEntries, i);
      boolean isPerson =
          switch (run.termsInForce().kind()) {
            case PEOPLE, START, ANONYMOUS, REPEAT ->
                !key.caseBlind() && !isAnnouncedNext(page, erasureEntries, i);
            case PURPOSE, OVERRIDE -> page.ids.textOf(key) != null;
            case END_OF_KEEP -> own[i] > 0;
          };
      // A run may have only case-blind ids, and a commit must be able to reach its end.
      if (notice != null && (isPerson || position == run.through())) {
        events.add(
            Topic.eventOf(
                position, page.ids.textOf(key), own[i], run, kept.apply(i), notice.secret()));
      }
    }
    List<ByteBuffer> batches =
        events.count() == 0
            ? List.of()
            : List.of(new BatchWriter(Compression.NONE).addAll(events).endBatch().buffer());
    return new Appender.Load(
        streamId, Topic.PARTITION, erasureEntries.after(), batches, through, false);
  }
}
