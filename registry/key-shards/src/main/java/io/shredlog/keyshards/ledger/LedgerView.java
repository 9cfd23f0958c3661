package io.shredlog.keyshards.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ErasureRoom;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.LeaseHolder;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.Restoring;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the keepers: who they are, whether it holds a lease, and every erasure
 * entry. Thread-safe.
 *
 * <p>The rule for anyone who serves keys or data: see {@link #leased} first, and only then look for
 * an erasure entry. An erasure can't have been reported in between without its erasure entry being
 * here.
 */
public final class LedgerView {
  private static final Duration RETRY_AFTER = Duration.ofMillis(100);
  private static final Duration CATCH_UP = Duration.ofSeconds(5);
  private static final Duration TAKEOVER_POLL = Duration.ofMillis(500);

  private final Ledger ledger;
  private final Metadata metadata;
  private final Alarms alarms;
  private final Env.Halt halt;
  private final Loop loop;
  private final ErasedPeople erased = new ErasedPeople();
  private final List<LeaseHolder.Sink> keyHolders = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Identity> met = new CompletableFuture<>();
  private volatile @Nullable Identity identity;
  private volatile long registryTag;
  private volatile boolean fenced;
  private volatile int epoch;

  /** Some caches may still have the last epoch's keys. */
  private volatile boolean entering;

  private volatile @Nullable LeaseHolder lease;
  // Invariant: no cache or keyring on this node has a key whose erasure entry is at or before this.
  private volatile long position;

  public LedgerView(NodeContext node) {
    this.ledger = Ledger.connect(node);
    this.metadata = node.metadata();
    this.halt = node.env().halt();
    this.alarms = node.alarms();
    this.loop = node.env().threads().controlLoop();
  }

  /** Adds something that holds keys. It hears of erasure entries after {@link #erased} has them. */
  public void addKeyHolder(LeaseHolder.Sink holder) {
    keyHolders.add(holder);
  }

  /** Keeps trying to reach the keepers, and then holds a lease. */
  public void start() {
    loop.when(
        refreshIdentity(),
        first -> {
          lease = ledger.lease(new Intake());
          met.complete(first);
          watchForTakeover();
        },
        _ -> loop.after(RETRY_AFTER, this::start));
  }

  /** Asks the keepers again whether this cluster is their owner, as it is after a takeover. */
  public CompletableFuture<Identity> refreshIdentity() {
    return ledger
        .identity()
        .whenComplete((_, failure) -> noteFence(failure))
        .thenApplyAsync(this::adopt, loop);
  }

  /**
   * Loads a shard's keyring. A wrapped key has no tag, so another registry's keyring would unwrap
   * it to a wrong key in silence: the keepers are asked afterwards who they are.
   */
  public CompletableFuture<ShardKeyring> keyring(int shard) {
    return ledger
        .keyring(shard)
        .thenCompose(
            keyring ->
                refreshIdentity()
                    .whenComplete(
                        (_, failure) -> {
                          if (failure != null) {
                            keyring.close();
                          }
                        })
                    .thenApply(_ -> keyring));
  }

  /** Completes once this node has applied every erasure entry that anyone had before the call. */
  public CompletableFuture<Void> reachEnd() {
    return ledger
        .end()
        .thenCompose(
            end ->
                Repeat.until(
                    loop,
                    CATCH_UP,
                    () -> position >= end,
                    "This node is behind the ledger. Try again."));
  }

  /** Completes once the keepers have first answered. */
  public CompletableFuture<Identity> met() {
    return met;
  }

  public Ledger ledger() {
    return ledger;
  }

  public ErasedPeople erased() {
    return erased;
  }

  public long position() {
    return position;
  }

  /**
   * The keepers' epoch, as of this node's lease or later. Each one gives up some keys, so no key
   * that was cached in an earlier one is used.
   */
  public int epoch() {
    return epoch;
  }

  /** Whether this cluster's key shards tell the keepers how far they have got. */
  public boolean recordsExtents() {
    return !readOnly();
  }

  public boolean leased() {
    LeaseHolder held = lease;
    return held != null && held.valid() && !entering;
  }

  public boolean fenced() {
    return fenced;
  }

  /** Whether this cluster may neither make keys nor speak for its shards to the ledger. */
  public boolean readOnly() {
    Identity known = identity;
    return fenced || (known != null && !known.owner()) || Restoring.find(metadata.image()) != null;
  }

  /** The registry's identity; or a refusal, until {@link #met}. */
  public Identity identity() {
    Identity known = identity;
    if (known == null) {
      throw noLease();
    }
    return known;
  }

  /** The {@link #tagOf} these keepers, or 0 until {@link #met}. */
  public long registryTag() {
    return registryTag;
  }

  /** The 64 bits by which a shard's log names its registry. Never zero. */
  public static long tagOf(Identity identity) {
    return UUID.nameUUIDFromBytes(identity.registryId().getBytes(UTF_8)).getMostSignificantBits();
  }

  /** Throws {@link #noLease} unless the lease holds. */
  public void requireLease() {
    if (!leased()) {
      throw noLease();
    }
  }

  /** The refusal of a node with no lease. */
  public static Refusal noLease() {
    return Refusal.unavailable(
        "The key registry is out of reach: this node has no lease from the keepers."
            + " See `shredlog cluster status`, and try again.");
  }

  /** Why this node would be a bad leader: it can't work, or soon can't, without a lease. */
  public Optional<String> leaseTrouble() {
    LeaseHolder held = lease;
    return fenced || (held != null && !held.overdue())
        ? Optional.empty()
        : Optional.of("It can't renew its lease from the keepers. Check its network to them.");
  }

  /** A drill may become the owner, and a node with no lease may have been fenced. */
  private void watchForTakeover() {
    CompletableFuture<?> asked =
        identity().owner() && identity().epoch() >= epoch && leased()
            ? Futures.done()
            : refreshIdentity();
    asked.whenComplete((_, _) -> loop.after(TAKEOVER_POLL, this::watchForTakeover));
  }

  private void noteFence(@Nullable Throwable failure) {
    if (failure != null && Refusal.of(failure).kind() == Refusal.Kind.DENIED) {
      fenced = true;
      alarms.raise(Alarm.of("fenced", Refusal.of(failure).getMessage()));
    }
  }

  private Identity adopt(Identity heard) {
    Identity known = identity;
    if (known != null && !known.registryId().equals(heard.registryId())) {
      String reason = "The keepers now hold another registry. Start them from their own folders.";
      throw halt.now(reason, new IllegalStateException(reason));
    }
    Identity newest = known == null || heard.epoch() > known.epoch() ? heard : known;
    identity = newest;
    registryTag = tagOf(newest);
    enter(newest.epoch());
    return newest;
  }

  // The epoch changes first, so that a cache refuses the keys that are on their way to it.
  // Whoever reads the new epoch, and then finds a lease, finds every cache emptied.
  private synchronized void enter(int heard) {
    if (heard > epoch) {
      entering = true;
      epoch = heard;
      keyHolders.forEach(holder -> holder.heardOfEpoch(heard));
      entering = false;
    }
  }

  private final class Intake implements LeaseHolder.Sink {
    @Override
    public void heardOfEpoch(int heard) {
      enter(heard);
    }

    @Override
    public void apply(ErasureEntries erasureEntries) {
      erased.add(erasureEntries);
      keyHolders.forEach(holder -> holder.apply(erasureEntries));
    }

    @Override
    public void publish() {
      position = erased.size();
    }

    @Override
    public void wipe() {
      keyHolders.forEach(LeaseHolder.Sink::wipe);
    }
  }

  /** Whether every replica of a shard has room for more keys. */
  public boolean hasRoomIn(int shard) {
    Image image = metadata.image();
    Placement placement = Placement.find(image, GroupKind.KEY_SHARD.group(shard));
    return placement == null
        || placement.replicas().stream().noneMatch(n -> ErasureRoom.isFull(image, n));
  }
}
