package io.shredlog.cluster.placement;

import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.ContradictedReplica;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.Hosting.Hosted;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthCalls.GroupSize;
import io.shredlog.cluster.health.HealthCalls.MemoryUse;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.cluster.metadata.ControllerCalls;
import io.shredlog.cluster.metadata.ControllerSeat;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Opens and deletes a node's replicas, one pass at a time, until they match the placements. */
public final class ReplicaKeeper implements Hosting {
  private static final Duration RETRY = Duration.ofSeconds(1);

  /** More would fill the disk workers' queue, in which every group's syncs wait. */
  private static final int MOST_AT_ONCE = 16;

  /** Each is an election. */
  private static final int MOST_HANDOVERS_A_TICK = 200;

  private final Env env;
  private final Loop loop;
  private final GroupHost host;
  private final Metadata metadata;
  private final Alarms alarms;
  private final ControllerSeat controller;
  private final LedgerExit ledgerExit;
  private final Map<GroupKind, Factory> factories = new EnumMap<>(GroupKind.class);
  private final Map<GroupId, MembershipReconciler> open =
      new ConcurrentSkipListMap<>(Comparator.comparing(GroupId::name));
  private final Map<GroupKind, LongSupplier> memoryLimits = new ConcurrentSkipListMap<>();
  private final Set<GroupId> superseded = new HashSet<>();
  private volatile int unopened;
  private long placementsSeen;
  private long savedEventsSeen;
  private boolean opening;
  private boolean openAgain;
  private boolean cleaning;
  private boolean cleanAgain;

  /** Until {@link #start}, it only opens the controller again if a recovery overrules it. */
  public ReplicaKeeper(
      Env env,
      GroupHost host,
      Metadata metadata,
      Leaders leaders,
      Alarms alarms,
      ControllerSeat controller) {
    this.env = env;
    this.loop = env.threads().sharedLoop();
    this.host = host;
    this.metadata = metadata;
    this.alarms = alarms;
    this.controller = controller;
    this.ledgerExit = new LedgerExit(env, host, leaders);
    host.reopenWith(this::reopenSoon);
    loop.every(RETRY, this::tick);
  }

  /** Begins to follow the placements. Call it on the shared loop, once the node has joined. */
  public void start() {
    cleanAgain = true;
    metadata.watch(loop, this::imageChanged);
    register(
        GroupKind.CONTROLLER,
        (_, _) -> {
          Replica<?> replica = controller.open();
          return () -> replica;
        });
  }

  @Override
  public void register(GroupKind kind, Factory factory) {
    loop.execute(
        () -> {
          factories.put(kind, factory);
          openAgain = true;
          proceed();
        });
  }

  @Override
  public void limitMemory(GroupKind kind, LongSupplier mostBytes) {
    memoryLimits.put(kind, mostBytes);
  }

  /** Weighs the kinds that have a limit. Any thread may ask. */
  public List<MemoryUse> memory() {
    return memoryLimits.entrySet().stream()
        .map(
            each -> new MemoryUse(each.getKey(), each.getValue().getAsLong(), weigh(each.getKey())))
        .toList();
  }

  private List<GroupSize> weigh(GroupKind kind) {
    return open.entrySet().stream()
        .filter(each -> kind.has(each.getKey()))
        .map(each -> new GroupSize(each.getKey(), each.getValue().hosted().memoryBytes()))
        .toList();
  }

  @Override
  public long lacking() {
    // Just after a start, no pass has counted them, and their factories may be yet to come.
    if (open.isEmpty()) {
      return placedHere(metadata.image()).size();
    }
    return unopened + open.values().stream().filter(each -> !each.hosted().isWhole()).count();
  }

  /** Looks again for copies on this disk that it can strike off. Call it once it has started. */
  public void cleanSoon() {
    loop.execute(
        () -> {
          cleanAgain = true;
          proceed();
        });
  }

  private void imageChanged(Image image) {
    if (image.versionOf(SavedEvent.TABLE) != savedEventsSeen) {
      savedEventsSeen = image.versionOf(SavedEvent.TABLE);
      cleanAgain = true;
    }
    if (image.versionOf(Placement.TABLE) != placementsSeen) {
      placementsSeen = image.versionOf(Placement.TABLE);
      openAgain = true;
      cleanAgain = true;
      proceed();
    }
  }

  private void tick() {
    int handovers = 0;
    for (MembershipReconciler reconciler : open.values()) {
      if (reconciler.tick(handovers < MOST_HANDOVERS_A_TICK ? host::isFit : _ -> false)) {
        handovers++;
      }
    }
    proceed();
  }

  private void proceed() {
    if (opening || cleaning) {
      return;
    }
    if (openAgain) {
      openAgain = false;
      opening = true;
      loop.when(
          alarms.watch(
              "open its replicas",
              superseded.isEmpty()
                  ? openMissing()
                  : closeSuperseded().thenComposeAsync(_ -> openMissing(), loop)),
          _ -> {
            opening = false;
            unopened = 0;
            proceed();
          },
          error -> {
            opening = false;
            openAgain = true;
            haltUnlessPassing("A replica can't be opened", error);
            // A deletion may be what makes room for it.
            cleanIfDue();
          });
    } else {
      cleanIfDue();
    }
  }

  private void cleanIfDue() {
    if (cleanAgain) {
      cleanAgain = false;
      cleaning = true;
      loop.when(
          alarms.watch("delete the replicas that have left it", clean()),
          _ -> {
            cleaning = false;
            proceed();
          },
          error -> {
            cleaning = false;
            cleanAgain = true;
            haltUnlessPassing("A replica can't be deleted", error);
          });
    }
  }

  private void haltUnlessPassing(String reason, Throwable error) {
    if (!(error instanceof Refusal || error instanceof DiskFullException)) {
      throw env.halt().now(reason, error);
    }
  }

  /** A keeper's state can't be made twice in one process, and it hosts nothing else. */
  private boolean reopenSoon(GroupId group) {
    if (group.equals(LedgerExit.LEDGER)) {
      return false;
    }
    loop.execute(
        () -> {
          superseded.add(group);
          openAgain = true;
          proceed();
        });
    return true;
  }

  /** They are not deleted: a file that lies outside the log may be the last of its kind. */
  private CompletableFuture<?> closeSuperseded() {
    boolean early =
        superseded.contains(ControllerCalls.GROUP) && !open.containsKey(ControllerCalls.GROUP);
    List<Hosted> closing =
        open.keySet().stream()
            .filter(superseded::contains)
            .map(group -> Objects.requireNonNull(open.remove(group)).hosted())
            .toList();
    superseded.clear();
    return inTurns(closing, hosted -> hosted.release().thenCompose(_ -> hosted.replica().close()))
        .thenCompose(_ -> early ? reopenController() : Futures.done());
  }

  /** It was opened before any placement was known, and none may be known until it votes again. */
  private CompletableFuture<Void> reopenController() {
    return host.find(ControllerCalls.GROUP)
        .map(
            replica -> replica.close().thenCompose(_ -> env.threads().disk().run(controller::open)))
        .orElseGet(Futures::done);
  }

  private CompletableFuture<Void> openMissing() {
    List<Placement> missing =
        placedHere(metadata.image()).stream()
            .filter(p -> factories.containsKey(p.kind()) && !open.containsKey(p.group()))
            .sorted(Comparator.comparing(Placement::kind))
            .toList();
    unopened = missing.size();
    // Partitions come last, and give way to whatever has been placed or registered meanwhile.
    return inTurns(
        missing, p -> openAgain && p.kind() == GroupKind.PARTITION ? Futures.done() : open(p));
  }

  private CompletableFuture<Void> open(Placement placement) {
    Factory factory = Objects.requireNonNull(factories.get(placement.kind()));
    boolean founded = placement.foundedOn(env.self(), host.diskId());
    return env.threads()
        .disk()
        .submit(() -> factory.open(placement, founded))
        .thenAcceptAsync(
            hosted ->
                open.put(placement.group(), new MembershipReconciler(env, loop, metadata, hosted)),
            loop);
  }

  /**
   * Does the work for each item in order, a few at a time. It tries them all, even if some fail.
   */
  private <T> CompletableFuture<Void> inTurns(
      List<T> items, Function<T, CompletableFuture<Void>> work) {
    var started = new ArrayList<CompletableFuture<Void>>();
    for (T item : items) {
      CompletableFuture<Void> before =
          started.size() < MOST_AT_ONCE
              ? Futures.done()
              : started.get(started.size() - MOST_AT_ONCE);
      started.add(before.exceptionally(_ -> null).thenComposeAsync(_ -> work.apply(item), loop));
    }
    return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new));
  }

  /** Deletes only on the controller's latest word: an image from before a restart may be old. */
  private CompletableFuture<?> clean() {
    return env.threads()
        .disk()
        .submit(host::stored)
        .thenCompose(
            stored ->
                strays(metadata.image(), stored).isEmpty() && gone(metadata.image()).isEmpty()
                    ? Futures.done()
                    : metadata
                        .witnessed()
                        .thenComposeAsync(image -> deleteStrays(image, stored), loop));
  }

  private CompletableFuture<Void> deleteStrays(Image image, List<GroupId> stored) {

    List<String> gone = gone(image);
    return inTurns(strays(image, stored), this::deleteStray)
        .thenCompose(_ -> env.threads().disk().run(host.logs()::purgeDropped))
        .thenCompose(
            _ ->
                metadata.update(
                    tx ->
                        gone(tx).stream()
                            .filter(gone::contains)
                            .forEach(
                                id -> {
                                  StreamOnDisk.remove(tx, id);
                                  PlaintextCopy.remove(tx, id);
                                })));
  }

  private CompletableFuture<Void> deleteStray(GroupId group) {
    return group.equals(LedgerExit.LEDGER)
        ? ledgerExit.confirmed().thenComposeAsync(_ -> delete(group), loop)
        : delete(group);
  }

  private CompletableFuture<Void> delete(GroupId group) {
    MembershipReconciler reconciler = open.remove(group);
    if (reconciler != null) {
      return reconciler.hosted().delete();
    }
    return host.find(group).map(replica -> replica.delete()).orElseGet(() -> host.delete(group));
  }

  private List<GroupId> strays(Rows rows, List<GroupId> stored) {
    List<GroupId> kept = ContradictedReplica.on(rows, host.diskId());
    return stored.stream()
        .filter(group -> !kept.contains(group))
        .filter(
            group -> {
              Placement placement = Placement.find(rows, group);
              return placement == null || !placement.hosts().contains(env.self());
            })
        .toList();
  }

  /** The ids of this disk's holdings and copies of streams that have no partition here any more. */
  private List<String> gone(Rows rows) {
    var gone = new TreeSet<String>();
    rows.all(StreamOnDisk.TABLE).stream()
        .filter(holding -> host.diskId().equals(holding.disk()))
        .forEach(holding -> gone.add(holding.id()));
    rows.all(PlaintextCopy.TABLE).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.DISK) && host.diskId().equals(copy.disk()))
        .filter(copy -> copy.streamId() != null && !SavedEvent.outlive(rows, copy.streamId()))
        .forEach(copy -> gone.add(copy.id()));
    List<GroupId> kept = ContradictedReplica.on(rows, host.diskId());
    for (Placement placement : rows.all(Placement.TABLE)) {
      boolean here = placement.hosts().contains(env.self()) || kept.contains(placement.group());
      if (here && placement.streamId() != null) {
        gone.remove(PlaintextCopy.idOf(placement.streamId(), host.diskId()));
      }
    }
    return List.copyOf(gone);
  }

  private List<Placement> placedHere(Rows rows) {
    return rows.all(Placement.TABLE).stream().filter(p -> p.hosts().contains(env.self())).toList();
  }
}
