package io.shredlog.keyshards.shard;

import static io.shredlog.keeper.Ledger.NO_SLOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Entropy;
import io.shredlog.env.StoredFormat.NewerFormatException;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.Identity;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.table.RowTable;
import io.shredlog.raft.StateMachine;
import io.shredlog.sealing.ids.KeyIds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardFormatTest {
  private static final long ADA = 1;
  private static final long BEN = 2;
  private static final long CAT = 3;
  private static final Identity REGISTRY = new Identity("ours", new byte[32], 1, 0, true);

  private final Entropy entropy = new SimWorld(1).machine(1).boot().entropy();
  private final ShardKeyring keyring = ShardKeyring.below(0, new byte[32]);
  private ShardTable table = new ShardTable();

  @Test
  void theFirstOfferWinsAndLaterOnesChangeNothing() {
    create(REGISTRY, ADA);
    byte[] first = keyOf(ADA);
    create(REGISTRY, BEN, ADA, BEN);

    assertThat(keyOf(ADA)).isEqualTo(first).isNotEqualTo(keyOf(BEN));
    assertThat(table.size()).isEqualTo(2);
  }

  @Test
  void noCommandOrSnapshotHoldsAnOpenKey() throws IOException {
    byte[] command = ShardFormat.create(REGISTRY, new KeyIds(new long[] {ADA, ADA}), entropy);
    ShardFormat.apply(command, table);

    var hex = HexFormat.of();
    assertThat(hex.formatHex(command) + hex.formatHex(bytesOf(ShardFormat.snapshot(table, 1))))
        .doesNotContain(hex.formatHex(keyOf(ADA), 0, 8));
  }

  @Test
  void anErasureGivesTheSameSlotsEveryTimeAndBarsNewKeys() {
    create(REGISTRY, ADA, BEN);
    assertThat(erase(BEN, CAT)).containsExactly(1, NO_SLOT);
    create(REGISTRY, BEN, CAT);

    assertThat(erase(BEN, CAT)).containsExactly(1, NO_SLOT);
    assertThat(table.erasedAt(table.find(CAT, CAT))).isEqualTo(2);
    assertThat(table.size()).isEqualTo(4);
  }

  @Test
  void aSnapshotIsOfItsMomentAndNoSlotIsReusedAfterIt() throws IOException {
    create(REGISTRY, LongStream.range(2, 40_002).toArray());
    erase(40_001);
    byte[] bens = keyOf(BEN);
    StateMachine.Snapshot snapshot = ShardFormat.snapshot(table, 1);
    create(REGISTRY, ADA);

    table = ShardFormat.restore(new ByteArrayInputStream(bytesOf(snapshot)));

    assertThat(table.find(ADA, ADA)).isEqualTo(RowTable.ABSENT);
    assertThat(keyOf(BEN)).isEqualTo(bens);
    assertThat(table.erasedThrough()).isEqualTo(1);
    create(REGISTRY, ADA);
    assertThat(table.slot(table.find(ADA, ADA))).isEqualTo(40_000);
  }

  @Test
  void aNewEpochAllocatesFromFreshSlots() {
    create(REGISTRY, ADA);
    create(new Identity("ours", new byte[32], 1, 1, true), BEN);
    assertThat(table.slot(table.find(BEN, BEN))).isEqualTo(Identity.SLOTS_PER_EPOCH);
  }

  @Test
  void commandsFromOtherKeepersChangeNothing() {
    create(REGISTRY, ADA);
    create(new Identity("theirs", new byte[32], 1, 0, true), BEN);
    assertThat(table.size()).isEqualTo(1);
  }

  @Test
  void aNewerFormatIsRefused() {
    byte[] command = ShardFormat.create(REGISTRY, new KeyIds(new long[] {ADA, ADA}), entropy);
    command[0]++;
    assertThatThrownBy(() -> ShardFormat.apply(command, table))
        .isInstanceOf(NewerFormatException.class);
    assertThatThrownBy(() -> ShardFormat.restore(new ByteArrayInputStream(command)))
        .isInstanceOf(NewerFormatException.class);
  }

  @Test
  void aPersonCostsUnderAHundredBytes() {
    create(REGISTRY, LongStream.range(0, 200_000).toArray());
    assertThat(table.bytes() / table.size()).isLessThan(80);
  }

  private void create(Identity identity, long... people) {
    long[] ids = LongStream.of(people).flatMap(id -> LongStream.of(id, id)).toArray();
    ShardFormat.apply(ShardFormat.create(identity, new KeyIds(ids), entropy), table);
  }

  private long[] erase(long... people) {
    long[] packed =
        LongStream.range(0, people.length)
            .flatMap(i -> LongStream.of(i + 1, people[(int) i], people[(int) i]))
            .toArray();
    byte[] command = ShardFormat.erase(REGISTRY, new ErasureEntries(0, people.length, packed));
    return ShardFormat.apply(command, table).orElseThrow();
  }

  private byte[] keyOf(long person) {
    byte[] key = new byte[32];
    assertThat(table.unwrap(table.find(person, person), keyring, key, 0)).isTrue();
    return key;
  }

  private static byte[] bytesOf(StateMachine.Snapshot snapshot) throws IOException {
    var out = new ByteArrayOutputStream();
    snapshot.writeTo(out);
    return out.toByteArray();
  }
}
