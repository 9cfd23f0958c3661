package io.shredlog.migration.control;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.RequestScope;
import io.shredlog.migration.model.Migration;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets cutovers in quick succession share a survey. The next is begun before it runs out, so that
 * only the first cutover waits for one. Thread-safe.
 */
final class RecentSurvey {
  private static final Duration LASTS_PER_PARTITION = Duration.ofMillis(6);
  private static final Duration LASTS_AT_MOST = Duration.ofSeconds(1);

  private record Dated(MigrationState survey, long begunNanos, long tookNanos) {
    long lastsNanos() {
      return Math.min(
          LASTS_PER_PARTITION.toNanos() * survey.stream().partitions(), LASTS_AT_MOST.toNanos());
    }

    /** A survey takes as long as its slowest leader, so the next may need twice this one's time. */
    long renewedAfterNanos() {
      return lastsNanos() - Math.max(lastsNanos() / 3, 2 * tookNanos);
    }
  }

  private record Renewal(CompletableFuture<MigrationState> survey, long begunNanos) {}

  private final NodeContext node;
  private final Function<String, CompletableFuture<MigrationState>> verify;
  private @Nullable Dated last;

  /** The successor of {@link #last}, while it is under way. */
  private @Nullable Renewal renewal;

  /** {@code verify} surveys the stream of a name, and fails unless it is fit for a cutover. */
  RecentSurvey(NodeContext node, Function<String, CompletableFuture<MigrationState>> verify) {
    this.node = node;
    this.verify = verify;
  }

  synchronized CompletableFuture<MigrationState> of(String name) {
    long now = node.env().clock().nanos();
    Dated known = last;
    if (known == null || !isOf(known, name)) {
      return take(name, now);
    }
    if (now - known.begunNanos >= known.lastsNanos()) {
      return renewal != null && now - renewal.begunNanos < known.lastsNanos()
          ? RequestScope.rejoin(renewal.survey)
          : take(name, now);
    }
    if (renewal == null && now - known.begunNanos >= known.renewedAfterNanos()) {
      CompletableFuture<MigrationState> next = take(name, now);
      renewal = next.isDone() ? null : new Renewal(next, now);
    }
    return CompletableFuture.completedFuture(known.survey);
  }

  private boolean isOf(Dated known, String name) {
    Migration present = Migration.find(node.metadata().image(), known.survey.stream().id());
    return known.survey.stream().name().equals(name)
        && present != null
        && present.orders().equals(known.survey.migration().orders());
  }

  private CompletableFuture<MigrationState> take(String name, long now) {
    return verify.apply(name).whenComplete((survey, _) -> keep(survey, now));
  }

  /** A survey that failed may have found a mismatch, so the one before it counts no longer. */
  private synchronized void keep(@Nullable MigrationState survey, long begunNanos) {
    renewal = null;
    long tookNanos = node.env().clock().nanos() - begunNanos;
    last = survey == null ? null : new Dated(survey, begunNanos, tookNanos);
  }
}
