package io.shredlog.migration.control;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.marks.KeyFilter;
import io.shredlog.cluster.placement.StreamOnDisk;
import io.shredlog.cluster.readers.Recipients;
import io.shredlog.env.Loop;
import io.shredlog.env.Timer;
import io.shredlog.keyshards.Restoring;
import io.shredlog.migration.audit.MisplacedSearch;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import io.shredlog.migration.model.Reassignments;
import io.shredlog.migration.upgrade.EarlierActions;
import io.shredlog.migration.upgrade.SecondSearch;
import io.shredlog.partitions.GuessedKeys;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The controller's duty: it has each stream that is amended, or is from an earlier release,
 * searched for {@link MisplacedValues}, and keeps their copy listed for as long as there are any.
 * Runs on the loop.
 */
public final class MisplacedCheck {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** An erasure or another backfill may have removed what was found. */
  private static final Duration SEARCH_AGAIN_AFTER = Duration.ofMinutes(1);

  /** A long search is followed by a rest this many times as long. */
  private static final int REST_FACTOR = 10;

  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  /**
   * @param deletedAny whether events that the search was for have been deleted
   * @param holders the keys that have other people's values, if it was for those too
   */
  private record Result(
      boolean found, boolean whole, boolean deletedAny, @Nullable KeyFilter holders) {

    Result and(MisplacedSearch.Answer answer) {
      return new Result(
          found || answer.found(),
          whole && answer.whole(),
          deletedAny || answer.deletedBefore() > 0,
          holders == null
              ? null
              : new KeyFilter(Objects.requireNonNull(answer.holders())).addAll(holders));
    }
  }

  private final NodeContext node;
  private final Loop loop;

  /** By stream id, with the answers that its search has had. */
  private final Map<String, AtomicLong> busy = new HashMap<>();

  private final Map<String, Long> restUntilNanos = new HashMap<>();
  private boolean leading;

  public MisplacedCheck(NodeContext node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void start() {
    node.metadata().whileLeading(loop, this::lead);
  }

  private Timer lead() {
    leading = true;
    Timer ticks = loop.every(TICK, this::tick);
    // At once, so that a new cluster's first streams don't pass for inherited.
    Timer watch = node.metadata().watch(loop, this::noteInheritance);
    return () -> {
      leading = false;
      ticks.cancel();
      watch.cancel();
    };
  }

  private void noteInheritance(Image image) {
    if (!MisplacedValues.knowsInheritance(image)) {
      occupy(
          "",
          () -> node.metadata().update(MisplacedCheck::inheritAll).thenRunAsync(this::tick, loop));
    } else if (SecondSearch.isDue(image)) {
      occupy("", () -> SecondSearch.order(node).thenRunAsync(this::tick, loop));
    }
  }

  private static void inheritAll(MetadataEdit tx) {
    if (!MisplacedValues.knowsInheritance(tx)) {
      MisplacedValues.noteInheritance(tx);
      SecondSearch.close(tx);
    }
  }

  private void tick() {
    Image image = node.metadata().image();
    noteInheritance(image);
    // A stream that is being restored has yet to get its events.
    if (!MisplacedValues.knowsInheritance(image) || Restoring.isLoading(image)) {
      return;
    }
    // A search's result concerns the consumers that the trail names.
    if (image.get(PlaintextCopy.TABLE, PlaintextCopy.UNREAD_TRAIL.id()) != null) {
      occupy("", () -> EarlierActions.note(node).thenRunAsync(this::tick, loop));
      return;
    }
    restUntilNanos.keySet().removeIf(id -> MisplacedValues.copyOf(image, id) == null);

    for (PlaintextCopy copy : MisplacedValues.deletedUnsearched(image)) {
      String id = Objects.requireNonNull(copy.streamId());
      occupy(id, () -> node.metadata().update(tx -> MisplacedValues.giveUpSearch(tx, id)));
    }
    for (String id : MisplacedValues.ofDeletedStreams(image)) {
      occupy(id, () -> node.metadata().update(tx -> MisplacedValues.unlistDeleted(tx, id)));
    }
    for (String id : GuessedKeys.settled(image)) {
      occupy(id, () -> node.metadata().update(tx -> GuessedKeys.unlistIfSettled(tx, id)));
    }
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      OrderedPolicy ordered = OrderedPolicy.inForce(image, stream);
      if (Reassignments.areUnnoted(image, stream)) {
        occupy(
            stream.id(),
            () -> node.metadata().update(tx -> Reassignments.noteUnnoted(tx, stream.id())));
      } else if (ordered != null
          && (ordered.amended()
              || isInherited(image, stream)
              || Reassignments.awaitSearch(image, stream))) {
        consider(image, stream, ordered.policy().version());
      }
    }
  }

  private static boolean isInherited(Rows rows, StreamInfo stream) {
    return !MisplacedValues.isSound(rows, stream);
  }

  private void consider(Image image, StreamInfo stream, int version) {
    MisplacedValues searched = image.get(MisplacedValues.TABLE, stream.id());
    PlaintextCopy copy = MisplacedValues.copyOf(image, stream.id());
    boolean known = searched != null && searched.searchedVersion() == version;
    boolean standing = copy != null && copy.writtenOff() == null;
    if (known && standing) {
      String message =
          "Erasures wait at key-destroyed, because some values are under the wrong key or in the clear. An amendment gave them to someone after they were sealed, or an earlier release misread them or sealed them under everyone in their event. Erasing the person whose key has such a value is refused, since it would destroy that while its owner lives. Declare any field that `shredlog policy check` refuses. If erasures still wait, finish any migration under way, and run `shredlog migrate run %s` with its present policy."
              .formatted(stream.name());
      node.alarms()
          .raise(
              Alarm.of("erasure-held-by-amendment", message).onStream(stream.name()),
              TICK.multipliedBy(5));
    }
    long began = now();
    boolean due = began - restUntilNanos.getOrDefault(stream.id(), began) >= 0;
    boolean forHolders = Reassignments.awaitSearch(image, stream);
    if (!known || forHolders || (standing && due)) {
      Migration migration = Migration.find(image, stream.id());
      int discardBefore = migration == null ? 0 : migration.orders().discardBefore();
      occupy(
          stream.id(),
          () ->
              search(
                      stream,
                      new MisplacedSearch.Query(
                          stream.group(0),
                          version,
                          discardBefore,
                          isInherited(image, stream),
                          0,
                          Long.MAX_VALUE,
                          forHolders ? true : null),
                      0,
                      new Result(false, true, false, forHolders ? new KeyFilter() : null))
                  .thenCompose(
                      found -> node.metadata().update(tx -> record(tx, stream, version, found)))
                  .thenRunAsync(
                      () ->
                          restUntilNanos.put(
                              stream.id(),
                              now()
                                  + Math.max(
                                      SEARCH_AGAIN_AFTER.toNanos(), REST_FACTOR * (now() - began))),
                      loop));
    }
  }

  /** A partition that is added meanwhile has only what the amended policy sealed. */
  private CompletableFuture<Result> search(
      StreamInfo stream, MisplacedSearch.Query query, int partition, Result soFar) {
    return node.leaders()
        .call(query.group(), MisplacedSearch.ASK, query, PER_TRY, LIMIT)
        .thenComposeAsync(
            answer ->
                soFar.found
                    ? CompletableFuture.completedFuture(answer)
                    : withRemains(stream, query, answer),
            loop)
        .thenComposeAsync(
            answer -> {
              Objects.requireNonNull(busy.get(stream.id())).incrementAndGet();
              int following = answer.done() ? partition + 1 : partition;
              Result result = soFar.and(answer);
              if ((result.found && result.holders == null) || following == stream.partitions()) {
                return CompletableFuture.completedFuture(result);
              }
              return search(
                  stream,
                  answer.done()
                      ? query.at(stream.group(following), 0, Long.MAX_VALUE)
                      : query.at(query.group(), answer.next(), answer.endOffset()),
                  following,
                  result);
            },
            loop);
  }

  /** The replicas come last, since the leader passes over what is deleted while it searches. */
  private CompletableFuture<MisplacedSearch.Answer> withRemains(
      StreamInfo stream, MisplacedSearch.Query query, MisplacedSearch.Answer answer) {
    if (answer.found() || !answer.done() || (answer.deletedBefore() == 0 && !answer.aborted())) {
      return CompletableFuture.completedFuture(answer);
    }
    MisplacedValues before = node.metadata().image().get(MisplacedValues.TABLE, stream.id());
    if (before != null && before.found()) {
      // That find stands, whatever the replicas have.
      return CompletableFuture.completedFuture(answer.withFind());
    }
    AtomicLong answers = Objects.requireNonNull(busy.get(stream.id()));
    return new RemainsCheck(node, loop, stream, query, () -> leading, answers::incrementAndGet)
        .run(answer)
        .thenApply(found -> found ? answer.withFind() : answer);
  }

  private static void record(MetadataEdit tx, StreamInfo stream, int version, Result result) {
    if (StreamInfo.withId(tx, stream.id()) == null
        || OrderedPolicy.versionOf(tx, stream) != version) {
      return;
    }
    MisplacedValues before = tx.get(MisplacedValues.TABLE, stream.id());
    boolean foundBefore = before != null && before.found();
    // A deleted event stays in its file for as long as any other there, and on a node that is down.
    boolean found = result.found || (foundBefore && !result.whole);
    boolean inherited = before != null && before.inherited();
    boolean coversBackups =
        before != null && before.coversBackups() && (!inherited || (result.whole && !found));
    new MisplacedValues(version, found && inherited, coversBackups, found).saveIn(tx, stream.id());
    MisplacedValues.endWait(tx, stream.id());
    if (inherited && !found && before != null && before.searchedVersion() == version) {
      // They are gone from the stream, but need not be from an archive.
      Recipients.awaitPurges(tx, stream.id(), stream.name());
    } else if (found || (inherited && !result.whole)) {
      Recipients.suspectSealed(tx, stream.id());
    }
    boolean inDoubt = inherited || MisplacedValues.copyOf(tx, stream.id()) != null;
    if (!found && (result.deletedAny || (inDoubt && !result.whole))) {
      // One of them may have a wrong event that every other has deleted or lost.
      StreamOnDisk.listLostDisks(tx, stream);
    }
    if (!found) {
      MisplacedValues.unlist(tx, stream.id());
    } else if (MisplacedValues.copyOf(tx, stream.id()) == null) {
      MisplacedValues.list(tx, stream);
    }
    if (result.holders != null) {
      Reassignments.searched(tx, stream, version, result.holders);
    }
    Reassignments.noteUnnoted(tx, stream.id());
  }

  /** A failure is tried again at the next tick. */
  private void occupy(String streamId, Supplier<CompletableFuture<Void>> work) {
    var answers = new AtomicLong();
    if (busy.putIfAbsent(streamId, answers) == null) {
      node.alarms()
          .watch(
              "check the amendments of " + StreamInfo.describe(node.metadata().image(), streamId),
              work.get(),
              answers::get)
          .whenCompleteAsync((_, _) -> busy.remove(streamId), loop);
    }
  }

  private long now() {
    return node.env().clock().nanos();
  }
}
