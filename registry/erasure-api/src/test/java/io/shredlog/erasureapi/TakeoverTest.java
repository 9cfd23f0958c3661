package io.shredlog.erasureapi;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.sealing.ids.KeyIds;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What restored clusters and backups ask of the keepers. */
class TakeoverTest {
  private final SimRegistry registry = new SimRegistry(3);
  private final Ledger restored =
      new LedgerClient(
          registry.cluster.context(2).env(), registry.cluster.context(2).leaders(), "restored");

  @Test
  void aDestroyedSecretIsGoneFromEveryDiskAndIsNeverMadeAgain() {
    byte[] kept = await(registry.ledger().secret("kept"));
    byte[] doomed = await(registry.ledger().secret("doomed"));
    assertThat(registry.thief().leaf(Address.SECRETS, 2)).isEqualTo(doomed).isNotEqualTo(kept);

    await(registry.ledger().destroySecret("doomed"));

    assertThat(registry.thief().leaf(Address.SECRETS, 2)).isNull();
    assertThatThrownBy(() -> await(registry.ledger().secret("doomed")))
        .hasMessageContaining("destroyed");
    assertThat(await(restored.secret("kept"))).isEqualTo(kept);
  }

  @Test
  void aDrillReadsAndHoldsLeasesButChangesNothing() {
    var drill = new SimRegistry.Holder();
    drill.lease = restored.lease(drill);
    registry.world.runUntil("the drill has a lease", drill.lease::valid);

    registry.erase(ErasureState.KEY_DESTROYED, "ada");

    assertThat(drill.erasureEntries)
        .containsExactly(registry.idOf(SimRegistry.ANY_CASE + "ada"), registry.idOf("ada"));
    assertThat(await(restored.identity()).owner()).isFalse();
    assertThatThrownBy(() -> await(restored.erase(new KeyIds(new long[] {1, 2}), "x", "y")))
        .hasMessageContaining("drill");
    assertThatThrownBy(() -> await(restored.note("backup/1", new byte[1])))
        .hasMessageContaining("drill");
    assertThatThrownBy(() -> await(restored.secret("new"))).hasMessageContaining("never made");
  }

  @Test
  void plaintextThatADrillDeclaresHoldsErasuresUntilItIsWrittenOff() {
    await(restored.note(Ledger.DRILL_NOTES + "1", "Tuesday's drill".getBytes(UTF_8)));

    assertThat(registry.erase(ErasureState.ERASED, "ada").waitingFor())
        .singleElement()
        .asString()
        .contains("Tuesday");

    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(Ledger.DRILL_NOTES + "1", null));
    registry.until("ada is erased", () -> registry.stateOf("ada") == ErasureState.ERASED);
  }

  @Test
  void aTakeoverFencesTheOldClusterAndCanDestroyTheSlotsThatItLost() {
    registry.enrol(SimRegistry.names(0, 30), 100);
    assertThatThrownBy(() -> await(registry.ledger().destroySlots(0, 0, 1)))
        .hasMessageContaining("takeover");

    Identity identity = await(restored.takeOver());

    assertThat(identity.firstSlot()).isEqualTo(Identity.SLOTS_PER_EPOCH);
    assertThat(registry.holder(1).lease.valid()).isFalse();
    assertThatThrownBy(() -> await(registry.ledger().takeOver()))
        .hasMessageContaining("taken over");

    await(restored.destroySlots(0, 250, Identity.SLOTS_PER_EPOCH));

    assertThat(registry.openedBy(registry.thief()))
        .isEqualTo(
            registry.people.keySet().stream()
                .filter(
                    name ->
                        registry.people.get(name).shard() != 0
                            || registry.people.get(name).slot() < 250)
                .toList())
        .hasSizeLessThan(30);
    assertThat(await(restored.keyring(0)).leaf(identity.firstSlot(), new byte[32], 0)).isTrue();
  }

  private <T> T await(CompletableFuture<T> future) {
    return registry.world.await(future);
  }
}
