package io.shredlog.keeper;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.env.Method;
import io.shredlog.raft.GroupId;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.policy.KeyRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds a day's expiry back for tables with sealed keys and anonymous events, which release 0.4.0
 * allowed. Once a record has expired nobody can tell which earlier ones it replaced, so a pass must
 * drop those first.
 */
public record AnonymousTables(NodeContext node) {
  /** Asks a partition's leader about the keys that are due. */
  public record Question(GroupId group, List<AnonymousKey> due) {}

  /** Gives those that must wait for a pass, and begins it if it can. */
  public static final Method<Question, AnonymousKey[]> AWAITED =
      Method.of("log.awaited-days", Method.Lane.CONTROL, Question.class, AnonymousKey[].class);

  private static final Duration LATE = Duration.ofMinutes(10);
  private static final Duration SHOWN_FOR = Duration.ofMinutes(1);

  /** Whether a record's key can expire under a policy. */
  public static boolean keysExpire(Policy policy) {
    return !policy.anonymous().isEmpty() && KeyRule.sealsKeys(policy.compiled());
  }

  /** Whether a stream is such a table under its newest policy. */
  public static boolean isOne(StreamInfo stream) {
    String policy = stream.policy();
    return stream.compacted() && policy != null && keysExpire(Policy.parse(policy));
  }

  /** Those of the keys that no table needs. One that doesn't answer may need them all. */
  CompletableFuture<List<AnonymousKey>> unneeded(List<AnonymousKey> due, long nowMillis) {
    if (due.isEmpty()) {
      return CompletableFuture.completedFuture(due);
    }
    return Futures.all(
            node.metadata().image().all(StreamInfo.TABLE).stream()
                .filter(AnonymousTables::mayBeOne)
                .flatMap(
                    table ->
                        table.groups().stream()
                            .map(group -> ask(table, new Question(group, due), nowMillis)))
                .toList())
        .thenApply(
            awaited ->
                due.stream()
                    .filter(key -> awaited.stream().noneMatch(some -> some.contains(key)))
                    .toList());
  }

  /** Only the partitions know the policy that a migration is leaving. */
  private static boolean mayBeOne(StreamInfo stream) {
    String policy = stream.policy();
    return stream.compacted()
        && policy != null
        && ((0 < stream.oldestGeneration() && stream.oldestGeneration() < stream.newestGeneration())
            || keysExpire(Policy.parse(policy)));
  }

  private CompletableFuture<List<AnonymousKey>> ask(
      StreamInfo table, Question question, long nowMillis) {
    return node.leaders()
        .call(question.group, AWAITED, question)
        .handle(
            (answer, error) -> {
              List<AnonymousKey> awaited = error == null ? List.of(answer) : question.due;
              if (awaited.stream().anyMatch(key -> key.dueMillis() < nowMillis - LATE.toMillis())) {
                String message =
                    "Anonymous events are kept past their date until this table has had a pass, since a deleted row could otherwise come back. `shredlog stream compact %s` says what that waits for. A pass covers nothing that is younger than min.compaction.lag.ms."
                        .formatted(table.name());
                node.alarms()
                    .raise(
                        Alarm.of("keep-overdue", message).onStream(table.name()).about("anonymous"),
                        SHOWN_FOR);
              }
              return awaited;
            });
  }
}
