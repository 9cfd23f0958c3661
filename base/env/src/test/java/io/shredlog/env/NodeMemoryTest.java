package io.shredlog.env;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMemoryTest {
  private static final long STEP_BYTES = 64 << 10;

  /** Takes all that these kinds of use may, in a random order, and gives its weight. */
  private static long fill(NodeMemory memory, long seed, Budget.Kind... kinds) {
    List<Budget> budgets = new ArrayList<>(List.of(Budget.values()));
    budgets.removeIf(budget -> !List.of(kinds).contains(budget.kind));
    Collections.shuffle(budgets, new Random(seed));
    long sum = 0;
    for (Budget budget : budgets) {
      Room room = memory.room(budget);
      assertThat(room.freeBytes()).as("what is left for %s", budget).isPositive();
      assertThat(room.takeIfFree(room.freeBytes())).isTrue();
      assertThat(room.take(STEP_BYTES)).isFalse();
      sum += budget.weight * room.usedBytes();
    }
    return sum;
  }

  @ParameterizedTest
  @ValueSource(longs = {1024, 2048, 4096, 8192, 65_536})
  void allBudgetsTogetherFitTheHeapAndTheMemory(long memoryMb) {
    long bytes = memoryMb << 20;
    for (int seed = 0; seed < 20; seed++) {
      var memory = new NodeMemory(bytes);
      long stored = seed % 2 == 0 ? 0 : fill(memory, seed, Budget.Kind.STORED);
      long heap = stored + fill(memory, seed, Budget.Kind.WORK, Budget.Kind.CACHE);

      assertThat(heap).isLessThan(bytes / 2 * 9 / 10);
      assertThat(bytes / 2 + fill(memory, seed, Budget.Kind.NATIVE)).isLessThan(bytes);
    }
  }

  @Test
  void eachUseHasItsWholeCeilingWhileItIsAloneAndAgainOnceTheOthersHaveLetGo() {
    var memory = NodeMemory.usual();
    fill(memory, 1, Budget.Kind.values());
    memory.rooms().values().forEach(room -> room.giveBack(room.usedBytes()));

    for (Budget budget : Budget.values()) {
      assertThat(memory.room(budget).freeBytes()).isEqualTo(budget.ceilingBytes(memory.bytes()));
    }
  }

  @Test
  void aCacheGivesWayBeforeWorkDoesAndWhatIsStoredNever() {
    var memory = NodeMemory.usual();
    Room pages = memory.room(Budget.TAIL_PAGES);
    pages.add(pages.freeBytes());

    fill(memory, 1, Budget.Kind.WORK);

    assertThat(pages.freeBytes()).isNegative();
    assertThat(memory.room(Budget.OFFSETS).freeBytes()).isEqualTo(memory.bytes() / 8);
  }
}
