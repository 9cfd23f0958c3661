package io.shredlog.acceptance.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Transcript;
import io.shredlog.benchmark.job.Quayside;
import io.shredlog.benchmark.job.Workload;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.traffic.Event;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The checks that pass on an honest cluster must fail when the cluster and their record disagree.
 */
class CheckerTest {
  private static final Workload WORKLOAD = new Workload(10_000, 3_000, 2, 200, 1, 2, 0, 0);

  @Test
  void eachDisagreementBreaksItsRule() {
    try (var cluster = Clusters.start();
        var quayside = new Quayside(Site.of(cluster), WORKLOAD, 3, _ -> {}, Transcript.NONE)) {
      quayside.prepare();
      var eraser = quayside.eraser();
      var violations = quayside.violations();
      assertThat(violations.examples()).isEmpty();

      // History is still in the clear.
      quayside.disks().requireNoPlaintext();
      assertThat(violations.broken()).containsExactly(Rule.NO_PLAINTEXT);
      quayside.startBackfill();
      quayside.awaitVerified();

      // A living person becomes unreadable.
      Event lost = eraser.eventAboutSomeone();
      quayside.admin().erase(eraser.ids(lost.person(0)), "key-destroyed");
      quayside.probe().read(lost.number(), Quayside.PATIENCE);
      assertThat(violations.broken()).containsExactly(Rule.EXACT_BYTES, Rule.NO_PLAINTEXT);

      // An erasure is reported that never happened.
      Event kept = eraser.eventAboutSomeone();
      eraser.request(IntStream.of(kept.person(0)), 1).keyDestroyed().confirm();
      quayside.probe().read(kept.number(), Quayside.PATIENCE);
      eraser.checkWhatWasReported(quayside.disks());
      assertThat(violations.broken())
          .contains(Rule.ERASED_UNREADABLE, Rule.ERASED_HAVE_NO_KEY, Rule.ERASURE_NOT_EARLY);
    }
  }
}
