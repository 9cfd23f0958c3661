package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Codec;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.ledger.LedgerCalls;
import io.shredlog.raft.ReplicaStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Restarted keepers give no lease until they have applied the log since their last snapshot. */
class LedgerReplayTest {
  private final SimRegistry registry = new SimRegistry(3);

  @Test
  void aStormLeavesLittleLogToReplay() {
    registry.erase(KEY_DESTROYED, SimRegistry.names(0, 20_000));
    long early = ledgerOf(registry.leader()).lastIndex();

    registry.erase(KEY_DESTROYED, SimRegistry.names(20_000, 160_000));
    registry.world.runFor(Duration.ofSeconds(1));

    // The log is kept from the snapshot before the last.
    assertThat(registry.keepers()).allMatch(keeper -> ledgerOf(keeper).firstIndex() > early);
    registry.keepers().forEach(keeper -> registry.cluster.machine(keeper).kill());
    registry.cluster.startAll();
    assertThat(registry.persist(() -> registry.ledger().end())).isEqualTo(2 * 160_000);
  }

  @Test
  void aKeeperThatDoesNotLeadRefusesALongListUnread() {
    var submit = LedgerCalls.SUBMIT;
    var raw = new Method<>(submit.name(), submit.lane(), Codec.BYTES, submit.reply());
    var follower = new NodeId(registry.followers().getFirst());
    var rpc = registry.cluster.context(1).env().rpc();

    var answer = rpc.call(follower, raw, new byte[100_000], Duration.ofSeconds(2));

    assertThatThrownBy(() -> registry.world.await(answer))
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(Refusal.Kind.NOT_LEADER));
  }

  private ReplicaStatus ledgerOf(int keeper) {
    var groups = registry.cluster.context(keeper).groups();
    return groups.find(KeeperService.LEDGER).orElseThrow().status();
  }
}
