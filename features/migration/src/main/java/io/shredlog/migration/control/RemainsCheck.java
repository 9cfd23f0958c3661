package io.shredlog.migration.control;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.placement.StreamOnDisk;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Repeat;
import io.shredlog.migration.audit.MisplacedSearch;
import io.shredlog.migration.audit.RemainsSearch;
import io.shredlog.migration.model.OrderedPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Has every node that may have a replica of a partition run a {@link RemainsSearch}. It waits for
 * one that is away, since a search that fails begins again with the whole stream. Runs on the loop.
 *
 * @param wanted whether the search that this is part of goes on
 * @param answered is told of each answer
 */
record RemainsCheck(
    NodeContext node,
    Loop loop,
    StreamInfo stream,
    MisplacedSearch.Query search,
    BooleanSupplier wanted,
    Runnable answered) {
  private static final Duration PER_TRY = Duration.ofSeconds(25);
  private static final Duration REST = Duration.ofSeconds(1);

  /** Whether any replica has a misplaced value in what the leader could not read. */
  CompletableFuture<Boolean> run(MisplacedSearch.Answer leaders) {
    var query =
        new RemainsSearch.Query(
            search.at(search.group(), 0, leaders.deletedBefore()),
            0,
            leaders.aborted() ? leaders.appliedIndex() : 0);
    var found = new CompletableFuture<Boolean>();
    var each = new ArrayList<CompletableFuture<Void>>();
    for (NodeId host : hosts()) {
      var rest = new AtomicReference<>(query);
      each.add(Repeat.on(loop, () -> found.isDone() ? Repeat.STOP : ask(host, rest, found)));
    }
    Futures.forward(Futures.all(each).thenApply(_ -> false), found);
    return found;
  }

  /** Gives whether to ask again. */
  private CompletableFuture<Boolean> ask(
      NodeId host, AtomicReference<RemainsSearch.Query> rest, CompletableFuture<Boolean> found) {
    Image image = node.metadata().image();
    if (!wanted.getAsBoolean()
        || !hosts().contains(host)
        || OrderedPolicy.versionOf(image, stream) != search.policyVersion()) {
      found.completeExceptionally(Refusal.unavailable("The stream has changed. Try again."));
      return Repeat.STOP;
    }
    String work =
        "search the deleted events of %s on %s, for which erasures wait"
            .formatted(stream.name(), NodeInfo.nameOf(image, host));
    RemainsSearch.Query query = Objects.requireNonNull(rest.get());
    return node.alarms()
        .watch(work, node.env().rpc().call(host, RemainsSearch.ASK, query, PER_TRY))
        .thenApplyAsync(
            answer -> {
              if (!answer.found() && answer.rest().appliedIndex() != query.appliedIndex()) {
                throw Refusal.unavailable("The node's release may have missed an abort.");
              }
              answered.run();
              rest.set(answer.rest());
              if (answer.found()) {
                found.complete(true);
              }
              return !answer.done();
            },
            loop)
        .exceptionallyCompose(_ -> loop.sleep(REST).thenApply(_ -> true));
  }

  /** A node that was away when its replica moved still has it, and nothing records which. */
  private List<NodeId> hosts() {
    Image image = node.metadata().image();
    Placement placement = Placement.find(image, search.group());
    return placement == null
        ? List.of()
        : Stream.concat(placement.hosts().stream(), StreamOnDisk.holders(image, stream))
            .distinct()
            .toList();
  }
}
