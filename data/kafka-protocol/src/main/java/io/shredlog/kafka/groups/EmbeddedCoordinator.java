package io.shredlog.kafka.groups;

import com.yammer.metrics.core.MetricsRegistry;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Hosting;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.env.Timer;
import io.shredlog.kafka.Guard;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.transactions.Participant;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorRuntimeMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.share.persister.NoOpStatePersister;
import org.apache.kafka.server.util.PartitionMetadataClient;
import org.jspecify.annotations.Nullable;

/** Kafka's own group coordinator, running over this node's consumer-group shards. */
public final class EmbeddedCoordinator implements AutoCloseable, Participant.Directory {
  private static final Map<String, Object> SETTINGS =
      Map.of(
          "group.coordinator.threads", 1,
          "group.initial.rebalance.delay.ms", 300,
          // A consumer may sleep through a whole migration, and must wake at its offset.
          "offsets.retention.minutes", Integer.MAX_VALUE,
          // A pattern also gains a stream when its user is granted one.
          "group.consumer.regex.refresh.interval.ms", 10_000);

  private static final short OFFSET_FETCH_VERSION = 9;
  private static final Duration WEIGH_EVERY = Duration.ofSeconds(2);

  private final ShardLogs logs = new ShardLogs();
  private final Map<Integer, GroupShard> led = new ConcurrentHashMap<>();
  private final Map<GroupId, ShardParticipant> participants = new ConcurrentHashMap<>();
  private volatile IntConsumer onTaking = _ -> {};
  private final GroupCoordinator kafka;
  private final Supplier<CompletableFuture<Void>> awake;
  private final CommitOrder commits;
  private final LateCommits lateCommits = new LateCommits();
  private final FirstCommits firstCommits;
  private final GroupRoom room;
  private final Timer watch;
  private final Timer weighing;

  // Guarded by this. Kafka's coordinator throws if it is told anything after its shutdown.
  private boolean closed;
  private int elections;
  private MetadataImage topics = MetadataImage.EMPTY;
  private long topicsVersion = -1;

  /** Starts the coordinator, and hosts the shards that are placed on this node. */
  public EmbeddedCoordinator(
      NodeContext node,
      Guard guard,
      Supplier<CompletableFuture<Void>> awake,
      CoordinatorThreads threads) {
    this.awake = awake;
    firstCommits = new FirstCommits(node);
    var config = GroupCoordinatorConfig.fromProps(SETTINGS);
    var metrics = new Metrics();
    var builder =
        new GroupCoordinatorService.Builder(node.self().id().value(), config)
            .withWriter(logs)
            .withLoader(logs)
            .withCoordinatorRuntimeMetrics(new GroupCoordinatorRuntimeMetrics(metrics))
            .withGroupCoordinatorMetrics(
                new GroupCoordinatorMetrics(new MetricsRegistry(), metrics))
            .withGroupConfigManager(
                new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of())))
            .withPersister(new NoOpStatePersister())
            .withAuthorizerPlugin(
                Optional.of(
                    Plugin.<Authorizer>wrapInstance(new GrantAuthorizer(guard), metrics, "grants")))
            .withPartitionMetadataClient(new NoShareGroups());
    kafka = threads.build(builder);
    commits = new CommitOrder(kafka);
    kafka.startup(node.settings()::groupShards);
    showTopics(node.metadata().image());
    watch = node.metadata().watch(node.env().threads().sharedLoop(), this::showTopics);
    room = new GroupRoom(node.memory());
    weigh(node);
    weighing = node.env().threads().sharedLoop().every(WEIGH_EVERY, () -> weigh(node));
    node.hosting().limitMemory(GroupKind.GROUP_SHARD, room::mostByMoves);
    node.hosting()
        .register(
            GroupKind.GROUP_SHARD,
            (placement, founded) -> {
              var shard = new GroupShard(new ShardOffice(placement.number()), node.metadata());
              Replica<?> replica =
                  node.groups()
                      .open(GroupSpec.of(placement.group(), placement.founders(), founded, shard));
              room.add(shard);
              return new HostedShard(replica, shard, room);
            });
  }

  private void weigh(NodeContext node) {
    room.weigh(node.env().clock().nanos());
    room.alarm(node.self().name())
        .ifPresent(alarm -> node.alarms().raise(alarm, WEIGH_EVERY.multipliedBy(3)));
  }

  GroupRoom room() {
    return room;
  }

  GroupCoordinator kafka() {
    return kafka;
  }

  CommitOrder commits() {
    return commits;
  }

  FirstCommits firstCommits() {
    return firstCommits;
  }

  LateCommits lateCommits() {
    return lateCommits;
  }

  /**
   * A group's positions in some partitions, for the cluster's own use.
   *
   * @param withUnsynced whether they include commits that are still on their way to the disks
   */
  CompletableFuture<List<OffsetFetchResponsePartitions>> positions(
      String group, StreamInfo stream, List<Integer> partitions, boolean withUnsynced) {
    var topic =
        new OffsetFetchRequestTopics()
            .setName(stream.name())
            .setTopicId(Topics.idOf(stream))
            .setPartitionIndexes(partitions);
    return fetch(group, List.of(topic), stream, withUnsynced);
  }

  /** The same, in every partition, in their order. */
  CompletableFuture<List<OffsetFetchResponsePartitions>> positions(
      String group, StreamInfo stream, boolean withUnsynced) {
    return positions(
        group, stream, IntStream.range(0, stream.partitions()).boxed().toList(), withUnsynced);
  }

  /** Where a group has committed "no offset". Only a listing tells that from having no commit. */
  CompletableFuture<Set<Integer>> resetPartitions(String group, StreamInfo stream) {
    return fetch(group, null, stream, false)
        .thenApply(
            all ->
                all.stream()
                    .filter(one -> one.committedOffset() < 0)
                    .filter(one -> one.committedLeaderEpoch() != CommittedOffsets.FIRST)
                    .map(OffsetFetchResponsePartitions::partitionIndex)
                    .collect(Collectors.toSet()));
  }

  private CompletableFuture<List<OffsetFetchResponsePartitions>> fetch(
      String group,
      @Nullable List<OffsetFetchRequestTopics> topics,
      StreamInfo stream,
      boolean withUnsynced) {
    var asked = new OffsetFetchRequestGroup().setGroupId(group).setTopics(topics);
    var body =
        OffsetFetchRequest.Builder.forTopicNames(
                new OffsetFetchRequestData().setGroups(List.of(asked)), false)
            .build(OFFSET_FETCH_VERSION);
    return kafka
        .fetchOffsets(CommittedOffsets.ownRequest(body), asked, withUnsynced)
        .thenApply(
            found -> {
              Errors.forCode(found.errorCode()).maybeThrow();
              return found.topics().stream()
                  .filter(one -> one.name().equals(stream.name()))
                  .flatMap(one -> one.partitions().stream())
                  .toList();
            });
  }

  @Override
  public Optional<Participant> find(GroupId shard) {
    return Optional.ofNullable(participants.get(shard));
  }

  @Override
  public Stream<String> recentIds() {
    return room.shards().flatMap(shard -> shard.pending().recent.all().stream());
  }

  @Override
  public List<Participant> led() {
    return List.copyOf(participants.values());
  }

  /** What takes a group's offsets into transactions. */
  ShardParticipant participantFor(String group) {
    return Optional.ofNullable(participants.get(GroupKind.GROUP_SHARD.group(shardOf(group))))
        .orElseThrow(Errors.NOT_COORDINATOR::exception);
  }

  /**
   * Whether an open transaction has offsets of the group on the stream. Call it on the shard's
   * loop.
   */
  boolean hasPendingOffsets(String group, String stream) {
    GroupShard shard = led.get(shardOf(group));
    return shard != null
        && shard.pending().saved().pending().stream()
            .anyMatch(
                write ->
                    write.row().decoded().key() instanceof OffsetCommitKey key
                        && key.group().equals(group)
                        && key.topic().equals(stream));
  }

  /** Whether committed offsets have used up their share of this node's memory. */
  boolean isFull() {
    return room.isFull();
  }

  /** The number of the shard that holds a group. */
  public int shardOf(String group) {
    return kafka.partitionFor(group);
  }

  /** Whether this node alone may answer for the group. A deposed one would give stale offsets. */
  boolean answersFor(String group) {
    return answersFor(shardOf(group));
  }

  /** Sets who is told of each shard that this node begins to lead. */
  public void onTaking(IntConsumer listener) {
    onTaking = listener;
  }

  boolean answersFor(int shard) {
    return logs.leads(shard);
  }

  /** As {@link GroupShard#read}, for a shard that this node leads. */
  <T> CompletableFuture<T> readShard(int number, Function<Collection<Row>, T> reader) {
    GroupShard shard = led.get(number);
    return shard == null
        ? CompletableFuture.failedFuture(Refusal.notLeader(null))
        : ifAwake(() -> shard.read(reader));
  }

  /** Holds an answer back until the leases that it rests on are known not to have been paused. */
  <T> CompletableFuture<T> ifAwake(Supplier<CompletableFuture<? extends T>> call) {
    CompletableFuture<Void> confirmed = awake.get();
    return call.get().thenCombine(confirmed, (answer, _) -> answer);
  }

  private synchronized void showTopics(Image image) {
    long version = image.versionOf(StreamInfo.TABLE);
    if (closed || version == topicsVersion) {
      return;
    }
    topicsVersion = version;
    Map<Uuid, StreamInfo> streams = new HashMap<>();
    image.all(StreamInfo.TABLE).forEach(stream -> streams.put(Topics.idOf(stream), stream));
    // Removals go by themselves, since a new stream may have a removed one's name.
    MetadataDelta removals = new MetadataDelta.Builder().setImage(topics).build();
    for (Uuid id : topics.topics().topicsById().keySet()) {
      if (!streams.containsKey(id)) {
        removals.replay(new RemoveTopicRecord().setTopicId(id));
      }
    }
    publish(removals);
    MetadataDelta additions = new MetadataDelta.Builder().setImage(topics).build();
    streams.forEach(
        (id, stream) -> {
          TopicImage known = topics.topics().getTopic(id);
          if (known == null) {
            additions.replay(new TopicRecord().setName(stream.name()).setTopicId(id));
          }
          for (int index = known == null ? 0 : known.partitions().size();
              index < stream.partitions();
              index++) {
            additions.replay(new PartitionRecord().setTopicId(id).setPartitionId(index));
          }
        });
    publish(additions);
  }

  private void publish(MetadataDelta delta) {
    topics = delta.apply(new MetadataProvenance(topics.offset() + 1, 0, 0, true));
    kafka.onMetadataUpdate(delta, topics);
  }

  @Override
  public synchronized void close() {
    closed = true;
    watch.cancel();
    weighing.cancel();
    kafka.shutdown();
  }

  private record HostedShard(Replica<?> replica, GroupShard shard, GroupRoom room)
      implements Hosting.Hosted {
    @Override
    public long memoryBytes() {
      return shard.weight().bytes();
    }

    @Override
    public CompletableFuture<Void> release() {
      room.remove(shard);
      return CompletableFuture.completedFuture(null);
    }
  }

  /** Passes one shard's changes of leader to the coordinator. */
  private final class ShardOffice implements GroupShard.Office {
    private final int shard;

    ShardOffice(int shard) {
      this.shard = shard;
    }

    @Override
    public void take(GroupShard state, ShardTerm tenure) {
      synchronized (EmbeddedCoordinator.this) {
        if (!closed) {
          onTaking.accept(shard);
          lateCommits.took(shard);
          led.put(shard, state);
          participants.put(
              GroupKind.GROUP_SHARD.group(shard),
              new ShardParticipant(kafka, shard, state, tenure, firstCommits));
          logs.elect(shard, tenure);
          kafka.onElection(shard, ++elections);
        }
      }
    }

    @Override
    public void leave() {
      synchronized (EmbeddedCoordinator.this) {
        led.remove(shard);
        participants.remove(GroupKind.GROUP_SHARD.group(shard));
        logs.resign(shard);
        if (!closed) {
          kafka.onResignation(shard, OptionalInt.empty());
        }
      }
    }
  }

  /** Only share groups, which we don't offer, ask for partitions' ends. */
  private static final class NoShareGroups implements PartitionMetadataClient {
    @Override
    public Map<TopicPartition, CompletableFuture<OffsetResponse>> listLatestOffsets(
        Set<TopicPartition> partitions) {
      return Map.of();
    }

    @Override
    public void close() {}
  }
}
