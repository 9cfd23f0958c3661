package io.shredlog.kafka.groups;

import io.shredlog.cluster.admin.RequestScopes;
import io.shredlog.env.Clock;
import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Refuses a commit that arrives on a connection which its consumer has given up, since it would
 * replace the consumer's later ones. Thread-safe.
 */
final class LateCommits {
  /** A request that is later still ends a long silence, and is doubted for that. */
  private static final long KEPT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final int MOST = 50_000;

  /** Where a commit has come from. A later connection has a higher number. */
  record Source(String clientId, long connection, BooleanSupplier hungUp) {}

  /** By hashes, since clients choose the names' lengths. A collision only costs time. */
  private record Subject(int group, int name, int partition) {}

  private record Use(long connection, long atNanos) {}

  private final Clock clock;
  private final Loop loop;
  private final Uses members = new Uses();
  private final Uses positions = new Uses();

  LateCommits(Clock clock, Loop loop) {
    this.clock = clock;
    this.loop = loop;
  }

  synchronized <T> CompletableFuture<T> unlessOvertaken(
      OffsetCommitRequestData commit, Source source, Supplier<CompletableFuture<T>> write) {
    if (!commit.memberId().isEmpty()) {
      var member =
          List.of(new Subject(commit.groupId().hashCode(), commit.memberId().hashCode(), 0));
      return members.overtake(member, source) ? refusal() : take(members, member, source, write);
    }
    List<Subject> moved = positionsIn(commit, source);
    if (!positions.overtake(moved, source)) {
      return take(positions, moved, source, write);
    }
    // Two live processes may share a client id. But an abandoned connection's end is close behind.
    return loop.sleep(RequestScopes.CLOSING_WAIT)
        .thenCompose(
            _ -> source.hungUp.getAsBoolean() ? refusal() : take(positions, moved, source, write));
  }

  private synchronized <T> CompletableFuture<T> take(
      Uses uses, List<Subject> subjects, Source source, Supplier<CompletableFuture<T>> write) {
    uses.note(subjects, source);
    return write.get();
  }

  private static <T> CompletableFuture<T> refusal() {
    return CompletableFuture.failedFuture(Errors.NOT_COORDINATOR.exception());
  }

  private static List<Subject> positionsIn(OffsetCommitRequestData commit, Source source) {
    var found = new ArrayList<Subject>();
    for (var topic : commit.topics()) {
      int name = Objects.hash(source.clientId, topic.name());
      for (var partition : topic.partitions()) {
        found.add(new Subject(commit.groupId().hashCode(), name, partition.partitionIndex()));
      }
    }
    return found;
  }

  /** The connection that each subject's last commit came on. */
  private final class Uses {
    private final SequencedMap<Subject, Use> oldestFirst = new LinkedHashMap<>();

    boolean overtake(List<Subject> subjects, Source source) {
      long now = clock.nanos();
      while (!oldestFirst.isEmpty()
          && now - oldestFirst.firstEntry().getValue().atNanos > KEPT_NANOS) {
        oldestFirst.pollFirstEntry();
      }
      return subjects.stream()
          .map(oldestFirst::get)
          .anyMatch(last -> last != null && last.connection > source.connection);
    }

    void note(List<Subject> subjects, Source source) {
      var use = new Use(source.connection, clock.nanos());
      for (Subject subject : subjects) {
        oldestFirst.putLast(subject, use);
        if (oldestFirst.size() > MOST) {
          oldestFirst.pollFirstEntry();
        }
      }
    }
  }
}
