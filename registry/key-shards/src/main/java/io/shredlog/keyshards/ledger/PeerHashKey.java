package io.shredlog.keyshards.ledger;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.sealing.ids.PersonHasher;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Hands the key that hashes ids from node to node while the keepers are away. A templated block
 * can't be read without it, even in its sealed form, and no disk may hold it. Thread-safe.
 */
public final class PeerHashKey {
  private static final Method<Nothing, byte[]> ASK =
      Method.of("keys.hash-key", Method.Lane.LIVE, Nothing.class, byte[].class);
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final int ASKED_AT_ONCE = 3;

  private record Held(byte[] key, PersonHasher hasher) {}

  private final NodeContext node;
  private final Env env;
  private final CompletableFuture<Held> held = new CompletableFuture<>();
  private int turn;

  public PeerHashKey(NodeContext node, LedgerView view) {
    this.node = node;
    this.env = node.env();
    view.met().thenAccept(identity -> take(identity.hashKey()));
    env.rpc().serve(ASK, (from, _) -> CompletableFuture.completedFuture(keyFor(from)));
    env.threads().controlLoop().after(PERIOD, this::ask);
  }

  /** The hasher; or a refusal, until the keepers or a peer have answered. */
  public PersonHasher hasher() {
    return require().hasher();
  }

  private byte[] keyFor(NodeId asker) {
    if (NodeInfo.find(node.metadata().image(), asker) == null) {
      throw Refusal.unavailable("Node " + asker + " is not known to be in this cluster.");
    }
    return require().key();
  }

  private Held require() {
    if (!held.isDone()) {
      throw LedgerView.noLease();
    }
    return held.resultNow();
  }

  private void take(byte[] key) {
    held.complete(new Held(key, new PersonHasher(key)));
  }

  private void ask() {
    if (held.isDone()) {
      return;
    }

    List<NodeId> peers = List.copyOf(node.groups().peers());
    for (int i = 0; i < Math.min(ASKED_AT_ONCE, peers.size()); i++) {
      turn = (turn + 1) % peers.size();
      env.rpc().call(peers.get(turn), ASK, Nothing.NOTHING, PERIOD).thenAccept(this::take);
    }
    env.threads().controlLoop().after(PERIOD, this::ask);
  }
}
