package io.shredlog.partitions;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.time.ClockPauseDetector;
import io.shredlog.env.Budget;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.keyshards.Keys;
import io.shredlog.keyshards.LedgerEnd;
import io.shredlog.partitions.append.AppendPath;
import io.shredlog.partitions.append.OverloadWatch;
import io.shredlog.partitions.compaction.CompactionRoutes;
import io.shredlog.partitions.fetch.FetchPath;
import io.shredlog.partitions.holds.DeletionCheck;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.partitions.holds.HoldSearch;
import io.shredlog.partitions.producers.ProducerBudget;
import io.shredlog.partitions.replica.LocalPartition;
import io.shredlog.partitions.replica.PartitionParticipant;
import io.shredlog.partitions.replica.Permit;
import io.shredlog.partitions.replica.Replicas;
import io.shredlog.partitions.watch.ConsumerWatch;
import io.shredlog.partitions.watch.StreamStatsHandler;
import io.shredlog.raft.GroupId;
import io.shredlog.schemas.SchemaAdmin;
import io.shredlog.sealing.StreamRules;
import io.shredlog.transactions.coordinator.TransactionLimits;
import io.shredlog.transactions.coordinator.Transactions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Hosts a node's partitions, and joins the append path and the fetch path to them. */
public final class LogService implements Partitions {
  /** The size of a log file on a real node. */
  public static final long SEGMENT_BYTES = 32 << 20;

  private static final FoundOffset NO_LEADER = new FoundOffset(Outcome.NOT_LEADER, -1, -1);

  private static final Duration WEIGH_EVERY = Duration.ofSeconds(2);

  private final Keys keys;
  private final LedgerEnd ledgerEnd;
  private final ClockPauseDetector pauseDetector;
  private final Replicas replicas;
  private final AppendPath appends;
  private final FetchPath fetches;
  private final Transactions transactions;
  private final LogBounds bounds;

  private LogService(NodeContext node, Keys keys, long segmentBytes, ProducerBudget producers) {
    this.keys = keys;
    ledgerEnd = new LedgerEnd(node, node.env().threads().sharedLoop(), keys);
    pauseDetector = new ClockPauseDetector(node, LedgerCalls.LEASE);
    var permit = new Permit(keys, node.metadata(), pauseDetector);
    replicas = new Replicas(node, keys, permit, segmentBytes, producers);
    transactions =
        new Transactions(node, keys::leased, TransactionLimits.within(node.memoryBytes()));
    transactions.participants().add(new PartitionParticipant.Among(replicas));
    replicas.onEnd = transactions.participants()::noteEnd;
    appends = new AppendPath(node, keys, replicas);
    fetches = new FetchPath(node, replicas, pauseDetector, appends::recentAppendNanos);
    bounds = new LogBounds(node, this::requireLed);
    Runnable weigh =
        () -> {
          node.memory().room(Budget.PRODUCERS).set(producers.heapBytes());
          node.memory().room(Budget.TRANSACTIONAL_IDS).set(transactions.heapBytes());
        };
    node.env().threads().sharedLoop().every(WEIGH_EVERY, weigh);
  }

  /** Starts the service. The partitions placed on the node open soon afterwards. */
  public static Partitions start(
      NodeContext node, Keys keys, PartitionHistory.Factory histories, long segmentBytes) {
    return start(node, keys, histories, segmentBytes, ProducerBudget.within(node.memoryBytes()));
  }

  static Partitions start(
      NodeContext node,
      Keys keys,
      PartitionHistory.Factory histories,
      long segmentBytes,
      ProducerBudget producers) {
    var service = new LogService(node, keys, segmentBytes, producers);
    new HoldSearch(node, service, service.replicas.holds).serve();
    service.bounds.serve();
    LastAppends.serve(node, service);
    ReadSoFar.serve(node, service, service.fetches);
    Purges.serve(node, service);
    FinalOffsets.serve(node, service);
    node.streams().findFinalOffsetsBy(stream -> FinalOffsets.of(node, stream));
    var deletionCheck = new DeletionCheck(node, service.replicas.holds);
    node.streams().guardDeletion(deletionCheck);
    new EventDeletion(node, service, deletionCheck).serve();
    CompactionRoutes.serve(node, service);
    service.replicas.start(histories, service.fetches::changed);
    new ConsumerWatch(node, service.replicas, service.fetches).start();
    OverloadWatch.start(node, service.replicas.meter, service::recentAppendNanos);
    new SchemaAdmin(node).serve();
    new StreamStatsHandler(node, service.replicas, service.fetches).start();
    return service;
  }

  @Override
  public Transactions transactions() {
    return transactions;
  }

  @Override
  public CompletableFuture<List<ProducerView>> producers(PartitionId id) {
    LocalPartition partition = replicas.find(id);
    return partition == null || !(partition.serves() || partition.follows())
        ? CompletableFuture.failedFuture(Refusal.notLeader(null))
        : partition.participant().producers();
  }

  @Override
  public LogBounds bounds() {
    return bounds;
  }

  @Override
  public Appender appender() {
    return appends.appender();
  }

  @Override
  public ServedEvents servedEvents(Partition partition) {
    return ServedEvents.of(partition, keys);
  }

  @Override
  public CompletableFuture<Void> learnOfErasures() {
    return ledgerEnd.reach();
  }

  @Override
  public CompletableFuture<Void> confirmAwake() {
    return pauseDetector.confirm();
  }

  @Override
  public CompletableFuture<Void> confirmAwakeAtOnce() {
    return pauseDetector.confirmAtOnce();
  }

  @Override
  public StreamRules rules(String streamId, List<String> earlier, String policy) {
    return replicas.rules(streamId, earlier, policy);
  }

  @Override
  public Counters counters() {
    return replicas.meter.read();
  }

  @Override
  public void timeAppends(LongConsumer timer) {
    replicas.meter.timeAppends(timer);
  }

  @Override
  public long recentAppendNanos() {
    return appends.recentAppendNanos();
  }

  @Override
  public CompletableFuture<Fetch.Answer> fetch(Fetch fetch) {
    return fetches.fetch(fetch);
  }

  @Override
  public CompletableFuture<FoundOffset> offsetAt(PartitionId id, long timestamp, boolean pastOpen) {
    LocalPartition partition = replicas.find(id);
    return partition == null
        ? CompletableFuture.completedFuture(NO_LEADER)
        : pauseDetector
            .confirm()
            .handle((_, doubt) -> doubt == null)
            .thenCompose(
                awake ->
                    awake
                        ? partition.reads().offsetAt(timestamp, pastOpen)
                        : CompletableFuture.completedFuture(NO_LEADER));
  }

  @Override
  public CompletableFuture<FoundOffset> earliestFor(String consumer, PartitionId id) {
    LocalPartition partition = replicas.find(id);
    return offsetAt(id, EARLIEST)
        .thenApply(
            start ->
                partition == null || start.outcome() != Outcome.OK
                    ? start
                    : new FoundOffset(Outcome.OK, partition.earliestFor(consumer), -1));
  }

  @Override
  public Optional<Partition> find(PartitionId id) {
    return Optional.ofNullable(replicas.find(id));
  }

  @Override
  public Optional<Partition> find(GroupId group) {
    return Optional.ofNullable(replicas.find(group));
  }

  @Override
  public void recordSkipsIn(SkipRecord record) {
    replicas.skips = record;
  }

  @Override
  public List<Partition> hosted() {
    return List.copyOf(replicas.all());
  }
}
