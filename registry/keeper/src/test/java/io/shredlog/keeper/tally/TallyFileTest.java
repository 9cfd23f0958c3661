package io.shredlog.keeper.tally;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.ShardExtent;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TallyFileTest {
  private final SimMachine machine = new SimWorld(1).machine(1);
  private TallyFile file = new TallyFile(machine.boot().disk());

  @Test
  void theLastWriteOfEveryShardOutlastsAPowerCut() {
    for (int rows = 1; rows <= 4; rows++) {
      file.write(7, allShardsAt(rows));
      restart();
      assertThat(file.read()).contains(new TallyFile.Copy(rows, 7, allShardsAt(rows)));
    }
  }

  @Test
  void aTornCopyLeavesTheOneBeforeAndIsTheNextToBeWritten() {
    IntStream.rangeClosed(1, 3).forEach(rows -> file.write(7, allShardsAt(rows)));
    tear(1);
    assertThat(file.read().orElseThrow().extents()).isEqualTo(allShardsAt(2));

    file.write(7, allShardsAt(4));
    tear(1);
    assertThat(file.read().orElseThrow().extents()).isEqualTo(allShardsAt(2));
  }

  @Test
  void twoBadCopiesAreNotTakenForAnEmptyTally() {
    assertThat(file.read().orElseThrow().extents()).isEmpty();
    IntStream.rangeClosed(1, 3).forEach(rows -> file.write(7, allShardsAt(rows)));
    tear(0);
    tear(1);
    assertThat(file.read()).isEmpty();

    file.write(8, allShardsAt(5));
    restart();
    assertThat(file.read().orElseThrow().extents()).isEqualTo(allShardsAt(5));
  }

  @Test
  void norIsOneThatHasBeenDeleted() {
    file.write(7, allShardsAt(1));
    machine.disk().remove(TallyFile.PATH);
    restart();

    assertThat(file.read()).isEmpty();
  }

  private void tear(int copy) {
    machine.disk().flipBit(TallyFile.PATH, 8L * (copy * TallyFile.COPY_BYTES + 1000));
    restart();
  }

  private void restart() {
    machine.cutPower();
    file = new TallyFile(machine.boot().disk());
  }

  private static Map<Integer, ShardExtent> allShardsAt(int rows) {
    return IntStream.range(0, 255)
        .boxed()
        .collect(Collectors.toMap(shard -> shard, shard -> new ShardExtent(shard + rows, rows)));
  }
}
