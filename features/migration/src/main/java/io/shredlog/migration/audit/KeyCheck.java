package io.shredlog.migration.audit;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.env.Workers;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keyshards.KeyProof;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.LedgerEnd;
import io.shredlog.keyshards.TableMark;
import io.shredlog.migration.history.BackfillState;
import io.shredlog.migration.history.History;
import io.shredlog.migration.history.RangeRef;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import io.shredlog.migration.work.CatchUp;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.raft.core.Terms;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Before the plaintext goes, each living person in a range must have a key, and no erased person
 * may. The shards prove that for a whole partition, given the tables that its audits had their keys
 * from. Failing that, they are asked about each person, past all caches and with erasure entries
 * aside.
 */
public final class KeyCheck {
  private static final int IDS_PER_QUESTION = 16_384;
  private static final int PAGE_BYTES = 448 << 10;

  /** A shard may learn of an erasure entry a little later than this node. */
  private static final Duration SETTLING = Duration.ofMillis(100);

  private static final int SETTLING_TRIES = 100;

  private final NodeContext node;
  private final Loop loop;
  private final Keys keys;
  private final LedgerEnd ledgerEnd;
  private final Workers bulk;

  public KeyCheck(NodeContext node, Loop loop, Keys keys, LedgerEnd ledgerEnd) {
    this.ledgerEnd = ledgerEnd;
    this.node = node;
    this.loop = loop;
    this.keys = keys;
    this.bulk = node.env().threads().bulk();
  }

  /** The ranges that need no further check. It fails as {@link #everyKeyExists} does. */
  public CompletableFuture<BitSet> provenRanges(History history, BackfillState build) {
    var traced = new BitSet();
    IntStream.range(0, build.ranges().size())
        .filter(index -> build.ranges().get(index).traced())
        .forEach(traced::set);
    return prove(history, build.keySources(), SETTLING_TRIES)
        .thenApply(proof -> proof.holds() ? traced : new BitSet());
  }

  private CompletableFuture<KeyProof> prove(History history, List<TableMark> marks, int triesLeft) {
    Migration migration = CatchUp.migrationOf(history, node.metadata().image());
    if (migration == null || migration.stage() != Stage.CHECKING) {
      return CompletableFuture.failedFuture(Refusal.conflict("Retirement is not under way here."));
    }
    // The last entry was made no sooner than this attempt at retirement began, and a partition that
    // has been recovered since makes an attempt of its own in each term.
    long term = history.partition().replica().status().term();
    String occasion =
        "%s@%d/%d/%d"
            .formatted(
                history.streamId(),
                migration.journal().isEmpty() ? 0 : migration.journal().getLast().epochMillis(),
                Terms.recoveries(term) > 0 ? term : 0,
                migration.orders().round());
    return keys.prove(occasion, marks)
        .thenCompose(
            proof ->
                proof.lingering() == 0
                    ? CompletableFuture.completedFuture(proof)
                    : settle(history, triesLeft)
                        .thenCompose(_ -> prove(history, marks, triesLeft - 1)));
  }

  /**
   * Whether every living person in the file has a key. It raises an alarm, and fails as
   * unavailable, for as long as an erased person's key can be unwrapped.
   */
  public CompletableFuture<Boolean> everyKeyExists(History history, RangeRef file) {
    return prove(history, List.of(), SETTLING_TRIES)
        .thenCompose(
            proof ->
                proof.keyless().size() >= KeyProof.MOST_KEYLESS
                    ? Repeat.STOP
                    : everyKeyExists(history, file, proof.keyless()));
  }

  /** The replicas may still unwrap the {@code doomed} keys, but the keepers no longer can. */
  private CompletableFuture<Boolean> everyKeyExists(
      History history, RangeRef file, List<KeyId> doomed) {
    return history
        .partition()
        .largeEvents()
        .run(
            bulk,
            limit -> {
              if (keys.keysWereLost() || wasTraced(history, file)) {
                keys.dropBulkKeys();
                return confirmAll(history, doomed, envelopes(history, file, limit, new Opening()))
                    .thenComposeAsync(
                        exist -> exist ? everyEnvelopeOpens(history, file, limit) : Repeat.STOP,
                        bulk);
              }
              return confirmAll(history, doomed, envelopes(history, file, limit, new Opening()));
            });
  }

  /** A traced range is here only because its proof failed, so its keys may have been replaced. */
  private static boolean wasTraced(History history, RangeRef file) {
    BackfillState build = history.build(file.generation());
    return build == null || build.ranges().get(file.index()).traced();
  }

  /** Someone whose key was lost may have a new one by now, which opens nothing of theirs here. */
  private CompletableFuture<Boolean> everyEnvelopeOpens(
      History history, RangeRef file, int largestEventBytes) {
    var opening = new Opening();
    var opened = new EventBatch();
    var people = new KeyBatch();
    Predicate<KeyBatch> addPage = envelopes(history, file, largestEventBytes, opening);
    return Repeat.on(
            bulk,
            () ->
                opening.metLostKey() || !addPage.test(people.clear())
                    ? Repeat.STOP
                    : keys.resolve(people, Keys.Need.FIND, Keys.Urgency.BULK)
                        .thenRunAsync(
                            () -> {
                              people.setKeysWereLost(true);
                              opening.open(true, opened.clear());
                            },
                            bulk)
                        .thenApply(_ -> true))
        .whenComplete((_, _) -> people.clear())
        .thenApply(_ -> !opening.metLostKey())
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof UnopenableException
                    ? Repeat.STOP
                    : CompletableFuture.failedFuture(failure));
  }

  /** Adds the key ids of the file's next page to a batch, and says whether there was one. */
  private static Predicate<KeyBatch> envelopes(
      History history, RangeRef file, int largestEventBytes, Opening opening) {
    var events = new EventBatch();
    long[] next = {file.from()};
    return people -> {
      if (next[0] >= file.to()) {
        return false;
      }
      StoredPage page =
          history
              .rangeFiles()
              .page(
                  file,
                  next[0],
                  PAGE_BYTES,
                  LargeEvents.admitting(largestEventBytes),
                  history.partition()::hasher);
      var stored = new StoredEvents(page, next[0], file.to(), largestEventBytes);
      events.clear();
      if (stored.hasMore()) {
        stored.decode(events, EventBatch.WINDOW_BYTES);
      }
      opening.collect(events, people);
      next[0] = stored.position();
      return true;
    };
  }

  private CompletableFuture<Boolean> confirmAll(
      History history, List<KeyId> doomed, Predicate<KeyBatch> addMore) {
    var people = new KeyBatch();
    boolean[] sound = {true};
    return Repeat.on(
            bulk,
            () -> {
              people.clear();
              boolean more = true;
              while (more && people.size() < IDS_PER_QUESTION) {
                more = addMore.test(people);
              }
              boolean again = more;
              boolean safe = doomed.stream().allMatch(id -> people.indexOf(id.hi(), id.lo()) < 0);
              return (safe ? confirm(history, people, SETTLING_TRIES) : Repeat.STOP)
                  .thenApply(
                      exist -> {
                        sound[0] = exist;
                        return exist && again;
                      });
            })
        .thenApply(_ -> sound[0]);
  }

  private CompletableFuture<Boolean> confirm(History history, KeyBatch people, int triesLeft) {
    return keys.confirm(people)
        .thenComposeAsync(
            answers -> {
              var keyless = new KeyBatch();
              var lingering = new KeyBatch();
              for (int entry = 0; entry < people.size(); entry++) {
                boolean erased = isErased(people, entry);
                if (erased == (answers[entry] == KeyInspector.HAS_KEY)) {
                  (erased ? lingering : keyless).add(people.hi(entry), people.lo(entry));
                }
              }
              return areAllErased(keyless)
                  .thenCompose(
                      explained ->
                          explained && lingering.size() > 0
                              ? confirmLater(history, lingering, triesLeft)
                              : CompletableFuture.completedFuture(explained));
            },
            bulk);
  }

  private CompletableFuture<Boolean> areAllErased(KeyBatch people) {
    return people.size() == 0
        ? CompletableFuture.completedFuture(true)
        : ledgerEnd
            .reach()
            .thenApply(
                _ -> IntStream.range(0, people.size()).allMatch(entry -> isErased(people, entry)));
  }

  private CompletableFuture<Boolean> confirmLater(History history, KeyBatch erased, int triesLeft) {
    return settle(history, triesLeft).thenCompose(_ -> confirm(history, erased, triesLeft - 1));
  }

  private CompletableFuture<?> settle(History history, int triesLeft) {
    if (triesLeft > 0) {
      return loop.sleep(SETTLING);
    }
    String message =
        "An erased person's key can still be unwrapped, so retirement waits. Check that the key shards can reach the keepers.";
    node.alarms()
        .raise(Alarm.of("erased-key-lives", message).onStream(history.partition().id().stream()));
    throw Refusal.unavailable(message);
  }

  private boolean isErased(KeyBatch people, int entry) {
    return keys.erasedAt(people.hi(entry), people.lo(entry)) != 0;
  }
}
