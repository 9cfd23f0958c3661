package io.shredlog.partitions.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.ByteBudget;
import io.shredlog.env.Env;
import io.shredlog.env.NodeId;
import io.shredlog.env.Room;
import io.shredlog.envsim.SimWorld;
import io.shredlog.partitions.ViewPage;
import io.shredlog.partitions.pages.Priority;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class PageBudgetTest {
  @Test
  void aPageCountsAsLargeUntilItIsDecoded() {
    var world = new SimWorld(1);
    var budget = budgetOf(world.machine(new NodeId(1)).boot(), 20 << 20);
    List<LongConsumer> begun = new ArrayList<>();
    for (int page = 0; page < 10; page++) {
      var _ =
          budget.make(
              decoded -> {
                begun.add(decoded);
                return new CompletableFuture<>();
              });
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(begun).hasSize(2);

    begun.get(0).accept(2_000_000);
    begun.get(1).accept(1000);
    world.runFor(Duration.ofSeconds(1));
    assertThat(begun).hasSize(3);
  }

  @Test
  void aFullBudgetGivesUpCopiesBeforePagesAndThenTheOldestPages() {
    var env = new SimWorld(1).machine(new NodeId(1)).boot();
    var budget = budgetOf(env, 1_050_000);
    List<OpenedPage> pages = new ArrayList<>();
    List<OpenedPage> evicted = new ArrayList<>();
    for (int count = 1; count <= 12; count++) {
      var page =
          new OpenedPage(
              new ViewPage(0, 1, ByteBuffer.allocate(100_000), List.of(), null), 1, List.of());
      pages.add(page);
      budget.add(page, () -> true, () -> evicted.add(page));
      assertThat(evicted).isEqualTo(pages.subList(0, Math.max(0, count - 10)));
      assertThat(pages.getFirst().keepsCopies()).isEqualTo(count <= 2);
    }
    budget.dropSpent();
    assertThat(evicted).isEqualTo(pages);
    assertThat(budget.isEmpty()).isTrue();
  }

  private static PageBudget budgetOf(Env env, long bytes) {
    return new PageBudget(
        env, Priority.LIVE, Room.of(bytes), new ByteBudget(env.threads().live(), bytes / 4));
  }
}
