package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.ledger.Command;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.keeper.ledger.PersonIds;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What appends need of the ledger goes on while it applies a long list. */
class LongListTest {
  private static final int PEOPLE = 200_000;

  private final SimRegistry registry = new SimRegistry(1);
  private final LedgerClient ledger = new LedgerClient(registry.cluster.context(1));

  @Test
  void leasesAreRenewedAndNewKeysRecordedMeanwhile() {
    var list = erasingLongList();

    var renewed = ledger.renewFor("test", 0);
    var recorded = ledger.witness(0, new ShardExtent(7, 7));

    assertThat(registry.world.await(renewed)).isTrue();
    assertThat(registry.world.await(recorded)).isEqualTo(new ShardExtent(7, 7));
    assertThat(list).isNotDone();
    assertThat(registry.world.await(list).position()).isEqualTo(PEOPLE);
  }

  @Test
  void butNoRecordOvertakesARecoveryOfItsShard() {
    var list = erasingLongList();
    var _ = ledger.recoverShards(0, List.of(0));
    registry.world.runFor(Duration.ofMillis(3));

    var recorded = ledger.witness(0, new ShardExtent(7, 7));

    assertThat(list).isNotDone();
    assertThat(registry.world.await(recorded)).isEqualTo(ShardExtent.recovering(1));
  }

  private CompletableFuture<Outcome> erasingLongList() {
    var drawn = new KeyIds(new SplittableRandom(1).longs(2L * PEOPLE).toArray());
    var ids = KeyIds.of(drawn.toList().stream().map(KeyId::exact).toList());
    var people = new PersonIds(ids, IntStream.rangeClosed(0, PEOPLE).toArray());
    var list =
        ledger.submit(
            new Command.ErasePeople(people, "T-1", "officer", Command.Context.NONE, Map.of()));
    registry.world.runFor(Duration.ofMillis(10));
    return list;
  }
}
