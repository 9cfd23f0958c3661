package io.shredlog.cluster.keepers;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Alarms;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.Role;
import io.shredlog.env.Codec;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.GroupId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keepers that this cluster uses. Its own are in its metadata. Borrowed ones are another
 * cluster's to replace, so they are asked who they are now, which needs no leader. Thread-safe.
 */
public final class KeeperDirectory {
  /**
   * The keepers, spares included, in one version of their own cluster's metadata.
   *
   * @param alarms those that the keeper which answered has raised; absent before release 0.3.0
   */
  public record Roll(
      long version, Placement ledger, List<NodeInfo> keepers, @Nullable List<Alarm> alarms) {}

  private record Known(List<NodeId> hosts, List<NodeInfo> keepers) {}

  private static final GroupId LEDGER = GroupKind.LEDGER.group(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(10);
  private static final Method<Nothing, Roll> ROLL =
      Method.of("keeper.roll", Method.Lane.CONTROL, Nothing.class, Roll.class);
  private static final String PATH = "borrowed-keepers";
  private static final StoredFormat<Known> FORMAT =
      new StoredFormat<>("SLBK", 1, Codec.cbor(Known.class));

  private final Env env;
  private final Supplier<Image> image;
  private final Heirs heirs;
  private volatile Known borrowed;
  private final Map<NodeId, Integer> callsMissed = new ConcurrentHashMap<>();

  /** Blocks on the disk. */
  public KeeperDirectory(Env env, ClusterSettings settings, Supplier<Image> image) {
    this.env = env;
    this.image = image;
    heirs = new Heirs(env, settings.clusterId());
    List<NodeInfo> first = settings.borrowedKeepers();
    borrowed = new Known(first.stream().map(NodeInfo::id).toList(), first);
    try {
      FORMAT.read(env.disk(), PATH).ifPresent(stored -> borrowed = stored);
    } catch (StoredFormat.DamagedException _) {
      // Any keeper that the settings name will say it again.
    }
  }

  /** Every keeper, spares included. */
  public List<NodeInfo> all() {
    return areOwn() ? NodeInfo.withRole(image.get(), Role.KEEPER) : borrowed.keepers;
  }

  /** Those that have a replica of the ledger. */
  public List<NodeId> hosts() {
    Placement placement = Placement.find(image.get(), LEDGER);
    return placement != null ? placement.hosts() : borrowed.hosts;
  }

  /** The borrowed keepers that don't answer this node. A cluster's own report to its controller. */
  public List<NodeId> silentBorrowed() {
    return areOwn() ? List.of() : all().stream().map(NodeInfo::id).filter(this::isSilent).toList();
  }

  private boolean isSilent(NodeId keeper) {
    return callsMissed.getOrDefault(keeper, 0) > 1;
  }

  /** One keeper's answer. */
  public CompletableFuture<Roll> ask(NodeId keeper) {
    return env.rpc().call(keeper, ROLL, Nothing.NOTHING, TIMEOUT);
  }

  /** The newest that any keeper gives now. */
  public CompletableFuture<Roll> newestRoll() {
    return askAll().thenApply(KeeperDirectory::newest);
  }

  /** On a keeper, the clusters that have taken it over. */
  public Heirs heirs() {
    return heirs;
  }

  /**
   * Only other keepers need an heir's release. The old nodes must still hear that they are fenced.
   */
  public Release oldestPeerOfKeeper(NodeId peer) {
    Release own = Releases.inUse(image.get());
    return hosts().contains(peer) ? heirs.atLeast(own) : own;
  }

  /** Answers, on a keeper. */
  public void answer(Supplier<List<Alarm>> alarms) {
    env.rpc()
        .serve(
            ROLL,
            (_, _) -> {
              Image now = image.get();
              Placement ledger = Objects.requireNonNull(Placement.find(now, LEDGER));
              return CompletableFuture.completedFuture(
                  new Roll(
                      now.version(), ledger, NodeInfo.withRole(now, Role.KEEPER), alarms.get()));
            });
  }

  /** Keeps up with borrowed keepers until they are adopted, and shows their alarms. */
  public void follow(Alarms alarms) {
    if (areOwn() || borrowed.keepers.isEmpty()) {
      return;
    }
    askAll()
        .thenAcceptAsync(rolls -> learn(rolls, alarms), env.threads().disk())
        .whenComplete((_, _) -> env.threads().sharedLoop().after(PERIOD, () -> follow(alarms)));
  }

  private void reportSilent(Alarms alarms) {
    for (NodeInfo keeper : all()) {
      String message =
          "%s does not answer %s. Start it, or check the network between them."
              .formatted(keeper.name(), NodeInfo.nameOf(image.get(), env.self()));
      Alarm alarm = Alarm.of("node-down", message).about(keeper.name());
      if (isSilent(keeper.id())) {
        alarms.raise(alarm, ALARM_LASTS);
      } else {
        alarms.clear(alarm);
      }
    }
  }

  private void learn(List<Roll> rolls, Alarms alarms) {
    boolean inherited = InheritedKeepers.find(image.get()) != null;
    if (inherited) {
      reportSilent(alarms);
    }
    rolls.stream()
        .flatMap(roll -> Stream.ofNullable(roll.alarms).flatMap(List::stream))
        // Until a takeover they are unfit for want of their own controller, which may be gone.
        .filter(alarm -> inherited || !alarm.kind().equals("node-unfit"))
        .forEach(alarm -> alarms.raise(alarm, ALARM_LASTS));
    Roll roll = newest(rolls);
    var next = new Known(roll.ledger.hosts(), roll.keepers);
    if (!next.equals(borrowed)) {
      borrowed = next;
      try {
        FORMAT.write(env.disk(), PATH, next);
      } catch (DiskFullException _) {
        // After a restart, an earlier list leads to this one.
      }
    }
  }

  private boolean areOwn() {
    return Placement.find(image.get(), LEDGER) != null;
  }

  private CompletableFuture<List<Roll>> askAll() {
    return Futures.all(all().stream().map(keeper -> askAndCount(keeper.id())).toList())
        .thenApply(rolls -> rolls.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Roll>> askAndCount(NodeId keeper) {
    return ask(keeper)
        .handle(
            (roll, error) -> {
              callsMissed.put(keeper, error == null ? 0 : callsMissed.getOrDefault(keeper, 0) + 1);
              return Optional.ofNullable(roll);
            });
  }

  private static Roll newest(List<Roll> rolls) {
    return rolls.stream()
        .max(Comparator.comparingLong(Roll::version))
        .orElseThrow(() -> Refusal.unavailable("No keeper answers. Start them."));
  }
}
