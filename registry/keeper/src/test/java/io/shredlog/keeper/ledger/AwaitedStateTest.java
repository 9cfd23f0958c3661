package io.shredlog.keeper.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Codec;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.ledger.LedgerQueries.Awaited;
import org.junit.jupiter.api.Test;

/** During an upgrade, a node may wait for an erasure at a keeper of 0.3.0. */
class AwaitedStateTest {
  private enum EarlierState {
    NONE,
    HELD,
    ACCEPTED,
    KEY_DESTROYED,
    ERASED
  }

  private record EarlierAwaited(long position, EarlierState until) {}

  @Test
  void thatKeeperCanReadEveryWait() {
    for (ErasureState until : ErasureState.values()) {
      byte[] sent = Codec.cbor(Awaited.class).encode(new Awaited(7, until));

      assertThat(Codec.cbor(EarlierAwaited.class).decode(sent).until().name())
          .isEqualTo(until == ErasureState.ERASED_IN_PART ? "ERASED" : until.name());
    }
  }
}
