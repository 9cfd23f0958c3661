package io.shredlog.keyshards.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.keeper.ShardKeyring;
import io.shredlog.keyshards.KeyProof;
import io.shredlog.keyshards.TableMark;
import io.shredlog.keyshards.ledger.ErasedPeople;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class TableCheckTest {
  private final ShardTable table = new ShardTable();
  private final ShardKeyring held = keyring(1);

  @Test
  void everyMarkThatATableGaveHoldsAndNoLongerOne() {
    var marks = new ArrayList<>(List.of(table.mark()));
    for (int count : List.of(1, 16_383, 1, 16_383, 5)) {
      create(table, table.size(), count, 0);
      marks.add(table.mark());
    }
    TableCheck check = check(keyring(1));
    assertThat(check.proof(marks).holds()).isTrue();
    create(table, table.size(), 1, 0);
    assertThat(check.proof(List.of(table.mark())).holds()).isFalse();
  }

  @Test
  void aTableThatLostItsLastRowAndGrewLongerFailsTheOldMark() {
    var original = new ShardTable();
    create(original, 0, 20_000, 0);
    create(table, 0, 19_999, 0);
    TableMark shared = table.mark();
    create(table, 19_999, 5000, 1);

    assertThat(check(keyring(1)).proof(List.of(shared)).holds()).isTrue();
    assertThat(check(keyring(1)).proof(List.of(shared, original.mark())).holds()).isFalse();
  }

  @Test
  void aKeyThatOnlyTheKeyringInUseHasIsReported() {
    create(table, 0, 600, 0);
    ShardKeyring fresh = keyring(1);
    fresh.puncture(300);
    assertThat(check(fresh).proof(List.of()).keyless()).containsExactly(new KeyId(300, 0));
  }

  @Test
  void aKeyringWithOtherLeavesUnwrapsNobody() {
    create(table, 0, 2000, 0);
    assertThat(check(keyring(2)).proof(List.of()).keyless()).hasSize(KeyProof.MOST_KEYLESS);
  }

  @Test
  void aSecondKeyForOnePersonFailsEveryMark() {
    create(table, 0, 10, 0);
    TableMark mark = table.mark();
    table.load(10, ByteBuffer.wrap(table.copy(3, 1)).putLong(ShardTable.ROW_BYTES - 8, 1));
    assertThat(check(keyring(1)).proof(List.of(mark)).holds()).isFalse();
  }

  private TableCheck check(ShardKeyring fresh) {
    var check = new TableCheck(table, ForkJoinPool.commonPool()::execute, 4);
    check.checkTable().join();
    check
        .checkKeys(
            new TableCheck.Keyrings(held, fresh),
            new TableCheck.Erasures(new ErasedPeople(), 0, 0, 1))
        .join();
    return check;
  }

  private static ShardKeyring keyring(long seed) {
    return ShardKeyring.below(0, ByteBuffer.allocate(32).putLong(seed).array());
  }

  private static void create(ShardTable table, int first, int count, long seed) {
    var offers = ByteBuffer.allocate(ShardTable.SEED_BYTES + count * KeyId.SIZE).putLong(seed);
    offers.position(ShardTable.SEED_BYTES);
    for (int person = first; person < first + count; person++) {
      offers.putLong(person).putLong(0);
    }
    table.create(0, offers.flip());
  }
}
