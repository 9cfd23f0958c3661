package io.shredlog.imports.source;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.imports.Sighting;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Brokers 1 and 2 have answered. Only from Kafka 4.0 does a source list those that are down. */
class SourceDisksTest {
  private static void check(@Nullable List<Integer> registered, @Nullable List<Integer> seen) {
    new SourceDisks(Set.of(), Set.of(1, 2), registered)
        .requireAnswersFor(new Sighting("copy", "source", "kafka:9092", "orders", "id", seen));
  }

  @Test
  void everyBrokerThatHadTheTopicMustAnswerThoughTheSourceNoLongerListsIt() {

    assertThatThrownBy(() -> check(List.of(1, 2), List.of(1, 3))).hasMessageContaining("[3]");
    assertThatNoException().isThrownBy(() -> check(List.of(1, 2), List.of(1, 2)));
  }

  @Test
  void soMustOneThatMayHaveHadItBeforeTheImport() {
    assertThatThrownBy(() -> check(List.of(1, 2, 3), List.of(1))).hasMessageContaining("[3]");
  }

  @Test
  void onlyTheSourcesWholeListShowsThatNoOtherIsDown() {
    assertThatThrownBy(() -> check(null, List.of(1, 3))).hasMessageContaining("write-off");
    assertThatThrownBy(() -> check(null, List.of(1, 2))).hasMessageContaining("write-off");
    assertThatThrownBy(() -> check(null, null)).hasMessageContaining("write-off");
    assertThatNoException().isThrownBy(() -> check(List.of(1, 2), null));
  }
}
