package io.shredlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Disk;
import io.shredlog.env.DiskFullException;
import io.shredlog.env.Env;
import io.shredlog.raft.GroupSpec.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A follower has fetched a snapshot, and its disk won't give the file its name. */
class RefusedRenameTest {
  private final TestGroup group = TestGroup.founded(1);
  private @Nullable RuntimeException failure;
  private int refusals;

  @Test
  void nodeWhoseDiskIsFullWaitsForRoom() {
    expectToOutlast(new DiskFullException("snapshot"));
  }

  @Test
  void nodeTriesAgainAfterAnyOtherErrorThatChangedNothing() {
    expectToOutlast(new UncheckedIOException(new IOException("Operation not permitted")));
  }

  private void expectToOutlast(RuntimeException error) {
    group.machine(3).kill();
    group.commit("a");
    group.world.await(group.replica(1).snapshotNow());
    failure = error;
    group.alteration = this::refusing;
    group.start(3, Origin.FOUNDER);
    group.runSeconds(5);
    assertThat(refusals).isGreaterThan(1);

    // It still votes.
    group.machine(1).kill();
    group.world.runUntil("node 2 is elected", () -> group.replica(3).status().term() > 1);
    failure = null;

    group.commit("b");
    group.awaitLines(3, "a", "b");
  }

  private Env refusing(Env env) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (failure != null
              && method.getName().equals("rename")
              && arguments[1].toString().endsWith("/snapshot")) {
            refusals++;
            throw failure;
          }
          try {
            return method.invoke(env.disk(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    var disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    return new Env(
        env.self(), env.clock(), env.entropy(), env.threads(), disk, env.rpc(), env.halt());
  }
}
