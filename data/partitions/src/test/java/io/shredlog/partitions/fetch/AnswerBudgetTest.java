package io.shredlog.partitions.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.partitions.fetch.AnswerBudget.Appetite;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnswerBudgetTest {
  private final AnswerBudget budget = new AnswerBudget(256 << 20);

  private int shareOfTheLast(int fetches, Appetite appetite) {
    IntStream.range(1, fetches).forEach(_ -> budget.enter(appetite));
    return budget.enter(appetite);
  }

  @Test
  void afterAStallLightReadersDoNotShrinkTheAnswersOfHeavyOnes() {
    Appetite light = budget.appetiteAfter(200_000, false);
    int evenShare = shareOfTheLast(300, light);

    assertThat(evenShare).isLessThan(2 << 20);
    assertThat(budget.appetiteAfter(200_000, false)).isEqualTo(light);
    assertThat(shareOfTheLast(20, budget.appetiteAfter(evenShare, false))).isEqualTo(16 << 20);
  }

  @Test
  void heavyReadersShareTheRoomAndGiveItBack() {
    assertThat(shareOfTheLast(256, Appetite.HEAVY)).isEqualTo(2 << 20);

    IntStream.range(0, 256).forEach(_ -> budget.leave(Appetite.HEAVY));
    assertThat(budget.enter(Appetite.MODEST)).isEqualTo(16 << 20);
  }
}
