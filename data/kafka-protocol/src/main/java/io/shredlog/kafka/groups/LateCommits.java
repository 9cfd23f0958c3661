package io.shredlog.kafka.groups;

import io.shredlog.transactions.Caller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.utils.Utils;

/**
 * Stops a commit that may come on a connection which its consumer has given up, since it would
 * replace the consumer's later ones. Only a new connection proves that its sender is alive, so the
 * old one must be closed. Thread-safe.
 */
final class LateCommits {
  private static final int MOST = 100_000;

  /** Where a commit has come from. A later connection has a higher number. */
  record Source(String clientId, long connection) {}

  /**
   * A member, or one partition of a consumer that is none. By hashes, since clients choose the
   * names' lengths. A collision only costs a connection.
   */
  private record Subject(int group, int name, int partition) {}

  /** The connection that each subject's last commit came on, the longest unused first. */
  private final SequencedMap<Subject, Long> connections = new LinkedHashMap<>();

  /** By shard. An older connection's consumer may have committed elsewhere before. */
  private final Map<Integer, Long> tookAtConnection = new HashMap<>();

  /** Notes that this node has begun to lead a shard. */
  synchronized void took(int shard) {
    tookAtConnection.put(shard, Caller.nextConnection());
  }

  /** Makes the write, or gives nothing. */
  synchronized <T> Optional<T> unlessOvertaken(
      OffsetCommitRequestData commit, int shard, Source source, Supplier<T> write) {
    List<Subject> subjects = subjectsOf(commit, source);
    if (source.connection < tookAtConnection.getOrDefault(shard, 0L)
        || subjects.stream()
            .anyMatch(one -> source.connection < connections.getOrDefault(one, 0L))) {
      return Optional.empty();
    }
    for (Subject subject : subjects) {
      connections.putLast(subject, source.connection);
      if (connections.size() > MOST) {
        connections.pollFirstEntry();
      }
    }
    return Optional.of(write.get());
  }

  private static List<Subject> subjectsOf(OffsetCommitRequestData commit, Source source) {
    int group = hashOf(commit.groupId());
    if (!commit.memberId().isEmpty()) {
      return List.of(new Subject(group, hashOf(commit.memberId()), -1));
    }
    var found = new ArrayList<Subject>();
    for (var topic : commit.topics()) {
      int name = hashOf(source.clientId + " " + topic.name());
      topic.partitions().forEach(one -> found.add(new Subject(group, name, one.partitionIndex())));
    }
    return found;
  }

  /** Names as alike as `w1` on `t21` and `w2` on `t11` collide under Java's own hashes. */
  private static int hashOf(String name) {
    return Utils.murmur2(Utils.utf8(name));
  }
}
