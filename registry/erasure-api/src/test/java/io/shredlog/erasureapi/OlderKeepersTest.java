package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Rpc;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.custody.CustodyCalls.Settled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One keeper names no release, as those before 0.3.0 don't. */
class OlderKeepersTest {
  private final SimRegistry registry = new SimRegistry(3);
  private final NodeContext node = registry.cluster.context(2);
  private final Ledger restored = new LedgerClient(node.env(), node.leaders(), "restored");

  @Test
  void aTakeoverIsRefusedByNameBeforeItFencesAnybody() {
    int older = registry.followers().getFirst();
    registry.keeperView = OlderKeepersTest::namingNoRelease;
    restart(older);

    assertThatThrownBy(() -> registry.world.await(restored.takeOver()))
        .hasMessageContaining("Upgrade these first")
        .hasMessageEndingWith(": keeper-" + (older - 100) + ".");
    assertThat(registry.world.await(registry.ledger().identity()).owner()).isTrue();

    registry.keeperView = keeper -> keeper;
    restart(older);
    assertThat(registry.world.await(restored.takeOver()).owner()).isTrue();
  }

  private void restart(int keeper) {
    registry.cluster.machine(keeper).kill();
    registry.cluster.startAll();
    registry.world.runFor(Duration.ofSeconds(3));
  }

  private static NodeContext namingNoRelease(NodeContext node) {
    Env env = node.env();
    var rpc = new OlderRpc(env.rpc());
    return new NodeContext(
        new Env(env.self(), env.clock(), env.entropy(), env.threads(), env.disk(), rpc, env.halt()),
        node.self(),
        node.settings(),
        node.memory(),
        node.groups(),
        node.metadata(),
        node.hosting(),
        node.leaders(),
        node.alarms(),
        node.fitness(),
        node.time(),
        node.access(),
        node.streams(),
        node.consumers(),
        node.admin());
  }

  private record OlderRpc(Rpc real) implements Rpc {
    @Override
    public <Q, R> CompletableFuture<R> call(
        NodeId to, Method<Q, R> method, Q request, Duration timeout) {
      return real.call(to, method, request, timeout);
    }

    @Override
    public <Q> void send(NodeId to, Method<Q, ?> method, Q message) {
      real.send(to, method, message);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
      real.serve(
          method, (from, request) -> handler.handle(from, request).thenApply(OlderRpc::older));
    }

    @SuppressWarnings("unchecked")
    private static <R> R older(R reply) {
      return reply instanceof Settled all
          ? (R)
              new Settled(
                  all.disk(), all.generation(), all.holdsRoot(), all.keyringBytes(), null, null)
          : reply;
    }
  }
}
