package io.shredlog.migration.scrub;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.history.Histories;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.PartitionProgress;
import io.shredlog.migration.model.ScrubStart;
import io.shredlog.migration.retire.LocalCopy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Says that this disk is clean of everyone erased so far while neither it nor its leaders have any
 * event of a plaintext stream, and takes that back for every disk when one arrives. Each disk
 * claims for itself, because one may hold an event that was never committed. From the boundaries
 * on, the {@link Scrubber} does this. It also keeps the {@link ScrubStart}.
 */
public final class EmptyCopies {
  private static final Duration TICK = Duration.ofMillis(250);

  private static final Duration PER_TRY = Duration.ofSeconds(1);

  private final NodeContext node;
  private final Loop loop;
  private final Keys keys;
  private final Histories histories;
  private final Set<String> busy = new HashSet<>();
  private final Set<String> starting = new HashSet<>();

  public EmptyCopies(NodeContext node, Loop loop, Keys keys, Histories histories) {
    this.node = node;
    this.loop = loop;
    this.keys = keys;
    this.histories = histories;
  }

  public void start() {
    loop.every(TICK, this::tick);
  }

  private void tick() {
    Image image = node.metadata().image();
    // Read before the logs are, so that they are known to have been empty after these erasures.
    long position = keys.ledgerPosition();
    var replicas = histories.byStream();
    for (StreamInfo stream : image.all(StreamInfo.TABLE)) {
      if (position > 0 && takesPlaintext(image, stream) && !busy.contains(stream.id())) {
        consider(image, new LocalCopy(node, stream, replicas.apply(stream.id())), position);
      }
      if (position > 0
          && image.get(ScrubStart.TABLE, stream.id()) == null
          && ScrubStart.isOpen(image, stream.id())
          && starting.add(stream.id())) {
        recordStart(stream);
      }
    }
  }

  private void recordStart(StreamInfo stream) {
    node.alarms()
        .watch(
            "record who was erased before any scrub of stream " + stream.name(),
            keys.tables()
                .ledger()
                .erasedThrough()
                .thenCompose(
                    erased ->
                        node.metadata().update(tx -> ScrubStart.raise(tx, stream.id(), erased))))
        .whenCompleteAsync((_, _) -> starting.remove(stream.id()), loop);
  }

  private void consider(Image image, LocalCopy copy, long position) {
    PlaintextCopy row = copy.row(image);
    boolean empty = isEmpty(copy);
    if (row != null && (empty ? row.cleanThrough() < position : row.cleanThrough() > 0)) {
      busy.add(copy.stream().id());
      node.alarms()
          .watch(
              "report on its empty copy of stream " + copy.stream().name(),
              node.env()
                  .threads()
                  .disk()
                  .compose(
                      () ->
                          !empty
                              ? report(copy, 0)
                              : copy.coversDisk() ? claim(copy, position) : Futures.done()))
          .whenCompleteAsync((_, _) -> busy.remove(copy.stream().id()), loop);
    }
  }

  /** A replica that is only behind, or is new, is about to be sent what its leader has. */
  private CompletableFuture<Void> claim(LocalCopy copy, long position) {
    return Futures.all(
            copy.replicas().stream()
                .map(
                    replica ->
                        node.leaders()
                            .call(
                                replica.group(),
                                PartitionProgress.ASK,
                                new PartitionProgress.Query(replica.group(), 1),
                                PER_TRY,
                                PER_TRY))
                .toList())
        .thenCompose(
            leaders ->
                leaders.stream().allMatch(leader -> leader.eventsTotal() == 0)
                    ? report(copy, position)
                    : Futures.done());
  }

  private CompletableFuture<Void> report(LocalCopy copy, long position) {
    return node.metadata()
        .update(
            tx -> {
              PlaintextCopy row = copy.row(tx);
              if (row != null && takesPlaintext(tx, copy.stream()) && copy.coversPlacements(tx)) {
                if (position > 0 && isEmpty(copy)) {
                  row.cleanedThrough(position).saveIn(tx);
                  ScrubStart.raise(tx, copy.stream().id(), position);
                } else {
                  takeBackAll(tx, copy.stream());
                }
              }
            });
  }

  /** Another disk may have died with the same event. Those that are still empty say so again. */
  private static void takeBackAll(MetadataEdit tx, StreamInfo stream) {
    tx.withPrefix(PlaintextCopy.TABLE, PlaintextCopy.prefixOf(stream.id())).stream()
        .filter(row -> row.kind().equals(PlaintextCopy.DISK) && row.cleanThrough() > 0)
        .forEach(row -> row.cleanedThrough(0).saveIn(tx));
  }

  private static boolean isEmpty(LocalCopy copy) {
    return copy.replicas().stream()
        .allMatch(replica -> replica.partition().files().holdsNoEvents());
  }

  private static boolean takesPlaintext(Rows rows, StreamInfo stream) {
    Migration migration = Migration.find(rows, stream.id());
    return stream.contents() == StreamInfo.Contents.PLAINTEXT
        && (migration == null || !migration.auditable());
  }
}
