package io.shredlog.scenarios.system;

import io.shredlog.cluster.Role;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.custody.CustodyCalls;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.keyring.PageId;
import io.shredlog.keeper.ledger.Root;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Overhears the keepers: follows each change of root, and checks what they confirm. */
final class RootWatch {
  /** No commit is quicker than a round trip. */
  private static final long QUICKEST_COMMIT_NANOS = 200_000;

  private final Site site;
  private final SimWorld world;
  private final Predicate<SimMachine> harmed;
  private final Map<NodeId, String> zones = new HashMap<>();
  private final Map<Root, Set<NodeId>> holders = new HashMap<>();
  // The generation below which each disk has confirmed that it holds nothing.
  private final Map<SimDisk, Long> confirmed = new HashMap<>();
  // The latest committed generation that each keeper has been told of.
  private final Map<NodeId, Long> told = new HashMap<>();
  private final Set<NodeId> settled = new HashSet<>();
  private final Set<PageId> pages = new HashSet<>();
  private @Nullable Root committed;
  private @Nullable RootStep step;
  private long steppedAtNanos;
  private long erasureEntries;
  private Consumer<RootStep> onStep = _ -> {};
  private BiConsumer<NodeId, PageId> onFetch = (_, _) -> {};

  /** The predicate says whose disk has lost synced data in this storm. */
  RootWatch(Site site, Predicate<SimMachine> harmed) {
    this.harmed = harmed;
    this.site = site;
    this.world = site.world();
    world.network().tap(CustodyCalls.DEPOSIT, (_, keeper, deposit) -> depositing(keeper, deposit));
    world
        .network()
        .tap(CustodyCalls.SETTLE, (_, keeper, settle) -> settling(keeper, settle.root()));
    world
        .network()
        .tap(
            CustodyCalls.PAGES,
            (keeper, _, _) ->
                reply -> reply.pages().forEach(page -> onFetch.accept(keeper, PageId.of(page))));
  }

  /** The step that a change of root is in, if one is known to be under way. */
  Optional<RootStep> step() {
    boolean over =
        step == RootStep.RECORD && world.nanos() - steppedAtNanos >= QUICKEST_COMMIT_NANOS;
    return over ? Optional.empty() : Optional.ofNullable(step);
  }

  /** Whatever was under way has been cut short. */
  void interrupted() {
    step = null;
  }

  void onStep(Consumer<RootStep> listener) {
    onStep = listener;
  }

  /** Hears of each page that a keeper fetches from another. */
  void onFetch(BiConsumer<NodeId, PageId> listener) {
    onFetch = listener;
  }

  /** Every page that a leader has handed out so far. */
  Set<PageId> pages() {
    return Set.copyOf(pages);
  }

  /** A shard has been sent the ledger through a position. */
  void fed(long through) {
    if (through > erasureEntries && step().isEmpty()) {
      enter(RootStep.ERASURE_ENTRY);
    }
    erasureEntries = Math.max(erasureEntries, through);
  }

  /** A shard's report of slots is arriving. */
  void reported() {
    if (step == RootStep.ERASURE_ENTRY) {
      enter(RootStep.SLOTS);
    }
  }

  private Consumer<Nothing> depositing(NodeId keeper, CustodyCalls.Deposit deposit) {
    Root root = deposit.root();
    site.members(Role.KEEPER).forEach(node -> zones.put(node.id(), node.zone()));
    deposit.pages().forEach(page -> pages.add(PageId.of(page)));
    boolean late =
        !harmed.test(world.machine(keeper))
            && root.generation() < confirmed.getOrDefault(world.machine(keeper).disk(), 0L);
    if (late) {
      site.reached(Trap.LATE_SHARE);
    }
    if (isCandidate(root) && !holders.containsKey(root)) {
      enter(RootStep.DEPOSIT);
    }
    Set<NodeId> holding = holders.computeIfAbsent(root, _ -> new HashSet<>());
    return _ -> {
      site.violations()
          .require(
              !late || harmed.test(world.machine(keeper)),
              () -> "P3: keeper " + keeper + " took a share whose destruction it had confirmed");
      holding.add(keeper);
      if (step == RootStep.DEPOSIT && isCandidate(root) && survivesAnyZone(root)) {
        enter(RootStep.COMMIT);
      }
    };
  }

  private @Nullable Consumer<CustodyCalls.Settled> settling(NodeId keeper, @Nullable Root root) {
    SimDisk disk = world.machine(keeper).disk();
    if (root == null || root.generation() <= confirmed.getOrDefault(disk, 0L)) {
      return null;
    }
    told.merge(keeper, root.generation(), Math::max);
    if (isCandidate(root)) {
      site.violations()
          .require(
              survivesAnyZone(root),
              () ->
                  "P2: a root was committed that one zone could take with it: "
                      + holders.get(root));
      site.violations()
          .require(
              !opensInOneZone(root), () -> "P3: a root was committed that one zone could open");
      committed = root;
      settled.clear();
      enter(RootStep.DESTROY);
    }
    List<Root> later =
        rootsOn(keeper)
            .filter(
                held ->
                    held.generation() > root.generation()
                        && holders.getOrDefault(held, Set.of()).contains(keeper))
            .toList();
    if (!later.isEmpty()) {
      site.reached(Trap.LATE_COMMIT);
    }
    return answer -> {
      confirmed.merge(disk, answer.generation(), Math::max);
      if (!harmed.test(world.machine(keeper))) {
        later.forEach(held -> checkKept(keeper, held));
      }
      if (root.equals(committed)
          && settled.add(keeper)
          && step == RootStep.DESTROY
          && settled.size() > root.threshold()) {
        enter(RootStep.RECORD);
      }
    };
  }

  /** Only the commit of its own generation, or of a later one, may cost a keeper a share. */
  private void checkKept(NodeId keeper, Root root) {
    site.violations()
        .require(
            told.getOrDefault(keeper, 0L) >= root.generation()
                || rootsOn(keeper).anyMatch(root::equals),
            () -> "P2: keeper " + keeper + " deleted a share of a later generation");
  }

  private Stream<Root> rootsOn(NodeId keeper) {
    return Inspector.sharesOn(world.machine(keeper)).stream().map(ShareFile.Held::root);
  }

  private boolean isCandidate(Root root) {
    return committed == null || root.generation() > committed.generation();
  }

  private boolean survivesAnyZone(Root root) {
    Set<NodeId> holding = holders.getOrDefault(root, Set.of());
    return zones.values().stream()
        .allMatch(
            lost ->
                holding.stream().filter(node -> !lost.equals(zones.get(node))).count()
                    >= root.threshold());
  }

  private boolean opensInOneZone(Root root) {
    List<String> holding = holders.getOrDefault(root, Set.of()).stream().map(zones::get).toList();
    return holding.stream()
        .anyMatch(zone -> Collections.frequency(holding, zone) >= root.threshold());
  }

  private void enter(RootStep next) {
    step = next;
    steppedAtNanos = world.nanos();
    onStep.accept(next);
  }
}
