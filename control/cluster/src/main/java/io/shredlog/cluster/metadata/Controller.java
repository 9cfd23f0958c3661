package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Confirmations;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.cluster.metadata.ControllerCalls.Asker;
import io.shredlog.cluster.metadata.ControllerCalls.Outcome;
import io.shredlog.cluster.metadata.ControllerCalls.Proposal;
import io.shredlog.cluster.metadata.ControllerCalls.Update;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Rpc;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.GroupSpec;
import io.shredlog.raft.Replica;
import io.shredlog.raft.core.Terms;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A replica of the metadata, which answers the other nodes while it leads.
 *
 * <p>A replica that an operator has recovered may lack the last changes, which other nodes have
 * seen and acted on. So it answers nobody until it has taken the newest image that any node has,
 * under a version above all earlier ones: the first term after the recovery.
 *
 * <p>Its log may also end in changes that a later leader replaced, and which the recovery commits
 * under versions that other changes had. So its own image is taken whole or not at all.
 */
public final class Controller {
  private final Env env;
  private final Loop loop;
  private final MetadataMachine machine;
  private final Replica<Boolean> replica;
  private final Watchers watchers;
  private final MetadataClient client;
  private long term;
  private boolean leading;

  /** Opens the replica, so blocks on the disk. Tells the client when it starts or stops leading. */
  public Controller(Env env, GroupHost groups, List<NodeId> founders, MetadataClient client) {
    this.client = client;
    this.env = env;
    this.loop = env.threads().raftLoop();
    this.machine =
        new MetadataMachine(
            new MetadataMachine.Listener() {
              @Override
              public void changed() {
                review();
                watchers.changed();
              }

              @Override
              public void leading(long now) {
                term = now;
                review();
                restartIfRecovered(now);
              }
            });
    this.watchers = new Watchers(env, client.cluster(), loop, machine.chronicle(), this::nodes);
    var spec =
        founders.contains(env.self())
            ? GroupSpec.bootstrap(ControllerCalls.GROUP, founders, machine)
            : GroupSpec.of(ControllerCalls.GROUP, founders, false, machine);
    this.replica = groups.open(spec.asPrompt());
    var confirmations = new Confirmations(env.clock(), replica);
    serve(
        ControllerCalls.WATCH,
        (from, watch) ->
            watchers.watch(from, watch).thenApply(update -> update.unlessLarge(watch.relayed())));
    serve(
        ControllerCalls.LEAVE,
        (from, nothing) -> {
          watchers.forget(from);
          return CompletableFuture.completedFuture(nothing);
        });
    serve(
        ControllerCalls.LATEST,
        (_, asker) ->
            confirmations
                .confirm(machine.chronicle().image().sizeOf(NodeInfo.TABLE))
                .thenApply(_ -> updateFor(asker)));
    serve(ControllerCalls.COMMIT, (_, proposal) -> commit(proposal));
    serve(
        ControllerCalls.COMMIT_HURRIED,
        (_, proposal) -> commit(proposal).whenCompleteAsync((_, _) -> watchers.hurry(), loop));
    serve(ControllerCalls.SPREAD, (_, since) -> spread(since.version()));
  }

  public Replica<?> replica() {
    return replica;
  }

  private void review() {
    boolean now = term > 0 && machine.chronicle().image().version() >= Terms.lastRecovery(term);
    if (now != leading) {
      leading = now;
      watchers.startAgain();
      client.leadershipChanged(now);
    }
  }

  private void restartIfRecovered(long inTerm) {
    if (term > 0 && term == inTerm && !leading) {
      StoredImage own = machine.chronicle().image();
      loop.when(
          client
              .newestSeen(own)
              .thenCompose(seen -> restartFrom(own.mayFollow(seen) ? own : seen, inTerm)),
          _ -> {},
          _ -> loop.after(Watchers.HOLD, () -> restartIfRecovered(inTerm)));
    }
  }

  private CompletableFuture<Boolean> restartFrom(StoredImage image, long inTerm) {
    var commit =
        new OpenTransaction.Commit(
            List.of(), List.of(), image.whole().renumbered(Terms.lastRecovery(inTerm)));
    return replica.propose(inTerm, MetadataMachine.COMMANDS.encode(commit));
  }

  private <Q, R> void serve(Method<Q, R> method, Rpc.Handler<Q, R> handler) {
    env.rpc()
        .serve(
            method,
            (from, request) ->
                loop.compose(
                    () -> {
                      if (request instanceof ControllerCalls.Addressed addressed) {
                        addressed.requireOf(client.cluster());
                      }
                      requireLeading();
                      return handler.handle(from, request);
                    }));
  }

  private void requireLeading() {
    if (!leading) {
      throw Refusal.notLeader(replica.status().leader());
    }
  }

  private List<NodeId> nodes() {
    return machine.chronicle().image().all(NodeInfo.TABLE).stream().map(NodeInfo::id).toList();
  }

  private Update updateFor(Asker asker) {
    return machine.chronicle().since(asker.version()).unlessLarge(asker.relayed());
  }

  private CompletableFuture<Outcome> commit(Proposal proposal) {
    return replica
        .propose(MetadataMachine.COMMANDS.encode(proposal.commit()))
        .thenApply(committed -> new Outcome(committed, updateFor(proposal.asker())));
  }

  /** A leader that was deposed meanwhile has lost its watchers, and so knows nothing of them. */
  private CompletableFuture<Nothing> spread(long version) {
    long askedIn = term;
    return watchers
        .spread(version)
        .thenApplyAsync(
            done -> {
              if (!leading || term != askedIn) {
                throw Refusal.notLeader(replica.status().leader());
              }
              return done;
            },
            loop);
  }
}
