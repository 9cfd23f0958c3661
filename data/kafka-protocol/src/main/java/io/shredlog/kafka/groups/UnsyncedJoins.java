package io.shredlog.kafka.groups;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/**
 * Weighs the classic members that the coordinator holds, but no shard has a row for yet. One is
 * stored when its group syncs, and is dropped if it falls silent. Thread-safe.
 */
final class UnsyncedJoins {
  private static final int MEMBER_OVERHEAD_BYTES = 1024;

  private record Member(String group, String id) {}

  private record Joined(long bytes, long sessionNanos, long heardNanos) {}

  private final Map<Member, Joined> answered = new HashMap<>();
  private long bytes;
  private long nowNanos;

  /** About what the coordinator keeps of a join. */
  static long weightOf(JoinGroupRequestData join) {
    return MEMBER_OVERHEAD_BYTES
        + (long)
            join.size(
                new ObjectSerializationCache(), JoinGroupRequestData.HIGHEST_SUPPORTED_VERSION);
  }

  synchronized long bytes() {
    return bytes;
  }

  /** Counts a join from now on. Its connection may end long before it is answered. */
  CompletableFuture<JoinGroupResponseData> count(
      JoinGroupRequestData join, CompletableFuture<JoinGroupResponseData> answer) {
    long weight = weightOf(join);
    add(weight);
    return answer.whenComplete(
        (reply, error) -> {
          add(-weight);
          if (error == null
              && (reply.errorCode() == Errors.NONE.code()
                  || reply.errorCode() == Errors.MEMBER_ID_REQUIRED.code())) {
            keep(new Member(join.groupId(), reply.memberId()), weight, join.sessionTimeoutMs());
          }
        });
  }

  private synchronized void add(long more) {
    bytes += more;
  }

  private synchronized void keep(Member member, long weight, int sessionMillis) {
    forget(member.group, member.id);
    answered.put(
        member, new Joined(weight, TimeUnit.MILLISECONDS.toNanos(sessionMillis), nowNanos));
    bytes += weight;
  }

  synchronized void heard(String group, String member) {
    answered.computeIfPresent(
        new Member(group, member),
        (_, joined) -> new Joined(joined.bytes, joined.sessionNanos, nowNanos));
  }

  synchronized void forget(String group, String member) {
    Joined joined = answered.remove(new Member(group, member));
    bytes -= joined == null ? 0 : joined.bytes;
  }

  /** Call it at the start, and every few seconds. */
  synchronized void expire(long nanos) {
    nowNanos = nanos;
    for (var each = answered.values().iterator(); each.hasNext(); ) {
      Joined joined = each.next();
      if (nanos - joined.heardNanos > joined.sessionNanos) {
        each.remove();
        bytes -= joined.bytes;
      }
    }
  }
}
