package io.shredlog.migration.history;

import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.StoredFormat.DamagedException;
import io.shredlog.raft.GroupId;
import io.shredlog.raft.Membership;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Moves range files between replicas. The receiver always pulls, so one path serves a fresh file, a
 * replica that was away, a learner and a repair. Its state belongs to the loop.
 */
public final class RangeTransfer {
  private record FileOf(GroupId group, RangeRef file) {}

  private record Pull(History history, RangeRef file, CompletableFuture<Void> done) {}

  private static final Method<FileOf, Nothing> OFFER =
      Method.of("migration.offer", Method.Lane.BULK, FileOf.class, Nothing.class);
  private static final int MAX_QUEUED = 256;
  private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(60);

  private final Env env;
  private final Loop loop;
  private final Histories histories;
  private final Downloads downloads;
  private final Map<FileOf, CompletableFuture<Void>> pulls = new HashMap<>();
  private final PullQueue<Pull> queued;

  public RangeTransfer(Env env, Loop loop, Histories histories, Syncs syncs) {
    this.env = env;
    var parts = new PeerParts(env, loop, histories);
    this.downloads = new Downloads(env, parts, syncs);
    this.queued = new PullQueue<>(parts::roundTripNanos);
    this.loop = loop;
    this.histories = histories;
    PeerPages.serve(env, histories);
    env.rpc().serve(OFFER, (from, offer) -> loop.compose(() -> accept(from, offer)));
  }

  /**
   * Offers a file of this replica's to the others, and gives its holders once they are a majority.
   * A download outlasts an offer that has failed, and the next offer joins it.
   */
  public CompletableFuture<List<NodeId>> spread(History history, RangeRef file) {
    Membership members = history.partition().replica().status().membership();
    var majority = new CompletableFuture<List<NodeId>>();
    var holders = new ArrayList<NodeId>();
    var answers = new ArrayList<CompletableFuture<Void>>();
    for (NodeId member : members.all()) {
      answers.add(
          env.rpc()
              .call(member, OFFER, new FileOf(history.group(), file), OFFER_TIMEOUT)
              .thenAcceptAsync(
                  _ -> {
                    holders.add(member);
                    if (areMajority(holders, members)) {
                      majority.complete(List.copyOf(holders));
                    }
                  },
                  loop));
    }
    history.keepDuring(file, Futures.all(answers));
    Futures.all(answers)
        .whenComplete(
            (_, error) -> {
              String why = error == null ? "" : " " + Refusal.of(error).getMessage();
              majority.completeExceptionally(
                  Refusal.unavailable("Too few replicas have taken the file yet." + why));
            });
    return majority;
  }

  /** Whether the holders are a majority of the voters. */
  public static boolean areMajority(List<NodeId> holders, Membership members) {
    return members.voters().stream().filter(holders::contains).count() >= members.quorum();
  }

  /** Completes once this replica has the file, fetching it from any peer if it must. */
  public CompletableFuture<Void> obtain(History history, RangeRef file) {
    return loop.compose(() -> pull(history, file, peers(history)))
        .exceptionallyCompose(RangeTransfer::expected);
  }

  private CompletableFuture<Nothing> accept(NodeId from, FileOf offer) {
    History history = histories.require(offer.group());
    return pull(history, offer.file(), PullQueue.startingWith(from, peers(history)))
        .exceptionallyCompose(
            error -> {
              if (Futures.cause(error) instanceof DiskFullException) {
                history.raiseStalled(error);
              }
              return expected(error);
            })
        .thenApply(_ -> Nothing.NOTHING);
  }

  /** A full disk here and a damaged copy there are failures that a later try may not meet. */
  private static CompletableFuture<Void> expected(Throwable error) {
    return CompletableFuture.failedFuture(
        switch (Futures.cause(error)) {
          case UncheckedIOException _ -> Refusal.unavailable("The disk cannot take the file.");
          case DamagedException _ -> Refusal.unavailable("The peer's copy of the file is damaged.");
          default -> error;
        });
  }

  /** The other members, the leader first, since it is the likeliest to be up. */
  private List<NodeId> peers(History history) {
    var status = history.partition().replica().status();
    var peers = new ArrayList<>(status.membership().all());
    NodeId leader = status.leader();
    if (leader != null && peers.remove(leader)) {
      peers.addFirst(leader);
    }
    peers.remove(env.self());
    return peers;
  }

  private CompletableFuture<Void> pull(History history, RangeRef file, List<NodeId> sources) {
    var key = new FileOf(history.group(), file);
    CompletableFuture<Void> pull = pulls.get(key);
    if (pull != null) {
      return pull;
    }
    if (history.rangeFiles().has(file)) {
      return Futures.done();
    }
    if (sources.isEmpty()) {
      throw Refusal.unavailable("No peer has the file. Try again.");
    }
    if (queued.waiting() >= MAX_QUEUED) {
      throw Refusal.unavailable("This node is busy fetching files. Try again.");
    }
    var done = new CompletableFuture<Void>();
    pulls.put(key, done);
    queued.add(new Pull(history, file, done), sources, env.clock().nanos());
    startQueued();
    return done;
  }

  private void startQueued() {
    for (PullQueue.Turn<Pull> turn : queued.begin(env.clock().nanos())) {
      Pull pull = turn.file();
      Futures.forward(downloads.fromAny(pull.history, pull.file, turn.sources()), pull.done);
      pull.done.whenCompleteAsync(
          (_, _) -> {
            pulls.remove(new FileOf(pull.history.group(), pull.file));
            queued.end(turn);
            startQueued();
          },
          loop);
    }
  }
}
