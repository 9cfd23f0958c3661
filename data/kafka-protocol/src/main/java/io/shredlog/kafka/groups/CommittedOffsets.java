package io.shredlog.kafka.groups;

import static io.shredlog.env.Nothing.NOTHING;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.admin.OffsetRoutes.Offsets;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.groups.GroupRecords.Row;
import io.shredlog.kafka.wire.Peer;
import io.shredlog.kafka.wire.Request;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.jspecify.annotations.Nullable;

/**
 * Committed offsets as the cluster itself reads and writes them: for backups, and for groups that
 * follow an import's source.
 *
 * <p>Clients' leader epochs are never stored, because the Java client ignores metadata older than a
 * committed epoch, and a restored or imported stream's terms start again. The field instead tells a
 * group's own commit from one that was copied from a source, and from its first position.
 */
public final class CommittedOffsets {
  /** The stored leader epoch of a group's own commit, and the only one that clients are shown. */
  static final int OWN = -1;

  static final int COPIED = -2;

  /** Never stored: it stands for an offset that is to be deleted. */
  private static final int WITHDRAWN = -3;

  /** Where {@link GroupStarts} put a group. It ends no following, and no source had it. */
  static final int FIRST = -4;

  private static final short COMMIT_VERSION = 9;

  private static final Method<Offsets, Nothing> SET =
      Method.of("offsets.set", Method.Lane.BULK, Offsets.class, Nothing.class).asChange();

  private static final Method<After, Offsets> LIST_PAGE =
      Method.of("offsets.list-page", Method.Lane.BULK, After.class, Offsets.class);

  private static final int PAGE_BYTES = 32 << 20;
  private static final Comparator<Committed> ORDER =
      Comparator.comparing(Committed::group)
          .thenComparing(Committed::stream)
          .thenComparingInt(Committed::partition);

  private record After(int shard, @Nullable Committed last) {}

  private record Stored(Committed committed, int origin) {
    boolean own() {
      return origin != COPIED && origin != FIRST;
    }

    boolean copied() {
      return origin == COPIED;
    }

    Assignment reading() {
      return new Assignment(committed.group(), committed.stream());
    }
  }

  final OriginNotes origins;
  final GroupDeletions deletions;

  private final NodeContext node;
  private final EmbeddedCoordinator coordinator;
  private volatile Consumer<String> onSetting = _ -> {};

  // Guarded by this: how many of each group's own commits are on their way into its shard.
  private final Map<String, Integer> committing = new HashMap<>();

  /** Starts serving {@link OffsetRoutes}. */
  public CommittedOffsets(NodeContext node, EmbeddedCoordinator coordinator) {
    this.node = node;
    this.coordinator = coordinator;
    origins = new OriginNotes(node, coordinator, this::placedIn);
    deletions = new GroupDeletions(coordinator.kafka(), node.metadata(), origins);

    node.env().rpc().serve(LIST_PAGE, (_, after) -> pageHere(after));
    node.env().rpc().serve(SET, (_, offsets) -> setHere(offsets.offsets()));
    node.admin().serve(OffsetRoutes.LIST, (_, _) -> list());
    node.admin().serve(OffsetRoutes.SET, (_, offsets) -> set(offsets.offsets()));
  }

  /** Whether this node answers for the group. */
  public boolean holds(String group) {
    return coordinator.answersFor(group);
  }

  /** Refuses unless this node answers for the shard's groups. */
  public void requireLeading(int shard) {
    if (!coordinator.answersFor(shard)) {
      throw Refusal.notLeader(null);
    }
  }

  /**
   * Copies a source's offsets into groups that this node {@link #holds}. A group that has ever
   * committed on a stream here is left alone there.
   *
   * @param evenWithMembers the offsets to write though their groups have members here. That counts
   *     as a member's heartbeat, so it isn't done unasked.
   * @return the other offsets that their groups don't have now
   */
  public CompletableFuture<List<Committed>> follow(
      List<Committed> source, Predicate<Committed> evenWithMembers) {
    List<CompletableFuture<List<Committed>>> missed = new ArrayList<>();
    source.stream()
        .collect(Collectors.groupingBy(offset -> coordinator.shardOf(offset.group())))
        .forEach(
            (shard, offsets) ->
                missed.add(
                    coordinator
                        .readShard(shard, rows -> followIn(rows, offsets, evenWithMembers))
                        .thenCompose(writes -> writes)
                        .exceptionally(_ -> offsets)));
    return flattened(missed);
  }

  /** Those of the groups that this node holds, and that have committed on the stream here. */
  public CompletableFuture<List<String>> movedAmong(Set<String> groups, String stream) {
    return flattened(
        groups.stream()
            .map(coordinator::shardOf)
            .distinct()
            .map(
                shard ->
                    coordinator
                        .readShard(shard, rows -> moved(decode(rows), stream))
                        .thenApply(moved -> moved.stream().filter(groups::contains).toList())
                        .exceptionally(_ -> List.of()))
            .toList());
  }

  /**
   * How the groups that this node holds stand on one stream.
   *
   * @param moved those that have committed on it here
   * @param copies their copies of a source's offsets
   * @param assigned those that have a member which is assigned it
   */
  public record Standing(Set<String> moved, Set<Committed> copies, Set<String> assigned) {
    public static Standing none() {
      return new Standing(
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet(),
          ConcurrentHashMap.newKeySet());
    }
  }

  /** By stream. */
  public CompletableFuture<Map<String, Standing>> standingsHere() {
    Map<String, Standing> standings = new ConcurrentHashMap<>();
    Function<String, Standing> on =
        stream -> standings.computeIfAbsent(stream, _ -> Standing.none());
    return fromRowsHere(
            rows -> {
              for (Stored stored : decode(rows)) {
                Committed at = stored.committed();
                if (stored.own()) {
                  on.apply(at.stream()).moved().add(at.group());
                } else if (stored.copied() && at.offset() != Committed.NONE) {
                  on.apply(at.stream()).copies().add(at);
                }
              }
              Assignment.allIn(rows, node.metadata().image())
                  .forEach(given -> on.apply(given.stream()).assigned().add(given.group()));
              return List.of();
            })
        .thenApply(_ -> standings);
  }

  /** This node's copies, less those of groups with a commit or a member on the same stream. */
  public CompletableFuture<List<Committed>> unmovedHere() {
    return fromRowsHere(
        rows -> {
          List<Stored> offsets = decode(rows);
          Set<Assignment> moved = Assignment.allIn(rows, node.metadata().image());
          offsets.stream().filter(Stored::own).forEach(own -> moved.add(own.reading()));
          return offsets.stream()
              .filter(stored -> stored.copied() && !moved.contains(stored.reading()))
              .map(Stored::committed)
              .filter(copy -> copy.offset() != Committed.NONE)
              .toList();
        });
  }

  private <T> CompletableFuture<List<T>> fromRowsHere(Function<Collection<Row>, List<T>> choose) {
    return flattened(
        IntStream.range(0, node.settings().groupShards())
            .filter(coordinator::answersFor)
            .mapToObj(shard -> coordinator.readShard(shard, choose).exceptionally(_ -> List.of()))
            .toList());
  }

  private static <T> CompletableFuture<List<T>> flattened(List<CompletableFuture<List<T>>> lists) {
    return Futures.all(lists).thenApply(all -> all.stream().flatMap(List::stream).toList());
  }

  private static Set<String> moved(List<Stored> offsets, String stream) {
    return offsets.stream()
        .filter(stored -> stored.own() && stored.committed().stream().equals(stream))
        .map(stored -> stored.committed().group())
        .collect(Collectors.toSet());
  }

  /** Runs a group's own commit, so that no copy from a source can slip in behind it. */
  <T> CompletableFuture<T> commitOwn(String group, Supplier<CompletableFuture<T>> commit) {
    synchronized (this) {
      committing.merge(group, 1, Integer::sum);
    }
    return Futures.done().thenCompose(_ -> commit.get()).whenComplete((_, _) -> committed(group));
  }

  private synchronized void committed(String group) {
    committing.computeIfPresent(group, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Runs on the shard's loop, so an own commit is either among the rows or still counted. */
  private synchronized CompletableFuture<List<Committed>> followIn(
      Collection<Row> rows, List<Committed> source, Predicate<Committed> evenWithMembers) {
    List<Stored> stored = decode(rows);
    Set<Committed> present =
        stored.stream().filter(Stored::copied).map(Stored::committed).collect(Collectors.toSet());
    Set<Assignment> moved =
        stored.stream().filter(Stored::own).map(Stored::reading).collect(Collectors.toSet());
    List<CompletableFuture<List<Committed>>> missed = new ArrayList<>();
    var byPending =
        source.stream()
            .filter(offset -> !moved.contains(new Assignment(offset.group(), offset.stream())))
            .filter(offset -> !present.contains(offset))
            .collect(
                Collectors.partitioningBy(
                    offset -> coordinator.hasPendingOffsets(offset.group(), offset.stream())));
    missed.add(CompletableFuture.completedFuture(byPending.getOrDefault(true, List.of())));
    byPending.getOrDefault(false, List.of()).stream()
        .collect(Collectors.groupingBy(Committed::group))
        .forEach(
            (group, offsets) -> {
              Committer as =
                  offsets.stream().anyMatch(evenWithMembers)
                      ? Committer.anyIn(group, rows)
                      : Committer.ADMIN;
              missed.add(
                  committing.containsKey(group)
                      ? CompletableFuture.completedFuture(offsets)
                      : write(offsets, COPIED, as)
                          .whenComplete(
                              (_, _) -> offsets.forEach(one -> origins.check(group, one.stream())))
                          .handle((error, _) -> error == Errors.NONE ? List.of() : offsets));
            });
    return flattened(missed);
  }

  private CompletableFuture<Committed[]> list() {
    return Futures.all(
            IntStream.range(0, node.settings().groupShards()).mapToObj(this::list).toList())
        .thenApply(
            all -> all.stream().flatMap(s -> s.offsets().stream()).toArray(Committed[]::new));
  }

  private CompletableFuture<Offsets> list(int shard) {
    return listOn(shard, new ArrayList<>());
  }

  private CompletableFuture<Offsets> listOn(int shard, List<Committed> found) {
    var after = new After(shard, found.isEmpty() ? null : found.getLast());
    return node.leaders()
        .call(
            GroupKind.GROUP_SHARD.group(shard),
            LIST_PAGE,
            after,
            Duration.ofSeconds(10),
            Duration.ofSeconds(20))
        .thenCompose(
            page ->
                found.addAll(page.offsets())
                    ? listOn(shard, found)
                    : CompletableFuture.completedFuture(new Offsets(found)));
  }

  private CompletableFuture<Offsets> pageHere(After after) {
    Committed last = after.last();
    return listHere(after.shard())
        .thenApply(
            all ->
                Offsets.pageOf(
                    all.offsets().stream()
                        .filter(offset -> last == null || ORDER.compare(offset, last) > 0)
                        .sorted(ORDER)
                        .toList(),
                    PAGE_BYTES));
  }

  private CompletableFuture<Offsets> listHere(int shard) {
    return coordinator
        .readShard(shard, List::copyOf)
        .thenApplyAsync(
            rows ->
                new Offsets(
                    decode(rows).stream()
                        .map(this::listed)
                        .filter(one -> one.offset() != Committed.NONE)
                        .toList()),
            node.env().threads().bulk());
  }

  /** The groups of a shard, with the streams on which they have positions. */
  private CompletableFuture<List<Assignment>> placedIn(int shard) {
    return coordinator
        .readShard(shard, List::copyOf)
        .thenApplyAsync(
            rows -> decode(rows).stream().map(Stored::reading).distinct().toList(),
            node.env().threads().bulk());
  }

  /** A first position that was restored as the group's own would end its following. */
  private Committed listed(Stored stored) {
    Committed committed = stored.committed();
    boolean follows =
        stored.copied()
            || (!stored.own()
                && node.streams().isMirror(node.metadata().image(), committed.stream()));
    return follows ? committed.asCopied() : committed;
  }

  private CompletableFuture<Nothing> set(List<Committed> offsets) {
    if (offsets.stream()
        .anyMatch(one -> one.stream().startsWith(StreamInfo.OWN_PREFIX) && one.offset() > 0)) {
      throw Refusal.invalid(
          "A position on the erasure topic says what a consumer has read, so it can only be set to 0 or deleted. For one that has rebuilt its copy, run `shredlog consumer purged`.");
    }
    List<CompletableFuture<Nothing>> calls = new ArrayList<>();
    offsets.stream()
        .collect(Collectors.groupingBy(offset -> coordinator.shardOf(offset.group())))
        .forEach(
            (shard, some) ->
                calls.add(
                    node.leaders()
                        .call(GroupKind.GROUP_SHARD.group(shard), SET, new Offsets(some))));
    return Futures.all(calls).thenApply(_ -> NOTHING);
  }

  private CompletableFuture<Nothing> setHere(List<Committed> offsets) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    offsets.stream()
        .collect(Collectors.groupingBy(Committed::group))
        .forEach(
            (group, some) ->
                some.stream()
                    .collect(Collectors.groupingBy(CommittedOffsets::originOf))
                    .forEach(
                        (origin, alike) ->
                            writes.add(
                                commitOwn(group, () -> put(alike, origin))
                                    .thenAccept(error -> requireWritten(group, error)))));
    return Futures.all(writes)
        .thenRun(() -> offsets.forEach(one -> origins.check(one.group(), one.stream())))
        .thenCompose(
            _ ->
                coordinator
                    .firstCommits()
                    .record(offsets.stream().filter(one -> originOf(one) == OWN).toList()))
        .thenApply(_ -> NOTHING);
  }

  private static int originOf(Committed offset) {
    if (offset.offset() == Committed.NONE) {
      return WITHDRAWN;
    }
    return Boolean.TRUE.equals(offset.copied()) ? COPIED : OWN;
  }

  /** Sets who is told of each group whose offsets are set here by the admin API. */
  public void onSetting(Consumer<String> listener) {
    onSetting = listener;
  }

  private CompletableFuture<Errors> put(List<Committed> offsets, int origin) {
    return origin == WITHDRAWN ? delete(offsets) : write(offsets, origin, Committer.ADMIN);
  }

  /** Deletes one group's offsets, as a client would. */
  private CompletableFuture<Errors> delete(List<Committed> offsets) {
    var data = new OffsetDeleteRequestData().setGroupId(offsets.getFirst().group());
    for (Committed offset : offsets) {
      if (data.topics().find(offset.stream()) == null) {
        data.topics().add(new OffsetDeleteRequestTopic().setName(offset.stream()));
      }
      data.topics()
          .find(offset.stream())
          .partitions()
          .add(new OffsetDeleteRequestPartition().setPartitionIndex(offset.partition()));
    }
    var request = ownRequest(new OffsetDeleteRequest(data, ApiKeys.OFFSET_DELETE.latestVersion()));
    return deletions
        .deleteOffsets(request, data)
        .thenApply(reply -> errorIn(new OffsetDeleteResponse(reply)))
        .thenApply(error -> error == Errors.GROUP_ID_NOT_FOUND ? Errors.NONE : error);
  }

  static <R extends AbstractRequest> Request<R> ownRequest(R body) {
    return new Request<>(
        new RequestHeader(body.apiKey(), body.version(), "shredlog", 0),
        body,
        new Peer(InetAddress.getLoopbackAddress(), null, ""));
  }

  private static Errors errorIn(AbstractResponse response) {
    return response.errorCounts().keySet().stream()
        .filter(error -> error != Errors.NONE)
        .findAny()
        .orElse(Errors.NONE);
  }

  private static void requireWritten(String group, Errors error) {
    switch (error) {
      case NONE -> {}
      case NOT_COORDINATOR -> throw Refusal.notLeader(null);
      case COORDINATOR_LOAD_IN_PROGRESS, COORDINATOR_NOT_AVAILABLE ->
          throw Refusal.timedOut("The group's coordinator is changing. Try again.");
      case UNKNOWN_MEMBER_ID, GROUP_SUBSCRIBED_TO_TOPIC, NON_EMPTY_GROUP ->
          throw Refusal.conflict("The group '" + group + "' has members. Stop them first.");
      default -> throw Refusal.invalid("Can't set '" + group + "': " + error.message());
    }
  }

  /** Commits one group's offsets, as a client would. */
  CompletableFuture<Errors> write(List<Committed> offsets, int origin, Committer as) {
    if (origin == OWN && as.equals(Committer.ADMIN)) {
      onSetting.accept(offsets.getFirst().group());
    }
    var data =
        commitOf(offsets, origin)
            .setMemberId(as.memberId())
            .setGenerationIdOrMemberEpoch(as.epoch());
    return coordinator
        .commits()
        .commit(ownRequest(new OffsetCommitRequest(data, COMMIT_VERSION)), data)
        .thenApply(reply -> errorIn(new OffsetCommitResponse(reply)));
  }

  /** Stores one group's first positions. */
  CompletableFuture<?> writeFirst(List<Committed> offsets) {
    return coordinator.commits().commitRegardless(commitOf(offsets, FIRST));
  }

  private OffsetCommitRequestData commitOf(List<Committed> offsets, int origin) {
    Image image = node.metadata().image();
    var data = new OffsetCommitRequestData().setGroupId(offsets.getFirst().group());
    for (Committed offset : offsets) {
      StreamInfo stream = StreamInfo.require(image, offset.stream());
      if (!Topics.hasPartition(image, stream.name(), offset.partition())) {
        throw Refusal.invalid(
            "'" + stream.name() + "' has no partition " + offset.partition() + ".");
      }
      var partition =
          new OffsetCommitRequestPartition()
              .setPartitionIndex(offset.partition())
              .setCommittedOffset(offset.offset())
              .setCommittedMetadata(offset.metadata())
              .setCommittedLeaderEpoch(origin);
      data.topics()
          .add(
              new OffsetCommitRequestTopic()
                  .setName(stream.name())
                  .setTopicId(Topics.idOf(stream))
                  .setPartitions(List.of(partition)));
    }
    return data;
  }

  /** The offsets among a shard's rows, less those of streams that have been deleted. */
  private List<Stored> decode(Collection<Row> rows) {
    Image image = node.metadata().image();
    List<Stored> offsets = new ArrayList<>();
    for (Row row : rows) {
      var record = row.decoded();
      if (record.key() instanceof OffsetCommitKey key
          && record.value().message() instanceof OffsetCommitValue value) {
        StreamInfo stream = image.get(StreamInfo.TABLE, key.topic());
        if (stream != null && Topics.idOf(stream).equals(value.topicId())) {
          var committed =
              new Committed(
                  key.group(), key.topic(), key.partition(), value.offset(), value.metadata());
          offsets.add(new Stored(committed, value.leaderEpoch()));
        }
      }
    }
    return offsets;
  }
}
