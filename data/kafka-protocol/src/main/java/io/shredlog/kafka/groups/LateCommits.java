package io.shredlog.kafka.groups;

import io.shredlog.env.Clock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses a commit that arrives on a connection which its member has given up, since it would
 * replace the member's later ones. Thread-safe.
 */
final class LateCommits {
  /** A request that is later still ends a long silence, and is doubted for that. */
  private static final long KEPT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MOST = 50_000;

  /** By hashes, since clients choose the names' lengths. A collision only costs retries. */
  private record Member(int group, int id) {}

  private record Use(long connection, long atNanos) {}

  private final Clock clock;

  /** Oldest first. */
  private final SequencedMap<Member, Use> uses = new LinkedHashMap<>();

  LateCommits(Clock clock) {
    this.clock = clock;
  }

  /** A later connection has a higher number. */
  synchronized <T> CompletableFuture<T> unlessOvertaken(
      OffsetCommitRequestData commit, long connection, Supplier<CompletableFuture<T>> write) {
    if (commit.memberId().isEmpty()) {
      return write.get();
    }
    long now = clock.nanos();
    while (uses.size() >= MOST
        || (!uses.isEmpty() && now - uses.firstEntry().getValue().atNanos > KEPT_NANOS)) {
      uses.pollFirstEntry();
    }
    var member = new Member(commit.groupId().hashCode(), commit.memberId().hashCode());
    Use last = uses.get(member);
    if (last != null && last.connection > connection) {
      return CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
    }
    uses.putLast(member, new Use(connection, now));
    return write.get();
  }
}
