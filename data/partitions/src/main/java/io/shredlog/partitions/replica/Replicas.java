package io.shredlog.partitions.replica;

import io.shredlog.cluster.GatheredEdits;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Budget;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Pool;
import io.shredlog.env.Repeat;
import io.shredlog.env.Timer;
import io.shredlog.keeper.LegalHolds;
import io.shredlog.keyshards.Keys;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.PartitionHistory;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.SkipRecord;
import io.shredlog.partitions.compaction.CompactedBatches;
import io.shredlog.partitions.compaction.PassMemory;
import io.shredlog.partitions.compaction.PassRoom;
import io.shredlog.partitions.pages.JustSealed;
import io.shredlog.partitions.pages.PageMaker;
import io.shredlog.partitions.producers.ProducerBudget;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Replica;
import io.shredlog.sealing.StreamRules;
import io.shredlog.segmentlog.JournaledLogs;
import io.shredlog.transactions.Ending;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The partition replicas on this node, and what they share. Thread-safe. */
public final class Replicas {
  private record Key(String streamId, int index) {}

  private record Through(GroupId group, long index) {}

  private static final Method<Through, Boolean> IS_COMPLETE =
      Method.of("log.is-complete", Method.Lane.CONTROL, Through.class, Boolean.class);

  private static final Duration CATCH_UP = Duration.ofSeconds(2);

  public final Meter meter = new Meter();

  public final ProducerBudget producerRoom;
  public final Permit permit;

  public final NodeContext node;
  public final LegalHolds holds;
  public final GatheredEdits edits;
  private final OutboundScrub outbound;
  final LogLoads loads;
  final TermNotes termNotes;
  public final PartitionLayout layout;
  public final Keys keys;
  final JournaledLogs logs;
  public final JustSealed justSealed;
  public final PolicyCache policyCache;
  public final Pool<PageMaker> pageMakers;
  public final LargeEvents largeEvents;
  public final PassMemory passMemory;
  public final PassRoom passRoom;
  volatile Runnable onEvents = () -> {};

  public volatile SkipRecord skips = SkipRecord.NONE;

  /** Is told of each transaction's end that a replica applies. */
  public volatile BiConsumer<GroupId, Ending> onEnd = (_, _) -> {};

  private final Map<Key, LocalPartition> open = new ConcurrentHashMap<>();

  public Replicas(
      NodeContext node, Keys keys, Permit permit, long segmentBytes, ProducerBudget producerRoom) {
    this.permit = permit;
    this.producerRoom = producerRoom;
    holds = new LegalHolds(node);
    edits = new GatheredEdits(node.metadata(), node.env().threads().sharedLoop());
    outbound = new OutboundScrub(node, keys);
    loads = new LogLoads(node, outbound);
    termNotes = new TermNotes(node, keys);
    this.node = node;
    this.keys = keys;

    layout = new PartitionLayout(segmentBytes, new DiskSpace(node));
    logs =
        node.groups().logs() instanceof JournaledLogs shared
            ? shared
            : new JournaledLogs(node.memory());
    logs.recover(node.env());
    policyCache = new PolicyCache(node, keys);
    justSealed = new JustSealed(node.env().clock(), keys, node.memory().room(Budget.JUST_SEALED));
    largeEvents =
        new LargeEvents(node.env().threads().live(), node.memory().room(Budget.LARGE_EVENTS));
    passRoom = new PassRoom(node.env(), layout.space()::isFullNow, layout.space()::noteFull);
    passMemory = new PassMemory(node.memory().room(Budget.COMPACTION));
    pageMakers =
        new Pool<>(
            2 * node.env().threads().cores() + 2,
            6 << 20,
            () -> new PageMaker(keys, node.env().entropy()));
  }

  /**
   * Starts hosting.
   *
   * @param listener told when a leader here commits events, or a leadership here begins or ends
   */
  public void start(PartitionHistory.Factory histories, Runnable listener) {
    onEvents = listener;
    outbound.start();
    termNotes.start();
    CompactedBatches.serve(node.env().rpc(), group -> require(group).compactedBatches);
    node.env()
        .rpc()
        .serve(
            Repair.READ,
            (_, wanted) ->
                node.env()
                    .threads()
                    .bulk()
                    .compose(() -> require(wanted.group()).serveRepair(wanted)));
    node.env()
        .rpc()
        .serve(IS_COMPLETE, (_, asked) -> awaitComplete(require(asked.group()), asked.index()));
    node.hosting()
        .register(GroupKind.PARTITION, (placement, founded) -> host(placement, founded, histories));
  }

  /** See {@link io.shredlog.partitions.Partitions#rules}. */
  public StreamRules rules(String streamId, List<String> earlier, String policy) {
    return policyCache.rules(streamId, earlier, policy);
  }

  /** The stream that has this name now. */
  public @Nullable StreamInfo stream(String name) {
    return node.metadata().image().get(StreamInfo.TABLE, name);
  }

  public @Nullable LocalPartition find(PartitionId id) {
    StreamInfo stream = stream(id.stream());
    return stream == null ? null : find(stream, id.index());
  }

  public @Nullable LocalPartition find(StreamInfo stream, int index) {
    return open.get(new Key(stream.id(), index));
  }

  public @Nullable LocalPartition find(GroupId group) {
    Placement placement = Placement.find(node.metadata().image(), group);
    return placement == null || placement.kind() != GroupKind.PARTITION
        ? null
        : open.get(keyOf(placement));
  }

  /** Every replica, by stream id and number. */
  public List<LocalPartition> all() {
    return open.values().stream()
        .sorted(
            Comparator.comparing(LocalPartition::streamId).thenComparingInt(p -> p.id().index()))
        .toList();
  }

  /** Those of one stream, by number. */
  public List<LocalPartition> of(String streamId) {
    return open.values().stream()
        .filter(replica -> replica.streamId().equals(streamId))
        .sorted(Comparator.comparingInt(replica -> replica.id().index()))
        .toList();
  }

  public int count() {
    return open.size();
  }

  private LocalPartition require(GroupId group) {
    LocalPartition partition = find(group);
    if (partition == null) {
      throw LogReader.lacking();
    }
    return partition;
  }

  /**
   * Whether this disk soon has all that the commands up to an index put in the log or name. Under
   * load it always lacks the very latest, so later commands don't count.
   */
  private static CompletableFuture<Boolean> awaitComplete(LocalPartition partition, long index) {
    Loop loop = partition.replica().loop();
    return loop.compose(
            () ->
                Repeat.until(loop, CATCH_UP, () -> partition.hasLogThrough(index), "It is behind."))
        .thenComposeAsync(
            _ ->
                Repeat.until(loop, CATCH_UP, partition.history().completeness(), "It lacks files."),
            loop)
        .handle((_, error) -> error == null);
  }

  private static Key keyOf(Placement placement) {
    return new Key(Objects.requireNonNull(placement.streamId()), placement.number());
  }

  private Hosting.Hosted host(
      Placement placement, boolean foundedOnThisDisk, PartitionHistory.Factory histories) {
    Key key = keyOf(placement);
    StreamInfo stream = StreamInfo.withId(node.metadata().image(), key.streamId());
    var partition = new LocalPartition(this, placement, stream);
    partition.open(histories, foundedOnThisDisk);
    open.put(key, partition);
    return new Hosted(key, partition);
  }

  private final class Hosted implements Hosting.Hosted {
    private final Key key;
    private final LocalPartition partition;
    private final HistoryWatch history;
    private final Timer upkeep;

    Hosted(Key key, LocalPartition partition) {
      this.key = key;
      this.partition = partition;
      history = new HistoryWatch(partition, this::isComplete);
      upkeep =
          partition
              .replica()
              .loop()
              .every(
                  Duration.ofSeconds(1),
                  () -> {
                    partition.tick();
                    history.tick();
                  });
    }

    @Override
    public boolean isWhole() {
      return history.isWhole();
    }

    @Override
    public Replica<?> replica() {
      return partition.replica();
    }

    @Override
    public CompletableFuture<Void> release() {
      open.remove(key, partition);
      upkeep.cancel();
      return replica()
          .loop()
          .run(partition::close)
          .thenRunAsync(() -> partition.history().awaitWriters(), node.env().threads().disk());
    }

    @Override
    public CompletableFuture<Boolean> mayPromote(NodeId learner) {
      return isComplete(learner);
    }

    /** A range of history is on a majority of the voters; it must be on one of those that stay. */
    @Override
    public CompletableFuture<Boolean> mayRemove(List<NodeId> leaving) {
      List<CompletableFuture<Boolean>> staying =
          replica().status().membership().voters().stream()
              .filter(voter -> !leaving.contains(voter))
              .map(this::isComplete)
              .toList();
      return Futures.all(staying)
          .thenApply(answers -> answers.stream().filter(yes -> yes).count() > answers.size() / 2);
    }

    private CompletableFuture<Boolean> isComplete(NodeId member) {
      var asked = new Through(replica().id(), partition.appliedIndex());
      return node.env()
          .rpc()
          .call(member, IS_COMPLETE, asked, CATCH_UP.multipliedBy(3))
          .exceptionally(_ -> false);
    }
  }
}
