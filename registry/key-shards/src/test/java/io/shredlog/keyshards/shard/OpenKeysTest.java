package io.shredlog.keyshards.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.keeper.Identity;
import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.ledger.ErasedPeople;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenKeysTest {
  private final ShardTable table = new ShardTable();
  private final ShardKeyring keyring = ShardKeyring.below(0, new byte[32]);
  private final AtomicLong recorded = new AtomicLong(Long.MAX_VALUE);

  @Test
  void everyEpochsKeysAreRightAndNoneIsThereForAPuncturedSlot() {
    create(0, 70_000);
    create(Identity.SLOTS_PER_EPOCH, 1000);
    keyring.puncture(5);
    OpenKeys open = filled(64 << 20);

    assertThat(IntStream.range(0, table.size()).filter(row -> !copies(open, row)))
        .containsExactly(5);
  }

  @Test
  void slotsBeyondTheMemoryAllowedAreLeftOut() {
    create(0, 140_000);
    OpenKeys open = filled(2 << 20);

    assertThat(open.bytes()).isEqualTo((2 << 20) + Integer.BYTES * (1 << 17));
    assertThat(IntStream.range(0, table.size()).filter(row -> copies(open, row)))
        .hasSize((2 << 20) / 48);
    assertThat(filled(0).bytes()).isZero();
  }

  @Test
  void aReaderThatRacesWithFillingZeroingAndFreeingGetsTheKeyOrNothing() {
    create(0, 64);
    for (int round = 0; round < 300; round++) {
      var open =
          new OpenKeys(table, keyring, new ErasedPeople(), slot -> slot < recorded.get(), 1 << 20);
      var writer =
          CompletableFuture.runAsync(
              () -> {
                open.fillSome();
                IntStream.range(0, 32).forEach(person -> open.forget(person, 0));
                open.close();
              });
      for (int row = 0; !writer.isDone(); row++) {
        copies(open, row % table.size());
      }
      writer.join();
      assertThat(copies(open, 63)).isFalse();
    }
  }

  @Test
  void onlyRecordedKeysAreGiven() {
    create(0, 100);
    recorded.set(40);
    OpenKeys open = filled(1 << 20);
    assertThat(IntStream.range(0, 100).filter(row -> copies(open, row)).max()).hasValue(39);

    recorded.set(100);
    open.fillSome();
    assertThat(copies(open, 99)).isTrue();

    // As when a drill takes over, and has to record its keys after all.
    recorded.set(40);
    assertThat(copies(open, 99)).isFalse();
  }

  @Test
  void aBatchGetsEachKeyInItsPlaceAndKeepsTheOthersInOrderWhileTheIndexGrows() {
    create(0, 100);
    OpenKeys open = filled(1 << 20);
    create(0, 3000);
    open.fillSome();
    open.forget(7, 0);
    long[] ids = new long[2 * 4000];
    IntStream.range(0, 4000).forEach(entry -> ids[2 * entry] = entry * 7L % 4000);
    int[] entries = IntStream.range(0, 4000).toArray();
    byte[] keys = new byte[1 + 33 * 4000];

    int left = open.copy(new KeyIds(ids), entries, new OpenKeys.Target(keys, 1, 33));

    byte[] expected = new byte[keys.length];
    for (int n = left; n < entries.length; n++) {
      table.unwrap(table.find(ids[2 * entries[n]], 0), keyring, expected, 1 + 33 * entries[n]);
    }
    assertThat(keys).isEqualTo(expected);
    assertThat(IntStream.of(entries).limit(left)).hasSize(1001).isSorted().contains(1);
    assertThat(entries).doesNotHaveDuplicates();
  }

  private boolean copies(OpenKeys open, int row) {
    byte[] key = new byte[32];
    byte[] expected = new byte[32];
    long[] id = new long[2];
    table.copyId(row, id, 0);
    boolean found = open.copy(new KeyIds(id), new int[1], new OpenKeys.Target(key, 0, 32)) == 0;
    if (found) {
      table.unwrap(row, keyring, expected, 0);
    }
    assertThat(key).isEqualTo(expected);
    return found;
  }

  private OpenKeys filled(long mostBytes) {
    var open =
        new OpenKeys(table, keyring, new ErasedPeople(), slot -> slot < recorded.get(), mostBytes);
    while (open.isBehind()) {
      open.fillSome();
    }
    return open;
  }

  private void create(long lowestSlot, int count) {
    var offers = ByteBuffer.allocate(ShardTable.SEED_BYTES + count * KeyId.SIZE);
    offers.position(ShardTable.SEED_BYTES);
    IntStream.range(0, count).forEach(n -> offers.putLong(n).putLong(lowestSlot));
    table.create(lowestSlot, offers.flip());
  }
}
