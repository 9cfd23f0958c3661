package io.shredlog.erasureapi;

import static io.shredlog.erasureapi.SimRegistry.ANY_CASE;
import static io.shredlog.erasureapi.SimRegistry.FOR;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.ERASED_IN_PART;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.keeper.ErasureState;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is said of someone doesn't depend on who else was in their request. */
class ListsOfPeopleTest {
  private final PurposeDesk desk = new PurposeDesk(1);
  private final SimRegistry registry = desk.registry;

  @Test
  void aRepeatKeepsOnlyWhatIsKeptOfItsOwnPeople() {
    registry.enrol("1" + FOR + "tax", "2", "3" + FOR + "tax");
    desk.erase("T-1", "1", "2", "3");
    desk.ask("T-2", "tax", true, null, "3");
    desk.erase("T-3", "2", "3");

    Receipt.Statement receipt = desk.receipts("T-3").getFirst();
    assertThat(receipt.kept()).isNull();
    assertThat(Instant.parse(receipt.erasedAt()))
        .isAfterOrEqualTo(Instant.parse(receipt.acceptedAt()))
        .isAfter(Instant.parse(desk.receipts("T-2").getFirst().erasedAt()));
  }

  @Test
  void aReceiptCountsTheKeysThatOtherRequestsTook() {
    registry.enrol("1" + FOR + "ads", "2" + FOR + "ads");
    desk.ask("T-1", "ads", false, null, "1");
    desk.erase("T-1", "2");
    desk.erase("T-2", "1", "2");

    assertThat(desk.receipts("T-2"))
        .extracting(Receipt.Statement::eventsMatched)
        .containsExactly("yes", "yes");
  }

  @Test
  void andCountsEachOnceWhereCaseIsIgnored() {
    registry.enrol(ANY_CASE + "ada", ANY_CASE + "ada" + FOR + "tax", ANY_CASE + "ben");
    desk.erase("T-1", "ada", "ben");
    desk.ask("T-2", "tax", true, null, "ada");

    assertThat(desk.receipts("T-1").getFirst().keysDestroyed()).isEqualTo(3);
  }

  @Test
  void aRepeatForAPurposeGetsAReceiptForThatPurposeAlone() {
    desk.ask("T-1", "ads", false, null, "ada", "2");
    desk.erase("T-1", "3");
    desk.ask("T-2", "ads", false, null, "ada", "2", "4", "ada");
    desk.erase("T-2", "3");

    assertThat(desk.receipts("T-2"))
        .map(one -> one.people() + " " + one.purpose())
        .containsExactlyInAnyOrder("1 null", "2 ads", "1 ads");
    assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, "T-2")).erasures())
        .hasSize(3);
  }

  @Test
  void anErasedPurposeStaysErasedUnderALaterHold() {
    desk.ask("T-1", "ads", false, null, "1");
    desk.hold("1");
    assertThat(desk.ask("T-1", "ads", false, null, "1").state()).isEqualTo(ERASED);
    desk.set("ads", "1y");
    assertThat(desk.ask("T-1", "ads", false, null, "1").state()).isEqualTo(ERASED);
  }

  @Test
  void aListOfPeopleWhoWereErasedApartChangesNobodysWait() {
    registry.enrol("1" + FOR + "tax", "2" + FOR + "tax");
    desk.erase("T-1", "1");
    desk.erase("T-2", "2");
    long alone = desk.erase("T-3", "3").position();
    long together = desk.erase("T-4", "1", "2", "3").position();
    assertThat(desk.stateAt(alone)).isEqualTo(ERASED);

    desk.ask("T-5", "tax", true, null, "2");
    assertThat(desk.stateAt(together)).isEqualTo(ERASED_IN_PART);
    desk.ask("T-5", "tax", true, null, "1");
    assertThat(desk.stateAt(together)).isEqualTo(ERASED);
  }

  @Test
  void aWaitCountsNoStrangerWhoWasErasedInBetween() {
    registry.enrol("1" + FOR + "tax", "2" + FOR + "tax");
    desk.erase("T-1", "1");
    desk.erase("T-2", "2");
    long position = desk.erase("T-3", "1", "3").position();
    desk.ask("T-4", "tax", true, null, "1");

    assertThat(desk.stateAt(position)).isEqualTo(ERASED);
  }

  @Test
  void theWaitOfARepeatCountsNobodyElseOfTheFirstRequest() {
    registry.enrol("1" + FOR + "tax", "2" + FOR + "tax");
    desk.erase("T-1", "1", "2");
    long position = desk.erase("T-2", "2").position();
    desk.ask("T-3", "tax", true, null, "2");

    assertThat(desk.stateAt(position)).isEqualTo(ERASED);
  }

  @Test
  void aRetryIsAnsweredAheadOfStrangersAndKeepsItsPosition() {
    registry.enrol("1" + FOR + "tax");
    long first = desk.erase("T-1", "1", "2").position();
    long again = desk.erase("T-3", "2").position();
    registry.list(PlaintextCopy.of("tape", "backup", "a tape", null));
    desk.erase("T-2", "3");

    ErasureRoutes.Accepted retry = desk.erase("T-3", "2");

    assertThat(retry.state()).isEqualTo(ERASED);
    assertThat(retry.position()).isEqualTo(again).isNotEqualTo(first);
    assertThat(desk.erase("T-1", "1", "2").position()).isEqualTo(first);
  }

  /** Each person has a twin with the same keys. The first are asked for in lists. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aListAndItsPeopleAskedForSinglyGetTheSameAnswers(long seed) {
    var random = new Random(seed);
    desk.set("tax", "5d");
    desk.set("warranty", "2d");
    int people = 8;
    for (int n = 0; n < people; n++) {
      String form = random.nextBoolean() ? ANY_CASE : "";
      for (String key : List.of("", FOR + "tax", FOR + "ads", FOR + "warranty")) {
        if (random.nextBoolean()) {
          registry.enrol(form + "listed" + n + key, form + "single" + n + key);
        }
      }
    }
    var waits = new HashMap<Long, ErasureState>();
    int steps = 25;
    for (int step = 0; step < steps; step++) {
      int[] chosen = random.ints(1 + random.nextInt(3), 0, people).distinct().toArray();
      Function<String[], Long> request = draw(random, step);
      waits.putIfAbsent(request.apply(named("listed", chosen)), ErasureState.ACCEPTED);
      Stream.of(named("single", chosen))
          .forEach(
              id -> waits.putIfAbsent(request.apply(new String[] {id}), ErasureState.ACCEPTED));
      if (random.nextInt(4) == 0) {
        desk.set("warranty", random.nextInt(3) + "d");
        desk.pass(3);
      }
      waits.remove(0L);
      waits.replaceAll(
          (position, before) -> {
            ErasureState now = desk.stateAt(position);
            assertThat(now).isGreaterThanOrEqualTo(before);
            return now;
          });
      int[] all = IntStream.range(0, people).toArray();
      assertThat(shown(named("listed", all))).isEqualTo(shown(named("single", all)));
      for (int earlier : List.of(step, random.nextInt(step + 1))) {
        assertThat(signed("listed" + earlier)).isEqualTo(signed("single" + earlier));
      }
    }
  }

  /** A request, which gives the position to wait for. */
  private Function<String[], Long> draw(Random random, int step) {
    int kind = random.nextInt(8);
    return ids -> {
      String ref = ids[0].replaceAll("\\d", "") + step;
      return switch (kind) {
        case 0 -> {
          desk.hold(ids);
          yield 0L;
        }
        case 1, 2 -> {
          desk.release(ids);
          yield 0L;
        }
        case 3 -> desk.ask(ref, "ads", false, null, ids).position();
        case 4 -> desk.ask(ref, "tax", true, null, ids).position();
        default -> desk.erase(ref, ids).position();
      };
    };
  }

  private static String[] named(String kind, int[] numbers) {
    return Arrays.stream(numbers).mapToObj(n -> kind + n).toArray(String[]::new);
  }

  private List<String> shown(String... ids) {
    return registry.show(ids).people().stream()
        .map(
            one ->
                "%s %s %s %s"
                    .formatted(
                        one.state(), one.held(), one.purposes(), PurposeDesk.days(one.kept())))
        .toList();
  }

  private String signed(String ref) {
    List<Receipt.Statement> all = desk.receipts(ref);
    return "%d people, %d keys, final: %s, kept: %s, earlier: %s"
        .formatted(
            all.stream().mapToLong(Receipt.Statement::people).sum(),
            all.stream().mapToLong(Receipt.Statement::keysDestroyed).sum(),
            all.stream().allMatch(one -> one.erasedAt() != null),
            PurposeDesk.days(
                Kept.latest(
                    all.stream()
                        .flatMap(one -> Stream.ofNullable(one.kept()))
                        .flatMap(List::stream))),
            all.stream().anyMatch(one -> one.kept() != null)
                ? ""
                : all.stream()
                    .flatMap(one -> Stream.ofNullable(one.keptEarlier()))
                    .flatMap(List::stream)
                    .map(Kept::purpose)
                    .distinct()
                    .sorted()
                    .toList());
  }
}
