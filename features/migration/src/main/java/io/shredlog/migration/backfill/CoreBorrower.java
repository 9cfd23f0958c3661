package io.shredlog.migration.backfill;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.Repeat;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.model.Hosts;
import io.shredlog.partitions.LargeEvents;
import io.shredlog.partitions.Partition;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has ranges sealed by log nodes that hold few of the stream's replicas, such as those that were
 * added during its backfill. A node that is slow also asks those that have finished. Its state
 * belongs to the loop.
 */
final class CoreBorrower {
  private static final Logger LOG = LoggerFactory.getLogger(CoreBorrower.class);

  /** Stored bytes that make about one step of sealing. */
  private static final int PIECE_BYTES = 3 << 20;

  private static final Duration ASK_TIMEOUT = Duration.ofMillis(250);
  private static final Duration REST_WHEN_BUSY = Duration.ofMillis(100);
  private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(5);

  /** A node keeps to a few lenders, so that a large cluster needs few more connections. */
  private static final int MOST_LENDERS = 4;

  /** A loan costs a copy of the range each way, which only a node as slow as this gains by. */
  private static final Duration SLOW_RANGE = Duration.ofSeconds(5);

  private record Lender(NodeId node, Method<Long, Boolean> request) {}

  private final NodeContext node;
  private final Env env;
  private final Loop loop;
  private final Map<String, List<Lender>> lenders = new HashMap<>();
  private final Map<NodeId, Long> restUntilNanos = new HashMap<>();
  private long lendersAtVersion = -1;
  private int turn;
  private volatile boolean slow;

  CoreBorrower(NodeContext node, Loop loop) {
    this.node = node;
    this.env = node.env();
    this.loop = loop;
  }

  /** Notes how long a range took with no loan. Thread-safe. */
  void sealedHereIn(long nanos) {
    slow = nanos > SLOW_RANGE.toNanos();
  }

  /**
   * A loan for one range, if the next lender in turn has room. A slow node tries them all. Never
   * fails.
   */
  CompletableFuture<Optional<Loan>> borrow(String streamId) {
    return loop.compose(
        () -> {
          restUntilNanos.values().removeIf(until -> env.clock().nanos() - until >= 0);
          var ready =
              lendersFor(streamId).stream()
                  .filter(lender -> slow || lender.request.equals(CoreLender.BORROW))
                  .filter(lender -> !restUntilNanos.containsKey(lender.node))
                  .collect(Collectors.toCollection(ArrayList::new));
          Collections.rotate(ready, -turn++);
          return askInTurn(ready.stream().limit(slow ? ready.size() : 1).iterator());
        });
  }

  private CompletableFuture<Optional<Loan>> askInTurn(Iterator<Lender> rest) {
    if (!rest.hasNext()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Lender next = rest.next();
    return ask(next.node, next.request)
        .thenCompose(
            loan -> loan.isPresent() ? CompletableFuture.completedFuture(loan) : askInTurn(rest));
  }

  private CompletableFuture<Optional<Loan>> ask(NodeId lender, Method<Long, Boolean> request) {
    long number = env.entropy().nextLong();
    return env.rpc()
        .call(lender, request, number, ASK_TIMEOUT)
        .handleAsync(
            (granted, error) -> {
              if (error == null && granted) {
                return Optional.of(new Loan(lender, number));
              }
              rest(lender, error == null ? REST_WHEN_BUSY : REST_AFTER_FAILURE);
              return Optional.empty();
            },
            loop);
  }

  private void rest(NodeId lender, Duration time) {
    restUntilNanos.merge(lender, env.clock().nanos() + time.toNanos(), Math::max);
  }

  private List<Lender> lendersFor(String streamId) {
    Image image = node.metadata().image();
    long version = Math.max(image.versionOf(Placement.TABLE), image.versionOf(NodeInfo.TABLE));
    if (version != lendersAtVersion) {
      lendersAtVersion = version;
      lenders.clear();
    }
    return lenders.computeIfAbsent(
        streamId,
        _ -> {
          StreamInfo stream = StreamInfo.withId(image, streamId);
          return stream == null ? List.of() : choose(image, stream);
        });
  }

  private List<Lender> choose(Image image, StreamInfo stream) {
    List<NodeId> hosts = Hosts.of(image, stream);
    List<NodeId> others = Releases.allows(image, Release.V0_4) ? spreadOver(hosts) : List.of();
    return Stream.concat(
            shareOf(Hosts.lightlyLoaded(image, stream), hosts).stream()
                .map(id -> new Lender(id, CoreLender.BORROW)),
            others.stream().map(id -> new Lender(id, CoreLender.BORROW_IF_FINISHED)))
        .toList();
  }

  /** Hosts that are far apart by id, since neighbours may share a slow machine. */
  private List<NodeId> spreadOver(List<NodeId> hosts) {
    int own = hosts.indexOf(env.self());
    return IntStream.rangeClosed(1, own < 0 ? 0 : MOST_LENDERS)
        .mapToObj(i -> hosts.get((own + i * hosts.size() / (MOST_LENDERS + 1)) % hosts.size()))
        .filter(host -> !host.equals(env.self()))
        .distinct()
        .toList();
  }

  /** The lenders that fall to this node, when they are dealt evenly round the stream's hosts. */
  private List<NodeId> shareOf(List<NodeId> all, List<NodeId> hosts) {
    if (all.contains(env.self()) || !hosts.contains(env.self())) {
      return List.of();
    }
    int first = hosts.indexOf(env.self()) * all.size() / hosts.size();
    return IntStream.range(first, first + Math.min(MOST_LENDERS, all.size()))
        .mapToObj(i -> all.get(i % all.size()))
        .toList();
  }

  /** A lender's promise of room for one range. Its pieces go one after another. */
  final class Loan {
    private final NodeId lender;
    private final long number;
    private List<FindingGroup> findings = List.of();
    private long next;

    private Loan(NodeId lender, long number) {
      this.lender = lender;
      this.number = number;
    }

    /** Seals plaintext of the first generation. It fails wherever the lender can't go on. */
    CompletableFuture<StretchSealer.Result> seal(
        StretchSealer.Order order,
        Partition partition,
        long from,
        long to,
        StretchSealer.Sink sink) {
      next = from;
      return Repeat.on(
              env.threads().bulk(),
              () ->
                  next >= to
                      ? Repeat.STOP
                      : partition
                          .readStored(0, next, PIECE_BYTES, LargeEvents.ORDINARY_BYTES)
                          .thenCompose(page -> send(order, page, to))
                          .thenComposeAsync(reply -> take(reply, sink), env.threads().bulk())
                          .thenApply(_ -> true))
          .whenCompleteAsync(
              (_, error) -> {
                if (error != null) {
                  LOG.info(
                      "Node {} could not seal a range of {}: {}",
                      lender,
                      order.partition(),
                      Refusal.of(error).getMessage());
                  rest(lender, REST_AFTER_FAILURE);
                }
              },
              loop)
          .thenApply(_ -> new StretchSealer.Result(false, findings));
    }

    private CompletableFuture<CoreLender.Sealed> send(
        StretchSealer.Order order, StoredPage page, long to) {
      long from = next;
      next = Math.min(to, page.endOffset());
      var batches = new ArrayList<CoreLender.Batch>();
      for (StoredBatch batch : page.batches()) {
        if (batch.baseOffset() < next) {
          byte[] bytes = new byte[batch.bytes().remaining()];
          batch.bytes().duplicate().get(bytes);
          batches.add(new CoreLender.Batch(bytes, batch.form()));
        }
      }
      var piece = new CoreLender.Piece(number, next == to, order, from, next, batches);
      return env.rpc().call(lender, CoreLender.SEAL, piece, CoreLender.PATIENCE);
    }

    private CompletableFuture<Void> take(CoreLender.Sealed sealed, StretchSealer.Sink sink) {
      findings =
          FindingGroup.merge(Stream.concat(findings.stream(), sealed.findings().stream()).toList());
      sink.append(ByteBuffer.wrap(sealed.blocks()));
      return sink.room();
    }
  }
}
