package io.shredlog.migration.control;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Transaction;
import io.shredlog.env.Loop;
import io.shredlog.env.Release;
import io.shredlog.migration.audit.MisplacedSearch;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.migration.model.OrderedPolicy;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The controller's duty: it has each amended stream searched for {@link MisplacedValues}, and keeps
 * their copy listed for as long as there are any. Runs on the loop.
 */
public final class MisplacedCheck {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Retention, an erasure or another backfill may have removed what was found. */
  private static final Duration SEARCH_AGAIN_AFTER = Duration.ofMinutes(1);

  private static final Duration PER_TRY = Duration.ofSeconds(12);
  private static final Duration LIMIT = Duration.ofSeconds(25);

  private final NodeContext node;
  private final Loop loop;
  private final Set<String> busy = new HashSet<>();
  private final Map<String, Long> foundAtNanos = new HashMap<>();

  public MisplacedCheck(NodeContext node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  public void start() {
    node.metadata().whileLeading(loop, () -> loop.every(TICK, this::tick));
  }

  private void tick() {
    Image image = node.metadata().image();
    if (!Releases.allows(image, Release.V0_3)) {
      return;
    }
    foundAtNanos.keySet().removeIf(id -> MisplacedValues.copyOf(image, id) == null);
    for (OrderedPolicy ordered : image.all(OrderedPolicy.TABLE)) {
      StreamInfo stream = ordered.amended() ? StreamInfo.withId(image, ordered.streamId()) : null;
      if (stream != null) {
        consider(image, stream, ordered.policy().version());
      }
    }
  }

  private void consider(Image image, StreamInfo stream, int version) {
    MisplacedValues searched = image.get(MisplacedValues.TABLE, stream.id());
    PlaintextCopy copy = MisplacedValues.copyOf(image, stream.id());
    boolean known = searched != null && searched.searchedVersion() == version;
    boolean standing = copy != null && copy.writtenOff() == null;
    if (known && standing) {
      String message =
          "Erasures wait at key-destroyed, because an amendment gave someone values that were already sealed as another's. Readers no longer get them once either is erased. Finish any migration under way, and run `shredlog migrate run %s` with the amended policy."
              .formatted(stream.name());
      node.alarms()
          .raise(
              Alarm.of("erasure-held-by-amendment", message).onStream(stream.name()),
              TICK.multipliedBy(5));
    }
    Long foundAt = foundAtNanos.get(stream.id());
    boolean due = foundAt == null || now() - foundAt > SEARCH_AGAIN_AFTER.toNanos();
    if (!known || (standing && due)) {
      Migration migration = Migration.find(image, stream.id());
      int discardBefore = migration == null ? 0 : migration.orders().discardBefore();
      occupy(
          stream.id(),
          () ->
              search(
                      stream,
                      new MisplacedSearch.Query(stream.group(0), version, discardBefore, 0),
                      0)
                  .thenCompose(
                      found -> node.metadata().update(tx -> record(tx, stream, version, found)))
                  .thenRunAsync(() -> foundAtNanos.put(stream.id(), now()), loop));
    }
  }

  /** A partition that is added meanwhile has only what the amended policy sealed. */
  private CompletableFuture<Boolean> search(
      StreamInfo stream, MisplacedSearch.Query query, int partition) {
    return node.leaders()
        .call(query.group(), MisplacedSearch.ASK, query, PER_TRY, LIMIT)
        .thenComposeAsync(
            answer -> {
              int following = answer.done() ? partition + 1 : partition;
              if (answer.found() || following == stream.partitions()) {
                return CompletableFuture.completedFuture(answer.found());
              }
              return search(
                  stream,
                  new MisplacedSearch.Query(
                      stream.group(following),
                      query.policyVersion(),
                      query.discardBefore(),
                      answer.done() ? 0 : answer.next()),
                  following);
            },
            loop);
  }

  private static void record(Transaction tx, StreamInfo stream, int version, boolean found) {
    OrderedPolicy ordered = OrderedPolicy.find(tx, stream.id());
    if (ordered == null || ordered.policy().version() != version) {
      return;
    }
    tx.put(MisplacedValues.TABLE, stream.id(), new MisplacedValues(version));
    if (!found) {
      MisplacedValues.unlist(tx, stream.id());
    } else if (MisplacedValues.copyOf(tx, stream.id()) == null) {
      MisplacedValues.list(tx, stream);
    }
  }

  /** A failure is tried again at the next tick. */
  private void occupy(String streamId, Supplier<CompletableFuture<Void>> work) {
    if (busy.add(streamId)) {
      work.get().whenCompleteAsync((_, _) -> busy.remove(streamId), loop);
    }
  }

  private long now() {
    return node.env().clock().nanos();
  }
}
