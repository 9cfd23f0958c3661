package io.shredlog.transactions.coordinator;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Futures;
import io.shredlog.raft.GroupId;
import io.shredlog.transactions.NamedPartition;
import io.shredlog.transactions.TransactionCalls;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the transactions that kafkajs's retry of a send may have spoilt. It skips each node that
 * answered the first try, and so any partition that has since moved there. It sends anew to each
 * node that has yet to answer.
 *
 * <p>Either takes two partitions, and shows as a batch that came again, or a leader that the
 * producer didn't know of. It learns the leaders when it starts, and names a partition only just
 * before it writes there. A batch that was given up before an abort shows in the same way.
 */
final class SkippedSends {
  private static final Duration LIMIT = Duration.ofSeconds(4);

  private SkippedSends() {}

  /** Whether every partition vouches for an open transaction. One that is silent doesn't. */
  static CompletableFuture<Boolean> ruledOut(
      NodeContext node, IdState.Holder holder, Transaction open) {
    Image image = node.metadata().image();
    List<GroupId> partitions =
        open.participants().stream()
            .filter(group -> NamedPartition.of(image, group).isPresent())
            .toList();
    if (partitions.size() < 2 && holder.aborts() == 0) {
      return CompletableFuture.completedFuture(true);
    }
    long age = node.time().bestGuess() - holder.sinceMillis();
    return Futures.all(
            partitions.stream()
                .map(group -> new TransactionCalls.Vouch(group, open.producer(), age))
                .map(
                    call ->
                        node.leaders()
                            .call(call.participant(), TransactionCalls.VOUCH, call, LIMIT, LIMIT))
                .toList())
        .handle((answers, error) -> error == null && !answers.contains(false));
  }
}
