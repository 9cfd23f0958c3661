package io.shredlog.keyshards;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.env.RequestScope;
import io.shredlog.erasureapi.ErasureRoutes.OtherCase;
import io.shredlog.erasureapi.FormSearch;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The guesses at ids' other forms take bounded memory. */
class FormSearchTest {
  private final Registry registry = new Registry(1);
  private final NodeContext node = registry.cluster.context(1);

  @Test
  void aLongIdsGuessesAreMadeAFewAtATimeAndNoneIsLeftOut() {
    String digits = "1234567890".repeat(400);
    KeyId known = registry.idOf("SUBSCRIPTIoN-" + digits);
    var asked = new ArrayList<Integer>();
    KeyInspector shards =
        ids -> {
          asked.add(ids.size());
          byte[] has = new byte[ids.size()];
          IntStream.range(0, ids.size())
              .filter(id -> ids.get(id).equals(known))
              .forEach(id -> has[id] = KeyInspector.HAS_KEY);
          return CompletableFuture.completedFuture(has);
        };

    var search = FormSearch.of(node, shards).otherForms(List.of("subscription-" + digits));

    assertThat(registry.world.await(search).found())
        .map(OtherCase::knownAs)
        .containsExactly("SUBSCRIPTIoN-" + digits);
    assertThat(asked).allMatch(guesses -> guesses < 1000);
  }

  @Test
  void aHugeIdIsTriedWordByWordAsOneWithManyLettersIs() {
    String digits = "1234567890".repeat(40_000);
    var asked = new ArrayList<KeyId>();
    KeyInspector shards =
        ids -> {
          asked.addAll(ids.toList());
          return CompletableFuture.completedFuture(new byte[ids.size()]);
        };

    registry.world.await(FormSearch.of(node, shards).otherForms(List.of("subscription-" + digits)));

    assertThat(asked).contains(registry.idOf("Subscription-" + digits)).hasSizeLessThan(100);
  }

  @Test
  void requestsTakeTurnsAndEachAnswersToItsOwnSender() {
    var gate = new CompletableFuture<Void>();
    var asked = new ArrayList<Integer>();
    KeyInspector shards =
        ids -> {
          asked.add(ids.size());
          return RequestScope.rejoin(gate).thenApply(_ -> new byte[ids.size()]);
        };
    var forms = FormSearch.of(node, shards);
    var gone = new AtomicBoolean();
    var searches = new ArrayList<CompletableFuture<?>>();
    for (int n = 0; n < 100; n++) {
      boolean leaves = n % 2 == 0;
      Runnable requireWanted =
          () -> {
            if (leaves && gone.get()) {
              throw RequestScope.tooLate("Its sender has given up.");
            }
          };
      searches.add(
          RequestScope.run(
              requireWanted,
              () -> forms.otherForms(List.of("ada")).thenRun(RequestScope::requireWanted)));
    }

    registry.world.runFor(Duration.ofMillis(500));
    assertThat(asked).hasSizeBetween(1, 18);
    gone.set(true);
    gate.complete(null);
    registry.world.runFor(Duration.ofSeconds(5));

    for (int n = 0; n < searches.size(); n++) {
      assertThat(searches.get(n)).isDone();
      assertThat(searches.get(n).isCompletedExceptionally()).isEqualTo(n % 2 == 0);
    }
  }
}
