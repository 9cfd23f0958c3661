package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.RequestScope;
import io.shredlog.partitions.holds.EventDeletion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewerEventsTest {
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aLateDeletionOrTrimSparesAnEventThatComesAfterItsFirstCheck(boolean trims, boolean appends) {
    var log = LogWorld.plaintext(1);
    log.append(order("old"));
    log.world.runFor(Duration.ofSeconds(2));
    NodeContext node = log.cluster.context(1);
    var checked = new CompletableFuture<Boolean>();
    var goOn = new CompletableFuture<Void>();
    CompletableFuture<Boolean> deleted =
        RequestScope.run(
                () -> {},
                () ->
                    new NewerEvents(node, node.env().clock().nanos())
                        .existIn(List.of(GroupKind.partition(log.streamId(), 0)))
                        .thenAccept(checked::complete)
                        .thenCompose(_ -> RequestScope.rejoin(goOn))
                        .thenCompose(
                            _ ->
                                trims
                                    ? node.admin()
                                        .call(
                                            "admin",
                                            EventDeletion.TRIM,
                                            new EventDeletion.Trim(
                                                "orders", 0, EventDeletion.END, null))
                                        .thenAccept(_ -> {})
                                    : node.streams().delete("orders")))
            .handle((_, error) -> error == null);
    assertThat(log.world.await(checked)).isFalse();
    if (appends) {
      log.append(order("new"));
    }
    goOn.complete(null);

    assertThat(log.world.await(deleted)).isNotEqualTo(appends);
    if (appends) {
      assertThat(log.values("reader")).contains(order("new"));
    }
  }
}
