package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Env;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Rpc;
import io.shredlog.envsim.SimDisk;
import io.shredlog.raft.GroupSpec.Origin;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused connection does not show that a disk has done nothing since. */
class RejectingFirewallTest {
  private final TestGroup group = new TestGroup(1, Stream.of(1, 2, 3, 9).map(NodeId::new).toList());
  private boolean firewall;

  @Test
  void aFirewallRejectsTheWitnessesConnections() {
    found();
    firewall = true;
    IntStream.of(3, 9).forEach(group::isolate);
    SimDisk image = group.machine(2).disk().copy();

    commitAndRollBackTo(image);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theImageWaitsThoughBothAreKilledAndItsNodeRestartsAgain(boolean rebooted) {
    found();
    // A witness vouches for a run in doubt only if it has vouched for the one before.
    group.machine(2).kill();
    group.start(2, Origin.FOUNDER);
    group.runSeconds(10);
    firewall = true;
    IntStream.of(3, 9).forEach(group::isolate);
    SimDisk image = group.machine(2).disk().copy();
    group.runSeconds(10);
    group.commit("acknowledged");
    group.runSeconds(20);
    group.machine(1).kill();
    if (rebooted) {
      group.machine(2).cutPower();
    }
    group.restartOn(2, image, Origin.FOUNDER);
    group.world.runFor(Duration.ofMillis(300));
    group.machine(2).kill();
    firewall = false;
    group.world.network().heal();

    group.start(2, Origin.FOUNDER);
    group.runSeconds(15);

    assertThat(group.leader()).isEmpty();
    group.start(1, Origin.FOUNDER);
    IntStream.of(1, 2, 3).forEach(node -> group.awaitLines(node, "old", "acknowledged"));
  }

  @Test
  void aCleanStopIsBelievedAfterItsMachineHasRestarted() {
    found();
    group.machine(1).kill();
    group.world.await(group.host(2).close());
    group.machine(2).kill();
    group.runSeconds(20);
    group.machine(2).cutPower();

    group.start(2, Origin.FOUNDER);

    group.commit("new");
    group.awaitLines(2, "old", "new");
  }

  private void found() {
    IntStream.of(1, 2).forEach(node -> group.start(node, Origin.FOUNDER));
    group.alteration = this::behindFirewall;
    group.start(3, Origin.FOUNDER);
    group.machine(9).kill();
    group.startHost(9);
    group.alteration = env -> env;
    group.commit("old");
    group.runSeconds(10);
  }

  private void commitAndRollBackTo(SimDisk image) {
    group.runSeconds(10);
    group.commit("acknowledged");
    group.runSeconds(20);
    group.machine(2).replaceDisk(image);
    group.machine(1).pause();
    firewall = false;
    group.world.network().heal();
    group.start(2, Origin.FOUNDER);
    group.runSeconds(15);

    if (group.leader().isPresent()) {
      group.commit("new");
      assertThat(group.journal(group.awaitLeader()).lines).contains("acknowledged");
    }
  }

  private Env behindFirewall(Env env) {
    Rpc rpc =
        new Rpc() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              NodeId to, Method<Q, R> method, Q request, Duration timeout) {
            return firewall && !to.equals(env.self())
                ? CompletableFuture.failedFuture(
                    Refusal.because(Refusal.Kind.UNAVAILABLE, "Node " + to, RefusalReason.STOPPED))
                : env.rpc().call(to, method, request, timeout);
          }

          @Override
          public <Q> void send(NodeId to, Method<Q, ?> method, Q message) {
            env.rpc().send(to, method, message);
          }

          @Override
          public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
            env.rpc().serve(method, handler);
          }
        };
    return new Env(
        env.self(), env.clock(), env.entropy(), env.threads(), env.disk(), rpc, env.halt());
  }
}
