package io.shredlog.raft.host;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Rpc;
import io.shredlog.envsim.SimWorld;
import io.shredlog.raft.GroupHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** To a witness, a machine resumed from a snapshot of its memory is one run that counts twice. */
class ResumedSnapshotTest {
  @Test
  void aProcessWhoseWitnessHasHeardItsFutureStops() {
    var world = new SimWorld(1);
    Env witnessEnv = world.machine(2).boot();
    var witness = new Witness(witnessEnv);
    var last = new AtomicReference<Witness.Report>();
    Rpc.Handler<Witness.Report, Witness.Answer> hearing =
        (from, report) -> {
          last.set(report);
          return witness.hear(from, report);
        };
    witnessEnv.rpc().serve(Witness.REPORT, hearing);
    GroupHost.start(
        world.machine(1).boot(),
        (_, _) -> {
          throw new AssertionError("it hosts no group");
        },
        () -> List.of(new NodeId(2)),
        _ -> false,
        () -> false);
    world.runFor(Duration.ofSeconds(5));

    Witness.Report now = last.get();
    var future = new Witness.Report(now.disk(), now.count() + 60, now.run(), false, 0);
    world.await(witness.hear(new NodeId(1), future));

    assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(2)))
        .hasMessageContaining("gone back in time");
  }
}
