package io.shredlog.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Transcript;
import io.shredlog.benchmark.check.Violations;
import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.promises.RareType;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The check of a librdkafka consumer of a rare type passes, and fails if it gets other types. */
class RareTypeTest {
  @Test
  void itGetsEachEventOfItsTypeAndAnyOtherBreaksTheRule() {
    try (var cluster = Clusters.start()) {
      assertThat(check(Site.of(cluster), 1, List.of("recall")).examples()).isEmpty();
      assertThat(check(Site.of(cluster), 2, List.of("recall", "check")).broken())
          .containsExactly(Rule.RARE_TYPE_DELIVERED);
    }
  }

  private static Violations check(Site site, long seed, List<String> types) {
    var violations = new Violations(_ -> {});
    try (var rare =
        new RareType(site, Workload.SMALL.truth(seed, violations, Transcript.NONE), types)) {
      assertThat(rare.finish()).isPositive();
    }
    return violations;
  }
}
