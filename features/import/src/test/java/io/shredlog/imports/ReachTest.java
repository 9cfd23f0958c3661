package io.shredlog.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReachTest {
  private static final Import ROW =
      new Import(
          "orders",
          "ab",
          0,
          new Import.Address("127.0.0.1:1", "orders", null),
          "topic-id",
          List.of(0L, 0L),
          null,
          false,
          null,
          Import.Groups.UNTOLD,
          null,
          null);
  private static final Reach CHANGING_HANDS = new Reach(ROW, List.of(), Map.of(0, 7L));
  private static final Reach WHOLE = new Reach(ROW, List.of(), Map.of(0, 7L, 1, 9L));

  @Test
  void aPartitionThatIsChangingHandsIsAskedAgain() {
    var answers = List.of(CHANGING_HANDS, CHANGING_HANDS, WHOLE).iterator();

    assertThat(Reach.ask(List.of(ROW), _ -> answers.next(), Duration.ofMinutes(1)))
        .containsExactly(WHOLE);
  }

  @Test
  void aLogMayBeLongerThanItsSourceOnlyPastALostPromotion() {
    var restored = new Reach(ROW.limitedTo(List.of(5L, 9L)), List.of(), WHOLE.logEnds());

    restored.requireEnds(List.of(5L, 9L));

    assertThatThrownBy(() -> restored.requireEnds(List.of(4L, 9L))).hasMessageContaining("longer");
    assertThatThrownBy(() -> WHOLE.requireEnds(List.of(5L, 9L))).hasMessageContaining("longer");
  }

  @Test
  void oneThatStaysSilentIsReportedAsLackingALeader() {
    assertThat(Reach.ask(List.of(ROW), _ -> CHANGING_HANDS, Duration.ofMillis(1)))
        .singleElement()
        .matches(Reach::lacksLeader);
  }
}
