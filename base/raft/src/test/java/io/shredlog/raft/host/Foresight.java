package io.shredlog.raft.host;

import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A witness that can be given a node's future, as if that node were then resumed from a snapshot.
 */
public final class Foresight {
  private final Witness witness;
  private final Map<NodeId, Witness.Report> last = new HashMap<>();

  public Foresight(Env env) {
    witness = new Witness(env);
    env.rpc()
        .serve(
            Witness.REPORT,
            (from, report) -> {
              last.put(from, report);
              return witness.hear(from, report);
            });
  }

  /** Hears what the node would report in a minute. */
  public CompletableFuture<?> hearFutureOf(NodeId node) {
    Witness.Report now = last.get(node);
    return witness.hear(
        node,
        new Witness.Report(
            now.disk(),
            now.count() + 60,
            now.run(),
            false,
            0,
            now.epochMillis() + 60_000,
            false,
            now.cluster(),
            now.generation(),
            now.unserved()));
  }
}
