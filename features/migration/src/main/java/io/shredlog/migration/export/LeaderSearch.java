package io.shredlog.migration.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Budget;
import io.shredlog.env.ByteBudget;
import io.shredlog.env.Codec;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes.Found;
import io.shredlog.migration.api.ExportRoutes.Place;
import io.shredlog.migration.history.Histories;
import io.shredlog.partitions.LogCut;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.Partitions;
import io.shredlog.raft.GroupId;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in an export or a search for links: it searches one place at a time, as bulk
 * work.
 */
final class LeaderSearch {
  /**
   * One person is given as release 0.5.0 gives them, and a list by its name.
   *
   * @param other an id such as 17.0 has another form
   * @param listed the list itself, if the caller has it
   * @param tracing if traces are wanted, and not events
   * @param policy the digest of the one that the caller takes the answer to follow, from 0.7.0 on
   */
  record Request(
      GroupId group,
      @Nullable KeyId person,
      @Nullable KeyId other,
      Place place,
      @Nullable String list,
      WantedIds.@Nullable Listed listed,
      @Nullable Long mostEvents,
      @Nullable Tracing tracing,
      @Nullable String policy) {}

  /**
   * What a search for links adds.
   *
   * @param links those that the stream's policy declares
   * @param claimed the name of the list in any letter case, if rivals are wanted
   * @param listed that list, if the caller has it
   */
  record Tracing(
      String streamId,
      List<String> links,
      @Nullable String claimed,
      WantedIds.@Nullable Listed listed) {}

  static final Method<Request, Found> SEARCH =
      new Method<>(
          "export.search-in-pieces",
          Method.Lane.BULK,
          Codec.cbor(Request.class),
          Codec.cborWithLongTexts(Found.class));

  /** What one search's page, plan and finds can take. */
  private static final long SEARCH_BYTES = 24 << 20;

  private final NodeContext node;
  private final Workers bulk;
  private final ByteBudget memory;
  private final Keys keys;
  private final Partitions partitions;
  private final HeldSchemas schemas;
  private final Histories histories;
  private final RecentLists lists;

  LeaderSearch(NodeContext node, Keys keys, Partitions partitions, Histories histories) {
    this.node = node;
    this.bulk = node.env().threads().bulk();
    this.memory = new ByteBudget(bulk, node.memory().room(Budget.SEARCHES));
    this.keys = keys;
    this.partitions = partitions;
    this.schemas = new HeldSchemas(node.metadata());
    this.histories = histories;
    this.lists = new RecentLists(node.env().clock());
  }

  static String digestOf(String policy) {
    return Sha256.hex(policy.getBytes(UTF_8));
  }

  void start() {
    node.env().threads().sharedLoop().every(RecentLists.KEPT_FOR, lists::dropIdle);
    node.env()
        .rpc()
        .serve(
            SEARCH,
            (_, request) -> partitions.confirmAwake().thenComposeAsync(_ -> serve(request), bulk));
  }

  private CompletableFuture<Found> serve(Request request) {
    WantedIds wanted = wantedBy(request);
    Tracing tracing = request.tracing();
    String rivals = tracing == null ? null : tracing.claimed();
    WantedIds claimed = tracing == null || rivals == null ? null : named(rivals, tracing.listed());
    if (wanted == null || (rivals != null && claimed == null)) {
      // Only the leader's lack counts.
      led(request.group());
      return CompletableFuture.completedFuture(Found.needingIds(request.place()));
    }
    long mostEvents = Objects.requireNonNullElse(request.mostEvents(), Long.MAX_VALUE);
    var order =
        new PartitionScan.Order(wanted, claimed, request.place(), mostEvents, request.policy());
    GroupId group = request.group();
    return memory.run(
        SEARCH_BYTES,
        () -> {
          Partition partition = led(group);
          return partition
              .cut()
              .thenComposeAsync(cut -> search(partition, order, cut, tracing), bulk);
        });
  }

  private @Nullable WantedIds wantedBy(Request request) {
    if (request.list() == null) {
      List<KeyId> forms =
          Stream.of(request.person(), request.other()).filter(Objects::nonNull).toList();
      return new WantedIds(new WantedIds.Listed(KeyIds.of(forms), new int[forms.size()]));
    }
    return named(request.list(), request.listed());
  }

  private @Nullable WantedIds named(String list, WantedIds.@Nullable Listed listed) {
    WantedIds known = lists.find(list);
    return known != null || listed == null ? known : lists.keep(list, new WantedIds(listed));
  }

  private Partition led(GroupId group) {
    Partition partition = histories.require(group).partition();
    if (!partition.replica().hasLeaderLease() || !partition.hasBegun()) {
      throw Refusal.notLeader(partition.replica().status().leader());
    }
    return partition;
  }

  private CompletableFuture<Found> search(
      Partition partition, PartitionScan.Order order, LogCut cut, @Nullable Tracing tracing) {
    return partition
        .largeEvents()
        .run(
            bulk,
            limit -> {
              var job = new PartitionScan.Job(node.env(), keys, partition, order, cut, limit);
              return tracing == null
                  ? new PartitionSearch(job, schemas).run()
                  : new PartitionTraces(job, tracing.streamId(), tracing.links()).run();
            })
        .exceptionallyCompose(
            error ->
                CompletableFuture.failedFuture(
                    Futures.cause(error) instanceof UnopenableException broken
                        ? Refusal.conflict(broken.getMessage() + " See `shredlog alarms`.")
                        : error));
  }
}
