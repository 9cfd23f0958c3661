package io.shredlog.keyshards;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.RequestScope;
import io.shredlog.erasureapi.FormSearch;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.client.LedgerClient;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A request's sender gives up while its people are being looked up. */
class AbandonedErasureTest {
  private final Registry registry = new Registry(1);
  private final NodeContext node = registry.cluster.context(1);
  private final AtomicBoolean gone = new AtomicBoolean();

  @Test
  void requestsThatShareAQuestionToAShardEachAnswerToTheirOwnSender() {
    List<String> people = IntStream.range(0, 40).mapToObj(n -> String.valueOf(1000 + n)).toList();
    registry.erase(1, "first");
    var erasures =
        IntStream.range(0, people.size())
            .mapToObj(
                n -> {
                  Supplier<CompletableFuture<Void>> work =
                      () -> registry.erasing(1, List.of(people.get(n)));
                  return n % 2 == 0 ? untilGone(work) : RequestScope.run(() -> {}, work);
                })
            .toList();

    gone.set(true);
    registry.world.runFor(Duration.ofSeconds(30));

    for (int n = 0; n < people.size(); n++) {
      KeyId id = registry.idOf(people.get(n));
      assertThat(registry.keys(1).erasedAt(id.hi(), id.lo()) != 0).isEqualTo(n % 2 != 0);
      assertThat(erasures.get(n).isCompletedExceptionally()).isEqualTo(n % 2 == 0);
    }
  }

  @Test
  void theSearchForOtherFormsOfALongListStops() {
    var slices = new AtomicInteger();
    KeyInspector shards =
        ids -> {
          gone.set(slices.incrementAndGet() > 0);
          return CompletableFuture.completedFuture(new byte[ids.size()]);
        };
    List<String> ids = IntStream.range(0, 20_000).mapToObj(String::valueOf).toList();

    var search = untilGone(() -> FormSearch.of(node, shards).otherForms(ids));

    assertThatThrownBy(() -> registry.world.await(search)).hasMessageContaining("given up");
    assertThat(slices).hasValue(1);
  }

  @Test
  void soDoesItsLookUpInTheLedger() {
    var ids = KeyIds.of(Registry.people(0, 5000).stream().map(registry::idOf).toList());
    var lookup = untilGone(() -> new LedgerClient(node).find(ids));

    gone.set(true);

    assertThatThrownBy(() -> registry.world.await(lookup)).hasMessageContaining("given up");
  }

  private <T> CompletableFuture<T> untilGone(Supplier<CompletableFuture<T>> work) {
    return RequestScope.run(
        () -> {
          if (gone.get()) {
            throw RequestScope.tooLate("The request's connection is closed");
          }
        },
        work);
  }
}
