package io.shredlog.scenarios.system;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.Placement;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Refusal;
import io.shredlog.node.Node;
import io.shredlog.transactions.Caller;
import io.shredlog.transactions.ProducerEpoch;
import io.shredlog.transactions.TransactionShards;
import io.shredlog.transactions.coordinator.Transactions;
import io.shredlog.transactions.coordinator.Verdict;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A producer's requests to its coordinator. Each is refused if it must be made again. */
final class TableTransactions {
  static final String ID = "table-writer";

  /** Longer than a run, so that only the producer ends a transaction. */
  private static final int TIMEOUT_MILLIS = 3_600_000;

  private final Site site;
  private int coordinator;

  TableTransactions(Site site) {
    this.site = site;
  }

  /** Runs the world until the id is granted. */
  ProducerEpoch claim() {
    var claim = new Transactions.Claim(ID, TIMEOUT_MILLIS, null, 0);
    BiFunction<Node, Caller, CompletableFuture<Transactions.Granted>> init =
        (node, caller) ->
            TransactionShards.place(node.context()).thenCompose(_ -> of(node).init(claim, caller));
    return new Terminal(site).persist(() -> ask(init, Transactions.Granted::verdict)).producer();
  }

  CompletableFuture<?> begin(ProducerEpoch producer) {
    return ask(
        (node, caller) ->
            node.context()
                .metadata()
                .latest()
                .thenCompose(
                    image -> of(node).add(ID, producer, List.of(placementIn(image)), caller)),
        Function.identity());
  }

  CompletableFuture<?> end(ProducerEpoch producer, boolean commit) {
    return ask((node, caller) -> of(node).end(ID, producer, commit, caller), Function.identity());
  }

  private <T> CompletableFuture<T> ask(
      BiFunction<Node, Caller, CompletableFuture<T>> request, Function<T, Verdict> verdictOf) {
    List<Node> nodes = site.logNodes();
    var caller = new Caller(Caller.nextConnection(), true);
    return site.ask(
            nodes.isEmpty() ? null : nodes.get(coordinator % nodes.size()),
            node -> request.apply(node, caller))
        .thenApply(
            answer -> {
              Verdict verdict = verdictOf.apply(answer);
              return switch (verdict) {
                case OK -> answer;
                case NOT_COORDINATOR, ASK_AGAIN, BUSY -> throw Refusal.unavailable(verdict.name());
                default -> throw new AssertionError("a table's producer got " + verdict);
              };
            })
        .whenComplete((_, error) -> coordinator += error == null ? 0 : 1);
  }

  private static Transactions of(Node node) {
    return Site.partitions(node).transactions();
  }

  private static Placement placementIn(Image image) {
    String stream = StreamInfo.require(image, TableClients.PARTITION.stream()).id();
    return Objects.requireNonNull(Placement.find(image, GroupKind.partition(stream, 0)));
  }
}
