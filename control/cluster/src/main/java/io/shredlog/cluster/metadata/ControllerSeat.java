package io.shredlog.cluster.metadata;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.raft.GroupHost;
import io.shredlog.raft.Replica;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the controller's calls by this node's present replica, which may leave and come again.
 */
public final class ControllerSeat {
  private final Env env;
  private final GroupHost groups;
  private final List<NodeId> founders;
  private final MetadataClient client;
  private volatile @Nullable Controller present;

  @FunctionalInterface
  private interface Work<Q, R> {
    CompletableFuture<R> on(Controller controller, NodeId from, Q request);
  }

  public ControllerSeat(Env env, GroupHost groups, List<NodeId> founders, MetadataClient client) {
    this.env = env;
    this.groups = groups;
    this.founders = founders;
    this.client = client;
    serve(ControllerCalls.WATCH, Controller::watch);
    serve(ControllerCalls.LATEST, Controller::latest);
    serve(ControllerCalls.LEAVE, (controller, from, _) -> controller.leave(from));
    serve(ControllerCalls.OFFER, (controller, _, offer) -> controller.take(offer));
    serve(ControllerCalls.COMMIT, (controller, _, proposal) -> controller.commit(proposal));
    serve(
        ControllerCalls.COMMIT_HURRIED,
        (controller, _, proposal) -> controller.commitHurried(proposal));
    serve(ControllerCalls.SPREAD, (controller, _, since) -> controller.spread(since.version()));
    serve(ControllerCalls.HOLDERS, (controller, _, since) -> controller.holders(since.version()));
  }

  /** This node's replica, which is opened unless it is open. Blocks on the disk. */
  public Replica<?> open() {
    Controller controller = present;
    if (controller == null || groups.find(ControllerCalls.GROUP).isEmpty()) {
      controller = new Controller(env, groups, founders, client);
      present = controller;
    }
    return controller.replica();
  }

  private <Q, R> void serve(Method<Q, R> method, Work<Q, R> work) {
    env.rpc()
        .serve(
            method,
            (from, request) -> {
              if (request instanceof ControllerCalls.Addressed addressed) {
                addressed.requireOf(client.cluster());
              }
              Controller controller = present;
              if (controller == null) {
                throw Refusal.notLeader(null);
              }
              return controller.ifLeading(() -> work.on(controller, from, request));
            });
  }
}
