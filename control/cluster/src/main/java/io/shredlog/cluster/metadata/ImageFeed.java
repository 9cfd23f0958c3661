package io.shredlog.cluster.metadata;

import static io.shredlog.cluster.metadata.ControllerCalls.GROUP;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Leaders;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.metadata.ControllerCalls.Rumour;
import io.shredlog.cluster.metadata.ControllerCalls.Update;
import io.shredlog.cluster.metadata.ControllerCalls.Watch;
import io.shredlog.cluster.time.LeaseGate;
import io.shredlog.cluster.topology.RelayTree;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's image current, from the controller or through its place in the {@link RelayTree},
 * and passes it on. Every image is a committed one, so a later one of the same {@link Lineage} is
 * safe to take from anyone.
 */
final class ImageFeed {
  private static final Duration WATCH_TRY = Watchers.HOLD.multipliedBy(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration BORROW_PAUSE = Duration.ofMillis(200);
  private static final int PEERS_ASKED = 4;

  /** As long as a lease from the keepers, without which no append is taken either. */
  static final Duration INFORMED_FOR = Duration.ofSeconds(5);

  /** The margin covers the holder's clock running slower. */
  static final Duration LAPSES_WITHIN = INFORMED_FOR.plus(INFORMED_FOR.dividedBy(10));

  /** A relay that refuses costs nothing to try again. A silent one costs a watch's time limit. */
  private static final Duration SHUN_REFUSING = Duration.ofSeconds(2);

  private static final Duration SHUN_SILENT = Duration.ofSeconds(30);

  private final Env env;
  private final String cluster;
  private final Loop loop;
  private final ImageCache cache;
  private final GuestImages guests;
  private final ImageTransfer transfer;
  private final Map<ImageCache, KeeperLeases> leasesGiven = new ConcurrentHashMap<>();
  private final Leaders leaders;
  private final LeaseGate leases;
  private final Watchers below;
  private final RelayProofs proofs = new RelayProofs();
  private final Set<NodeId> acquaintances = new TreeSet<>();
  private final long startedAtNanos;
  private volatile RelayTree place;
  private long nodesVersion;
  private long shunnedUntilNanos;
  private volatile boolean leading;

  // Invariant: at this time the controller, or half of the keepers, had nothing that the image
  // lacks.
  private volatile long informedAtNanos;

  /** The same, by the keepers' word alone. */
  private volatile long vouchedAtNanos;

  private volatile long toldAtNanos;
  private @Nullable NodeId lastRelay;
  private boolean lastWasController;

  ImageFeed(
      Env env,
      Loop loop,
      ImageCache cache,
      ImageTransfer transfer,
      Leaders leaders,
      ClusterSettings settings,
      LeaseGate leases) {
    this.leases = leases;
    this.cluster = settings.clusterId();
    this.env = env;
    this.loop = loop;
    this.cache = cache;
    this.transfer = transfer;
    this.guests = new GuestImages(env);
    this.leaders = leaders;
    this.place = RelayTree.of(env.self(), settings.founders());
    this.startedAtNanos = env.clock().nanos();
    this.shunnedUntilNanos = startedAtNanos;
    this.informedAtNanos = startedAtNanos - INFORMED_FOR.toNanos();
    this.vouchedAtNanos = informedAtNanos;
    this.toldAtNanos = informedAtNanos;
    this.below =
        new Watchers(env, cluster, loop, cache.chronicle(), transfer, () -> place.children());
  }

  void start() {
    var rpc = env.rpc();

    rpc.serve(
        ControllerCalls.HEARSAY,
        (_, since) ->
            copyOf(since.cluster())
                .thenApplyAsync(copy -> copy.chronicle().since(since.stamp(), transfer), loop));
    rpc.serve(
        ControllerCalls.STAMP,
        (_, asker) -> copyOf(asker.cluster()).thenApply(copy -> copy.stored().stamp()));
    rpc.serve(
        ControllerCalls.VOUCH,
        (from, asker) -> givenTo(asker.cluster()).thenApply(given -> given.stampFor(from)));
    rpc.serve(
        ControllerCalls.LAPSED,
        (_, absentees) ->
            givenTo(absentees.cluster()).thenCompose(given -> given.lapsed(absentees)));
    rpc.serve(
        ControllerCalls.SAVE,
        (_, wanted) ->
            copyOf(wanted.cluster())
                .thenCompose(copy -> copy.saveThrough(wanted.stamp()))
                .thenApply(_ -> Nothing.NOTHING));
    rpc.serve(
        ControllerCalls.DEPOSIT,
        (_, deposit) ->
            cluster.equals(deposit.cluster())
                ? CompletableFuture.failedFuture(
                    Refusal.because(Refusal.Kind.CONFLICT, "", RefusalReason.ADOPTED))
                : guests.take(deposit));
    rpc.serve(
        ControllerCalls.SEED,
        (_, seed) -> {
          seed.requireOf(cluster);
          return loop.compose(() -> cache.apply(seed.asUpdate())).thenApply(_ -> Nothing.NOTHING);
        });

    rpc.serve(RelayProofs.WATCH, (from, asked) -> loop.compose(() -> passOn(from, asked)));
    rpc.serve(
        ControllerCalls.RELAY_SPREAD,
        (_, since) -> {
          since.requireOf(cluster);
          return loop.compose(() -> below.spread(since.version()));
        });
    rpc.serve(
        ControllerCalls.RELAY_HOLDERS,
        (_, since) -> {
          since.requireOf(cluster);
          return loop.compose(() -> below.holders(since.version()));
        });
    rpc.serve(
        ControllerCalls.RELAY_LEAVE,
        (from, nothing) -> loop.run(() -> below.forget(from)).thenApply(_ -> nothing));
    cache.watch(loop, _ -> below.changed());
    loop.execute(this::follow);
    loop.every(Watchers.HOLD, this::askAroundIfCutOff);
    leases.onOpening(() -> loop.execute(this::askKeepers));
  }

  void introduce(List<NodeId> nodes) {
    loop.execute(() -> acquaintances.addAll(nodes));
  }

  /** The controller's own node needs no relay. */
  void setLeading(boolean now) {
    leading = now;
  }

  /** Whether large changes come through a relay. */
  boolean isRelayed() {
    return place.parent() != null && !leading;
  }

  boolean isInformed() {
    return leases.holdsOnMetadata(informedAtNanos, INFORMED_FOR);
  }

  boolean isVouchedFor() {
    return leases.holdsOnMetadata(vouchedAtNanos, INFORMED_FOR);
  }

  /** Whether the controller or a relay still waits for this node before a change has spread. */
  boolean wasJustTold() {
    return env.clock().nanos() - toldAtNanos < Watchers.IN_TOUCH.minus(Watchers.HOLD).toNanos();
  }

  private void informedAt(long nanos) {
    if (nanos - informedAtNanos > 0) {
      informedAtNanos = nanos;
    }
  }

  private void follow() {
    StoredImage image = cache.stored();
    if (image.versionOf(NodeInfo.TABLE) != nodesVersion) {
      nodesVersion = image.versionOf(NodeInfo.TABLE);
      place = RelayTree.of(env.self(), image.all(NodeInfo.TABLE));
    }
    NodeId parent = leading || env.clock().nanos() - shunnedUntilNanos < 0 ? null : place.parent();
    // Now and then it insists, in case no relay has what it lacks.
    boolean relayed = isRelayed() && env.entropy().nextInt(RelayTree.FAN_OUT) > 0;
    var watch =
        new Watch(
            cluster, image.version(), image.stamp().leader(), !place.children().isEmpty(), relayed);
    long askedAtNanos = env.clock().nanos();
    proofs.asking(askedAtNanos);
    if (parent == null) {
      loop.when(
          leaders.call(GROUP, ControllerCalls.WATCH, watch, WATCH_TRY, PATIENCE),
          update -> heard(null, update, askedAtNanos),
          _ -> loop.after(Watchers.HOLD, this::follow));
    } else {
      loop.when(
          watchRelay(parent, new RelayProofs.Asked(watch, askedAtNanos)),
          answer -> heard(parent, answer.update(), ownTimeIn(answer, askedAtNanos)),
          error -> {
            boolean silent = Refusal.of(error).kind() == Refusal.Kind.TIMED_OUT;
            shunnedUntilNanos =
                env.clock().nanos() + (silent ? SHUN_SILENT : SHUN_REFUSING).toNanos();
            follow();
          });
    }
  }

  private CompletableFuture<RelayProofs.Answer> watchRelay(NodeId relay, RelayProofs.Asked asked) {
    return env.rpc().call(relay, RelayProofs.WATCH, asked, WATCH_TRY);
  }

  /** One that gives no lease, if the relay has none yet, or one from this node's last run. */
  private long ownTimeIn(RelayProofs.Answer answer, long askedAtNanos) {
    Long nanos = answer.asOfNanos();
    return nanos != null && nanos - startedAtNanos >= 0 && askedAtNanos - nanos >= 0
        ? nanos
        : askedAtNanos - INFORMED_FOR.toNanos();
  }

  /**
   * The last source is told once the next has answered, so that one of them always counts this
   * node.
   */
  private void heard(@Nullable NodeId from, Update update, long asOfNanos) {
    if (update.wanted()) {
      var offer = new ControllerCalls.Offer(cluster, transfer.updateTo(cache.stored()));
      leaders
          .call(GROUP, ControllerCalls.OFFER, offer, PATIENCE, PATIENCE)
          .whenComplete((_, _) -> loop.after(BORROW_PAUSE, this::follow));
      return;
    }
    if (update.loan() != null) {
      loop.when(cache.apply(update), _ -> follow(), _ -> loop.after(BORROW_PAUSE, this::follow));
      return;
    }
    cache.apply(update);
    if (lastRelay != null && !Objects.equals(lastRelay, from)) {
      env.rpc().send(lastRelay, ControllerCalls.RELAY_LEAVE, Nothing.NOTHING);
    } else if (lastWasController && from != null) {
      leaders.call(GROUP, ControllerCalls.LEAVE, Nothing.NOTHING, WATCH_TRY, WATCH_TRY);
    }
    lastRelay = from;
    lastWasController = from == null;
    if (cache.image().version() >= update.version()) {
      cache.heard();
      proofs.informedAt(asOfNanos);
      if (Absence.isMarked(cache.image(), env.self())) {
        askKeepers();
      } else {
        informedAt(asOfNanos);
      }
      toldAtNanos = asOfNanos;
      follow();
    } else {
      borrow(update.version());
    }
  }

  /** Gets what the controller left out from any node that asks it directly. */
  private void borrow(long version) {
    NodeId lender = place.top().get(env.entropy().nextInt(place.top().size()));
    hearFrom(lender, WATCH_TRY)
        .whenComplete(
            (_, _) ->
                loop.after(
                    cache.image().version() >= version ? Duration.ZERO : BORROW_PAUSE,
                    this::follow));
  }

  private CompletableFuture<Update> passOn(NodeId child, Watch watch) {
    watch.requireOf(cluster);
    requireInTouch();
    return below
        .watch(child, watch)
        .thenApply(
            update -> {
              requireInTouch();
              return update;
            });
  }

  private CompletableFuture<RelayProofs.Answer> passOn(NodeId child, RelayProofs.Asked asked) {
    proofs.heard(child, asked.atNanos());
    return passOn(child, asked.watch()).thenApply(update -> proofs.answer(child, update));
  }

  private void requireInTouch() {
    if (!cache.heardWithin(WATCH_TRY)) {
      throw Refusal.unavailable("This relay is out of touch with the controller.");
    }
  }

  private CompletableFuture<ImageCache> copyOf(@Nullable String whose) {
    return whose == null || whose.equals(cluster)
        ? CompletableFuture.completedFuture(cache)
        : guests.of(whose);
  }

  private CompletableFuture<KeeperLeases> givenTo(@Nullable String whose) {
    return copyOf(whose)
        .thenApply(
            copy ->
                leasesGiven.computeIfAbsent(
                    copy, _ -> new KeeperLeases(env.clock(), copy, startedAtNanos)));
  }

  /** Takes whatever another node has that is newer. It may have more once an image is fetched. */
  CompletableFuture<Void> hearFrom(NodeId peer, Duration limit) {
    Stamp own = cache.stored().stamp();
    return env.rpc()
        .call(
            peer, ControllerCalls.HEARSAY, new Rumour(cluster, own.version(), own.leader()), limit)
        .thenComposeAsync(
            update ->
                cache
                    .apply(update)
                    .thenCompose(
                        _ ->
                            update.loan() == null || cache.stored().stamp().equals(own)
                                ? Futures.done()
                                : hearFrom(peer, limit)),
            loop);
  }

  /**
   * A node that can serve has peers, and by this hears of a cutover or a revoked grant even with no
   * way to the controller.
   */
  private void askAroundIfCutOff() {
    long now = env.clock().nanos();
    if (cache.heardWithin(WATCH_TRY) || now - startedAtNanos < WATCH_TRY.toNanos()) {
      // A relay that has lost the controller still answers for a while, but renews no lease.
      if (isRelayed() && now - informedAtNanos > Watchers.IN_TOUCH.toNanos()) {
        askKeepers();
      }
      return;
    }
    askKeepers();
    var peers =
        cache.image().all(Placement.TABLE).stream()
            .filter(placement -> placement.hosts().contains(env.self()))
            .flatMap(placement -> placement.hosts().stream())
            .filter(node -> !node.equals(env.self()))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    if (peers.isEmpty()) {
      peers.addAll(acquaintances);
    }
    Collections.shuffle(peers, env.entropy());
    for (NodeId peer : peers.subList(0, Math.min(peers.size(), PEERS_ASKED))) {
      hearFrom(peer, WATCH_TRY);
    }
  }

  /**
   * A change is enforced only once more than half of the keepers have it, so any half will tell.
   * Completes only if they do, which for a drill is never.
   */
  CompletableFuture<Void> askKeepers() {
    long askedAtNanos = env.clock().nanos();
    List<NodeId> keepers = KeeperMetadataQuorum.holdersIn(cache.image());
    var agreeing = new HashSet<NodeId>();
    if (leaders.keepers().hosts().isEmpty()) {
      informedAt(askedAtNanos);
      return Futures.done();
    }
    var told = new CompletableFuture<Void>();
    for (NodeId keeper : keepers) {
      loop.when(
          new KeeperMetadataQuorum(env, cluster)
              .stampForLease(keeper)
              .thenCompose(stamp -> reach(keeper, stamp)),
          reached -> {
            if (reached && agreeing.add(keeper) && 2 * agreeing.size() >= keepers.size()) {
              informedAt(askedAtNanos);
              if (askedAtNanos - vouchedAtNanos > 0) {
                vouchedAtNanos = askedAtNanos;
              }
              told.complete(null);
            }
          },
          _ -> {});
    }
    return told;
  }

  private CompletableFuture<Boolean> reach(NodeId peer, Stamp stamp) {
    return (Lineage.covers(cache.stored(), stamp) ? Futures.done() : hearFrom(peer, WATCH_TRY))
        .thenApply(_ -> Lineage.covers(cache.stored(), stamp));
  }
}
