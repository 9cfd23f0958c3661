package io.shredlog.cluster.placement;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.health.HealthCalls.NodeHealth;
import io.shredlog.cluster.marks.KeptInPlace;
import io.shredlog.cluster.topology.LeadRank;
import io.shredlog.env.DiskId;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for the groups of one kind: of those with room, different zones first, then one of
 * the lowest {@link LeadRank} to lead, and then the fewest replicas. It counts its own choices, so
 * one planner spreads many groups.
 *
 * <p>Invariant: while the role's nodes are in three zones, no choice gives a zone a majority of a
 * group, which could then acknowledge alone. Draining a node that is down is the operator's word
 * that its replicas may go anywhere.
 */
public final class Planner {
  /** How many replicas a group has, where there are that many nodes. */
  static final int REPLICAS = 3;

  /** How many groups may be moving to one node, which paces the copying. */
  private static final int MOVES_PER_NODE = 2;

  /** A move that only evens must not fill its node, so it needs room for two such replicas. */
  private static final int ROOM_TO_EVEN = 2;

  /** The groups of one stream that a node leads. */
  private record Share(@Nullable String streamId, NodeId leader) {}

  /** Nodes that are alike to a group, but for how much they hold. */
  private record Pool(String zone, int rank) {}

  private final Rows rows;
  private final GroupKind kind;
  private final Room room;
  private final Set<GroupId> leaderless;
  private final Set<GroupId> stalled;
  private final Set<String> keptInPlace = new HashSet<>();
  private final Map<NodeId, NodeInfo> nodes = new TreeMap<>();
  private final List<NodeId> enrolled = new ArrayList<>();
  private final Set<NodeId> silent;
  private final Set<NodeId> usable = new HashSet<>();
  // The usable nodes, those with the fewest replicas first.
  private final Map<Pool, TreeSet<NodeId>> pools = new HashMap<>();
  private final Map<NodeId, Integer> ranks = new HashMap<>();
  private final Map<NodeId, Integer> replicas = new HashMap<>();
  private final Map<Pool, Integer> replicasByPool = new HashMap<>();
  private final Map<NodeId, Integer> leaderships = new HashMap<>();
  private final Map<Share, Integer> shares = new HashMap<>();
  private final Map<NodeId, Integer> moves = new HashMap<>();

  /** The nodes that each has shared a group with. */
  private final Map<NodeId, Set<NodeId>> partners = new HashMap<>();

  /** The most that each node may yet be sent by those moves. */
  private final Map<NodeId, Long> movingBytes = new HashMap<>();

  /** How much of its capacity each node has used, with the replicas that have yet to leave it. */
  private final Map<NodeId, Long> weights = new HashMap<>();

  private final Set<String> undrainable = new TreeSet<>();
  private final Set<String> awaitedZones = new TreeSet<>();
  private final boolean keepsApart;

  /** Whether there are zones enough to form separate threes, so that they too must take turns. */
  private final boolean mixesZones;

  /**
   * {@code silent}, full and draining nodes get nothing new, unless a new group can't do without
   * them.
   */
  public Planner(Rows rows, GroupKind kind, Set<NodeId> silent, Room room) {
    this(rows, kind, silent, room, Set.of(), Set.of());
  }

  /**
   * {@code leaderless} groups can't move, so they start no move and hold no other up. Nor is any
   * held up by the {@code stalled}, whose moves copy nothing.
   */
  Planner(
      Rows rows,
      GroupKind kind,
      Set<NodeId> silent,
      Room room,
      Set<GroupId> leaderless,
      Set<GroupId> stalled) {
    this.stalled = new HashSet<>(stalled);
    this.rows = rows;
    this.silent = silent;
    this.room = room;
    this.leaderless = leaderless;
    this.kind = kind;
    rows.all(KeptInPlace.TABLE).forEach(kept -> keptInPlace.add(kept.streamId()));
    rows.all(NodeInfo.TABLE).forEach(node -> nodes.put(node.id(), node));
    for (NodeInfo node : nodes.values()) {
      if (!node.has(kind.role()) || node.disk() == null) {
        continue;
      }
      enrolled.add(node.id());
      ranks.put(node.id(), LeadRank.of(rows, node.id()));
      if (!node.draining() && !silent.contains(node.id())) {
        usable.add(node.id());
        pools.computeIfAbsent(pool(node.id()), _ -> new TreeSet<>(emptiestFirst())).add(node.id());
      }
    }
    rows.all(Placement.TABLE).stream().filter(p -> p.kind() == kind).forEach(p -> count(p, 1));
    long zones = enrolled.stream().filter(this::keepsItsZone).map(this::zone).distinct().count();
    keepsApart = zones >= REPLICAS;
    mixesZones = zones >= 2 * REPLICAS;
  }

  /** A drain that has yet to end must not itself be what lets its replicas double another zone. */
  private boolean keepsItsZone(NodeId id) {
    return !node(id).draining() || (!isGivenUp(id) && replicas.getOrDefault(id, 0) > 0);
  }

  private boolean isGivenUp(NodeId id) {
    return !nodes.containsKey(id) || (silent.contains(id) && NodeInfo.isGivenUp(rows, id));
  }

  /** For new groups, by the nodes' latest reports. */
  public static Planner informed(Rows rows, GroupKind kind, List<NodeHealth> nodes) {
    return new Planner(
        rows,
        kind,
        nodes.stream().filter(node -> !node.up()).map(NodeHealth::node).collect(Collectors.toSet()),
        Room.of(nodes.stream().collect(Collectors.toMap(NodeHealth::node, NodeHealth::report))));
  }

  private Comparator<NodeId> emptiestFirst() {
    return Comparator.<NodeId>comparingInt(id -> replicas.getOrDefault(id, 0))
        .thenComparingLong(this::turn)
        .thenComparing(Comparator.naturalOrder());
  }

  /**
   * Equally full nodes take their turns in another order each time round. In a fixed order they
   * would form threes that share everything, and no work could leave a slow or busy three.
   */
  private long turn(NodeId id) {
    long round = replicas.getOrDefault(id, 0);
    return round == 0 ? 0 : new SplittableRandom(round << 32 | id.value()).nextLong();
  }

  /** Places a new stream's partitions, or the shards of this kind. */
  public List<Placement> place(@Nullable String streamId, int groups) {
    return place(streamId, 0, groups);
  }

  /** The same, for those from one number on. */
  public List<Placement> place(@Nullable String streamId, int first, int groups) {
    if (enrolled.stream().allMatch(id -> node(id).draining())) {
      throw Refusal.conflict("No node can take new replicas. See `shredlog cluster status`.");
    }
    var placed = new ArrayList<Placement>();
    while (first + placed.size() < groups) {
      var chosen = new ArrayList<NodeId>();
      while (chosen.size() < Math.min(REPLICAS, enrolled.size())) {
        Predicate<NodeId> suits = apartFrom(chosen).and(id -> hasDisk(id, 0));
        chosen.add(
            best(chosen, emptiestBut(chosen, suits))
                .map(emptiest -> sharingAFront(chosen, emptiest, suits))
                .orElseGet(() -> makeshift(chosen)));
      }
      placed.add(founded(streamId, first + placed.size(), ledByIdlest(streamId, chosen)));
      count(placed.getLast(), 1);
    }
    evenLeaders(placed)
        .forEach(p -> placed.set(p.number() - first, founded(streamId, p.number(), p.replicas())));
    return placed;
  }

  /**
   * A store that is as suitable as this one, and already follows the group's front. The front then
   * sends one packet for both groups, and the store syncs once. It had better not share another
   * group with the other store too, since work leaves a slow store through its partners.
   */
  private NodeId sharingAFront(List<NodeId> beside, NodeId emptiest, Predicate<NodeId> suits) {
    if (beside.isEmpty() || isStore(beside.getFirst()) || !isStore(emptiest)) {
      return emptiest;
    }
    Comparator<NodeId> suitability = suitability(beside);
    Set<NodeId> following = partnersOf(beside.getFirst());
    return Stream.concat(following.stream(), emptiestBut(beside, suits).stream())
        .filter(id -> isStore(id) && usable.contains(id) && !beside.contains(id) && suits.test(id))
        .filter(id -> suitability.compare(id, emptiest) <= 0)
        .min(
            Comparator.<NodeId, Boolean>comparing(id -> !following.contains(id))
                .thenComparingDouble(this::meanOfPool)
                .thenComparingLong(id -> beside.stream().filter(partnersOf(id)::contains).count()))
        .orElse(emptiest);
  }

  /** The emptier zone goes first, or the last groups would find all empty stores in one. */
  private double meanOfPool(NodeId id) {
    return (double) replicasByPool.getOrDefault(pool(id), 0)
        / Objects.requireNonNull(pools.get(pool(id))).size();
  }

  private Set<NodeId> partnersOf(NodeId id) {
    return partners.computeIfAbsent(id, _ -> new TreeSet<>());
  }

  /** A new group needs a majority, so of those in another zone, any node that runs comes first. */
  private NodeId makeshift(List<NodeId> beside) {
    return enrolled.stream()
        .filter(apartFrom(beside).and(id -> !beside.contains(id)))
        .min(
            Comparator.<NodeId, Boolean>comparing(silent::contains)
                .thenComparing(id -> node(id).draining())
                .thenComparing(suitability(beside)))
        .orElseThrow();
  }

  /** Of one stream's groups, those that should have another leader. None while any can't move. */
  List<Placement> evenLeaders(List<Placement> stream) {
    if (!stream.stream().allMatch(p -> p.leaving().isEmpty() && mayAllLead(p))) {
      return List.of();
    }
    List<List<NodeId>> even = LeaderEvener.even(stream.stream().map(this::mostReady).toList());
    return IntStream.range(0, stream.size())
        .filter(i -> !even.get(i).getFirst().equals(stream.get(i).replicas().getFirst()))
        .mapToObj(i -> stream.get(i).movedTo(headedBy(even.get(i), stream.get(i).replicas())))
        .toList();
  }

  /** Its replicas of the lowest rank, in their order. */
  private List<NodeId> mostReady(Placement placement) {
    int lowest = lowestRank(placement.replicas());
    return placement.replicas().stream().filter(id -> rank(id) == lowest).toList();
  }

  private static List<NodeId> headedBy(List<NodeId> first, List<NodeId> members) {
    return Stream.concat(first.stream(), members.stream()).distinct().toList();
  }

  private boolean mayAllLead(Placement placement) {
    return placement.replicas().stream().allMatch(this::mayLead);
  }

  private boolean mayLead(NodeId id) {
    return usable.contains(id) && !room.isFull(id);
  }

  /** A new group on exactly these nodes. */
  public Placement founded(@Nullable String streamId, int number, List<NodeId> founders) {
    List<DiskId> disks =
        founders.stream().map(id -> Objects.requireNonNull(node(id).disk())).toList();
    List<Long> eras = founders.stream().map(id -> DiskEra.of(rows, node(id))).toList();
    boolean anyRestored = eras.stream().anyMatch(era -> era != 0);
    return new Placement(
        kind, streamId, number, founders, disks, anyRestored ? eras : null, founders, List.of());
  }

  /** A better placement for a group, if there is one and the move can start now. */
  public Optional<Placement> improve(Placement placement, Set<NodeId> lost) {
    if (leaderless.contains(placement.group())) {
      return Optional.empty();
    }
    count(placement, -1);
    Optional<Placement> better =
        trim(placement)
            .or(() -> grow(placement))
            .or(() -> evacuate(placement, lost))
            .or(() -> placement.leaving().isEmpty() ? even(placement) : Optional.empty());
    better.ifPresent(_ -> stalled.remove(placement.group()));
    count(better.orElse(placement), 1);
    return better;
  }

  /**
   * The names of the draining nodes for one of whose replicas {@link #improve} found no room. Moves
   * that are under way may yet make some.
   */
  Set<String> undrainable() {
    return moves.values().stream().anyMatch(count -> count > 0) ? Set.of() : undrainable;
  }

  /** The zones of lost nodes whose replicas {@link #improve} found no place for. */
  Set<String> awaitedZones() {
    return awaitedZones;
  }

  /** The controller is founded on every node with its role, and then needs only three. */
  private Optional<Placement> trim(Placement placement) {
    List<NodeId> candidates = placement.replicas().stream().filter(usable::contains).toList();
    if (placement.replicas().size() <= REPLICAS || candidates.size() < REPLICAS) {
      return Optional.empty();
    }
    var kept = new ArrayList<NodeId>();
    while (kept.size() < REPLICAS) {
      Optional<NodeId> next = best(kept, candidates).filter(apartFrom(kept));
      if (next.isEmpty()) {
        return Optional.empty();
      }
      kept.add(next.get());
    }
    return Optional.of(placement.movedTo(List.copyOf(kept)));
  }

  /**
   * A group that was founded on too few nodes. Two replicas would stop with either, so it waits for
   * three.
   */
  private Optional<Placement> grow(Placement placement) {
    if (placement.replicas().size() >= REPLICAS) {
      return Optional.empty();
    }
    var grown = new ArrayList<>(placement.replicas());
    while (grown.size() < REPLICAS) {
      Optional<NodeId> next =
          best(
              grown,
              emptiestBut(
                  grown,
                  apartFrom(grown).and(hasRoomFor(placement, room.sizeOf(placement.group())))));
      if (next.isEmpty()) {
        return Optional.empty();
      }
      grown.add(next.get());
    }
    return Optional.of(placement.movedTo(List.copyOf(grown)));
  }

  private Optional<Placement> evacuate(Placement placement, Set<NodeId> lost) {
    long size = room.sizeOf(placement.group());
    List<NodeId> going =
        placement.replicas().stream()
            .filter(id -> lost.contains(id) || !nodes.containsKey(id) || node(id).draining())
            .toList();
    for (NodeId from : going) {
      // Other groups than partitions may use the reserve, which is better than lacking a replica.
      boolean anywhere = kind != GroupKind.PARTITION && takers(placement, from, size).isEmpty();
      long bytes = anywhere ? Long.MIN_VALUE : size;
      if (!takers(placement, from, bytes).isEmpty()) {
        return replacement(placement, from, bytes).map(to -> swap(placement, from, to));
      }
      if (nodes.containsKey(from) && node(from).draining()) {
        undrainable.add(node(from).name());
      } else {
        awaitedZones.add(zone(from));
      }
    }
    return fullOnTheWay(placement)
        .flatMap(from -> replacement(placement, from, size).map(to -> swap(placement, from, to)));
  }

  /** A full node among those that a group is moving to. It may never finish its copy. */
  private Optional<NodeId> fullOnTheWay(Placement placement) {
    return placement.leaving().isEmpty()
        ? Optional.empty()
        : placement.replicas().stream().filter(room::isFull).reduce((_, later) -> later);
  }

  private Optional<Placement> even(Placement placement) {
    if (!usable.containsAll(placement.replicas())) {
      return Optional.empty();
    }
    boolean onlyForZones = keptInPlace.contains(placement.streamId());
    List<NodeId> busiestFirst =
        placement.replicas().stream()
            .sorted(Comparator.comparingInt(id -> -replicas.getOrDefault(id, 0)))
            .toList();
    for (NodeId from : busiestFirst) {
      List<NodeId> others = without(placement.replicas(), from);
      Comparator<NodeId> suitability = onlyForZones ? byZone(others) : suitability(others);
      Optional<NodeId> to =
          replacement(placement, from, ROOM_TO_EVEN * room.sizeOf(placement.group()))
              .filter(other -> suitability.compare(other, from) < 0);
      if (to.isPresent()) {
        return Optional.of(swap(placement, from, to.get()));
      }
    }
    List<NodeId> reordered = ledByIdlest(placement.streamId(), placement.replicas());
    // A full leader stays, since its trims make room on it.
    return onlyForZones || reordered.equals(placement.replicas()) || !mayAllLead(placement)
        ? Optional.empty()
        : Optional.of(placement.movedTo(reordered));
  }

  /**
   * The best node to take over a replica, of those with room for so many bytes. If that one is
   * busy, the move waits for it.
   */
  private Optional<NodeId> replacement(Placement placement, NodeId from, long bytes) {
    return best(without(placement.replicas(), from), takers(placement, from, bytes))
        .filter(to -> moves.getOrDefault(to, 0) < MOVES_PER_NODE);
  }

  private Placement swap(Placement placement, NodeId from, NodeId to) {
    var next = new ArrayList<>(without(placement.replicas(), from));
    next.add(to);
    return placement.movedTo(ledByIdlest(placement.streamId(), next));
  }

  private List<NodeId> takers(Placement placement, NodeId from, long bytes) {
    boolean givenUp = isGivenUp(from);
    Predicate<NodeId> noWorse =
        apartFrom(without(placement.replicas(), from))
            .or(id -> givenUp || zone(id).equals(zone(from)));
    return emptiestBut(placement.replicas(), noWorse.and(hasRoomFor(placement, bytes)));
  }

  private Predicate<NodeId> apartFrom(List<NodeId> beside) {
    List<String> taken = beside.stream().map(this::zone).toList();
    return id -> !keepsApart || !taken.contains(zone(id));
  }

  private Predicate<NodeId> hasRoomFor(Placement placement, long bytes) {
    long weight = room.weightOf(placement.group());
    return id ->
        hasDisk(id, bytes) && weights.getOrDefault(id, 0L) + weight <= room.capacityOf(id, kind);
  }

  private boolean hasDisk(NodeId id, long bytes) {
    return room.fits(id, bytes + movingBytes.getOrDefault(id, 0L));
  }

  /**
   * The only usable nodes that can be best: the emptiest of each pool that has room, leaving some
   * aside.
   */
  private List<NodeId> emptiestBut(List<NodeId> aside, Predicate<NodeId> hasRoom) {
    Predicate<NodeId> suits = id -> !aside.contains(id) && hasRoom.test(id);
    return pools.values().stream()
        .flatMap(pool -> pool.stream().filter(suits).findFirst().stream())
        .sorted(mixesZones ? emptiestFirst() : Comparator.naturalOrder())
        .toList();
  }

  private Optional<NodeId> best(List<NodeId> beside, List<NodeId> candidates) {
    // Of equals, those that other groups will want as their leaders are left free.
    return candidates.stream()
        .filter(id -> !beside.contains(id))
        .min(suitability(beside).thenComparingInt(id -> -rank(id)));
  }

  /**
   * A partition needs just one replica that is ready to lead. A shard's leader deals with every
   * client or every node, so a shard has none on a store if it can help it.
   */
  private Comparator<NodeId> suitability(List<NodeId> beside) {
    int lowest = lowestRank(beside);
    return byZone(beside)
        .thenComparing(id -> kind != GroupKind.PARTITION && isStore(id))
        .thenComparingInt(id -> Math.min(lowest, rank(id)))
        .thenComparingInt(id -> replicas.getOrDefault(id, 0));
  }

  private int lowestRank(List<NodeId> some) {
    int lowest = LeadRank.LAST;
    for (NodeId id : some) {
      lowest = Math.min(lowest, rank(id));
    }
    return lowest;
  }

  private Comparator<NodeId> byZone(List<NodeId> beside) {
    List<String> taken = beside.stream().map(this::zone).toList();
    return Comparator.comparingInt(id -> Collections.frequency(taken, zone(id)));
  }

  /**
   * Puts first the usable node of the lowest rank that leads least of the stream, and then least in
   * all: one stream may carry all the load. A tie keeps the order.
   */
  private List<NodeId> ledByIdlest(@Nullable String streamId, List<NodeId> members) {
    NodeId leader =
        Collections.min(
            members,
            Comparator.<NodeId, Boolean>comparing(id -> !mayLead(id))
                .thenComparingInt(this::rank)
                .thenComparingInt(id -> shares.getOrDefault(new Share(streamId, id), 0))
                .thenComparingInt(id -> leaderships.getOrDefault(id, 0)));
    return headedBy(List.of(leader), members);
  }

  private void count(Placement placement, int change) {
    NodeId leader = placement.replicas().getFirst();
    leaderships.merge(leader, change, Integer::sum);
    shares.merge(new Share(placement.streamId(), leader), change, Integer::sum);
    long weight = change * room.weightOf(placement.group());
    placement.hosts().forEach(id -> weights.merge(id, weight, Long::sum));
    boolean moving =
        !placement.leaving().isEmpty()
            && !leaderless.contains(placement.group())
            && !stalled.contains(placement.group())
            && fullOnTheWay(placement).isEmpty();
    for (NodeId id : placement.replicas()) {
      Set<NodeId> ranked = pools.get(pool(id));
      boolean wasRanked = ranked != null && ranked.remove(id);
      replicas.merge(id, change, Integer::sum);
      replicasByPool.merge(pool(id), change, Integer::sum);
      partnersOf(id).addAll(placement.replicas());
      if (ranked != null && wasRanked) {
        ranked.add(id);
      }
      if (moving) {
        moves.merge(id, change, Integer::sum);
        movingBytes.merge(id, change * room.sizeOf(placement.group()), Long::sum);
      }
    }
  }

  private Pool pool(NodeId id) {
    return new Pool(zone(id), rank(id));
  }

  private int rank(NodeId id) {
    return ranks.getOrDefault(id, LeadRank.LAST);
  }

  private boolean isStore(NodeId id) {
    return nodes.containsKey(id) && node(id).isStore();
  }

  private String zone(NodeId id) {
    return nodes.containsKey(id) ? node(id).zone() : "";
  }

  private NodeInfo node(NodeId id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  private static List<NodeId> without(List<NodeId> list, NodeId id) {
    return list.stream().filter(other -> !other.equals(id)).toList();
  }
}
