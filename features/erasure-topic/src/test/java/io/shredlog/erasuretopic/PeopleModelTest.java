package io.shredlog.erasuretopic;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.erasureapi.Receipt;
import io.shredlog.erasureapi.ReceiptHandler;
import io.shredlog.erasuretopic.PeopleModel.Effect;
import io.shredlog.erasuretopic.PeopleModel.Life;
import io.shredlog.erasuretopic.PeopleModel.Part;
import io.shredlog.erasuretopic.PeopleModel.Request;
import io.shredlog.keeper.ErasureState;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Takes random steps at the privacy desk, and after each compares the cluster with {@link
 * PeopleModel}. {@code -Dpeople.seeds=N} and {@code -Dpeople.from=SEED} run more.
 */
class PeopleModelTest {
  private static final int STEPS = 45;
  private static final List<String> SPELLINGS = List.of("ada", "Ada", "ADA", "17");
  private static final String POLICY =
      """
      entities:
        '*':
          clear: [$.id]
          people:
            - {id: $.id, owns: [$.own]}
            - {id: $.id, purpose: tax, owns: [$.tax]}
            - {id: $.id, purpose: ads, owns: [$.ads]}
      """;

  private static final String NOTES = "notes";

  /** It ignores case. */
  private static final String LOGINS = "logins";

  /** It begins as plaintext, and may be made again once it has been migrated and deleted. */
  private static final String ORDERS = "orders";

  private final PeopleModel model = new PeopleModel();

  /** For each stream, whose each event is. */
  private final Map<String, List<Life>> events = new TreeMap<>();

  private final List<String> story = new ArrayList<>();
  private Office office;
  private Random random;

  /** While there is plaintext, the step of its migration that is to come. */
  private @Nullable Step nextStep;

  /** Requests that were made beside plaintext that still has no policy. */
  private final List<Request> besidePlaintext = new ArrayList<>();

  static LongStream seeds() {
    long from = Long.getLong("people.from", 1);
    return LongStream.range(from, from + Long.getLong("people.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theClusterDoesWhatTheManualSays(long seed) {
    office = new Office(seed);
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    office.call(PurposeHandler.SET, new PurposeHandler.Row("tax", "1d", null));
    office.call(PurposeHandler.SET, new PurposeHandler.Row("ads", null, null));
    create(NOTES);
    create(LOGINS);
    SPELLINGS.forEach(this::write);
    try {
      for (int step = 0; step < STEPS; step++) {
        takeAStep(SPELLINGS.get(random.nextInt(SPELLINGS.size())));
        office.world.runFor(ofSeconds(6));
        model.expire();
        compare();
      }
    } catch (AssertionError | Refusal e) {
      throw new AssertionError("Seed " + seed + ", after " + story + ": " + e.getMessage(), e);
    }
  }

  private void takeAStep(String spelling) {
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> ask(spelling, Part.OWN);
      case 3 -> ask(spelling, Part.ADS);
      case 4 -> ask(spelling, Part.TAX);
      case 5, 6 -> hold(spelling);
      case 7, 8 -> release(model.holds.keySet().stream().sorted().findFirst().orElse(spelling));
      case 9, 10, 11 -> readmit(spelling);
      case 12 -> passDays();
      case 13 -> delete(List.copyOf(events.keySet()).get(random.nextInt(events.size())));
      default -> migrate();
    }
  }

  private void create(String stream) {
    String policy =
        stream.equals(ORDERS)
            ? null
            : stream.equals(LOGINS) ? "ids: ignore-case\n" + POLICY : POLICY;
    Contents contents = policy == null ? Contents.PLAINTEXT : Contents.SEALED;
    office.call(StreamRoutes.CREATE, new Streams.NewStream(stream, 1, contents, policy, 0, 0));
    office.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration(Office.READER, stream, Reads.OPEN, null, null));
    events.put(stream, new ArrayList<>());
  }

  private void write(String spelling) {
    write(NOTES, spelling);
    write(LOGINS, spelling);
  }

  private void write(String stream, String spelling) {
    office.append(stream, "{\"id\":\"%s\",\"own\":1,\"tax\":1,\"ads\":1}".formatted(spelling));
    events.get(stream).add(model.present(spelling, stream.equals(LOGINS)));
  }

  private void ask(String spelling, Part part) {
    var request = new Request("T-" + story.size(), spelling, part, model.day);
    story.add("%s erases %s of %s".formatted(request.ref(), part.word(), spelling));
    String purpose = part == Part.OWN ? null : part.word();
    office.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(
            List.of(spelling), request.ref(), null, true, null, purpose, part == Part.TAX, null));
    model.ask(request);
    if (nextStep == Step.READERS) {
      besidePlaintext.add(request);
    }
  }

  private void hold(String spelling) {
    story.add("hold " + spelling);
    office.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(spelling), "CASE"));
    model.hold(spelling);
  }

  private void release(String spelling) {
    story.add("release " + spelling);
    office.call(ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(spelling), null));
    model.release(spelling);
  }

  private void readmit(String spelling) {
    story.add("readmit " + spelling);
    Optional<String> refusal =
        office.refusalOf(
            ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of(spelling), "BACK"));
    if (model.barsReadmission(spelling) || nextStep == Step.READERS || nextStep == Step.WRITERS) {
      assertThat(refusal).as("the refusal").isPresent();
    } else if (model.hasAnEndedLife(spelling) && nextStep == null) {
      assertThat(refusal).as("the refusal").isEmpty();
    }
    if (refusal.isEmpty()) {
      model.readmit(spelling);
    }
    office.world.runFor(ofSeconds(1));
    write(spelling);
  }

  private void passDays() {
    story.add("two days pass");
    office.passDays(2);
    model.day += 2;
  }

  private void delete(String stream) {
    if (stream.equals(ORDERS) && nextStep != null) {
      return;
    }
    story.add("delete " + stream);
    Optional<String> refusal =
        office.refusalOf(StreamRoutes.DELETE, new StreamRoutes.Deletion(stream, null));
    if (events.get(stream).stream().anyMatch(model::isHeld)) {
      assertThat(refusal).as("the refusal").isPresent();
    } else if (events.get(stream).stream().noneMatch(life -> model.isHeldInAnyCase(life.family))) {
      assertThat(refusal).as("the refusal").isEmpty();
    }
    if (refusal.isEmpty()) {
      events.remove(stream);
      if (!stream.equals(ORDERS)) {
        create(stream);
        SPELLINGS.forEach(spelling -> write(stream, spelling));
      }
    }
  }

  /** Plaintext is of first lives, so nobody who has returned writes any. */
  private void migrate() {
    if (!events.containsKey(ORDERS)) {
      story.add("make plaintext");
      create(ORDERS);
      SPELLINGS.stream().filter(one -> !model.hasReturned(one)).forEach(one -> write(ORDERS, one));
      nextStep = Step.READERS;
      return;
    }
    story.add("migrate " + (nextStep == null ? "again" : nextStep));
    var readers = new MigrationRoutes.Readers(ORDERS, POLICY, Reads.OPEN, nextStep == null);
    besidePlaintext.clear();
    switch (nextStep) {
      case null -> {
        Optional<String> refusal = office.refusalOf(MigrationRoutes.READERS, readers);
        if (refusal.isPresent()) {
          // An event that was written between someone's erasure and return may be of either life.
          assertThat(refusal.get()).contains("readmitted");
          assertThat(SPELLINGS).anyMatch(model::hasReturned);
        } else {
          await(Step.READERS);
          takeWriters();
          finishMigration();
        }
      }
      case READERS -> {
        Optional<String> refusal = office.refusalOf(MigrationRoutes.READERS, readers);
        if (refusal.isPresent()) {
          // The plaintext is all that is left of some of a held person's values.
          assertThat(refusal.get()).contains("legal hold");
          assertThat(events.get(ORDERS))
              .anyMatch(
                  life ->
                      model.isHeldInAnyCase(life.family)
                          && life.readable.size() < Part.values().length);
        } else {
          await(Step.READERS);
          nextStep = Step.WRITERS;
        }
      }
      case WRITERS -> takeWriters();
      default -> finishMigration();
    }
  }

  private void takeWriters() {
    office.call(MigrationRoutes.WRITERS, new MigrationRoutes.Of(ORDERS));
    await(Step.WRITERS);
    nextStep = Step.BACKFILL;
  }

  private void finishMigration() {
    office.call(MigrationRoutes.BACKFILL, new MigrationRoutes.Backfill(ORDERS, 0L, false));
    await(Step.BACKFILL);
    office.call(
        MigrationRoutes.CUTOVER, new MigrationRoutes.Cutover(ORDERS, null, List.of(), true));
    office.call(MigrationRoutes.RETIRE, new MigrationRoutes.Of(ORDERS));
    await(Step.RETIRE);
    nextStep = null;
  }

  private void await(Step step) {
    office.once(
        "the step " + step,
        () ->
            Optional.of(office.call(MigrationRoutes.STATUS, new MigrationRoutes.Of(ORDERS)))
                .filter(status -> status.hasFinished(step)));
  }

  private void compare() {
    events.forEach(this::compareValues);
    SPELLINGS.forEach(this::compareShown);
    var rows = office.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null));
    assertThat(rows.length == 0 ? 0 : rows[0].people()).as("held").isEqualTo(model.holds.size());
    if (model.done.containsValue(Effect.DESTROYED)) {
      compareNotices();
    }
    model.waiting.forEach(one -> compareReceipts(one, 0, 0));
    besidePlaintext.forEach(one -> compareReceipts(one, 0, 0));
    if (nextStep == null) {
      model.done.forEach(
          (one, effect) -> {
            boolean mayWait = effect == Effect.NONE && model.isHeld(one.spelling());
            compareReceipts(one, mayWait ? 0 : 1, 1);
          });
    }
  }

  private void compareValues(String stream, List<Life> owners) {
    if (stream.equals(ORDERS) && nextStep == Step.READERS) {
      return;
    }
    List<JsonNode> served = office.read(stream);
    assertThat(served).as(stream).hasSameSizeAs(owners);
    for (int n = 0; n < owners.size(); n++) {
      for (Part part : Part.values()) {
        boolean shown = served.get(n).path(part.word()).isNumber();
        Boolean due = model.mustShow(owners.get(n), part);
        if (due != null) {
          assertThat(shown).as("%s in event %d of %s", part, n, stream).isEqualTo(due);
        } else if (!shown) {
          owners.get(n).readable.remove(part);
        }
      }
    }
  }

  private void compareShown(String spelling) {
    ErasureRoutes.Person shown =
        office
            .call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(spelling)))
            .people()
            .getFirst();
    assertThat(shown.held()).as("%s", shown).isEqualTo(model.isHeld(spelling));
    boolean waits =
        model.waiting.stream()
            .anyMatch(one -> one.spelling().equals(spelling) && one.part() == Part.OWN);
    if (waits) {
      assertThat(shown.state()).as("%s", shown).isEqualTo(ErasureState.HELD);
    } else if (model.all(spelling).allMatch(Life::hasEnded)) {
      assertThat(shown.state().reached(ErasureState.KEY_DESTROYED)).as("%s", shown).isTrue();
    } else {
      assertThat(shown.state().reached(ErasureState.ACCEPTED)).as("%s", shown).isFalse();
    }
    if (shown.state() == ErasureState.ERASED) {
      assertThat(model.present(spelling, false).readable).as("%s", shown).isEmpty();
      assertThat(model.present(spelling, true).readable).as("%s", shown).isEmpty();
    }
  }

  /** A whole person is announced once, and a purpose perhaps once for each life. */
  private void compareNotices() {
    Map<String, Long> byRef =
        office.notices().stream()
            .filter(notice -> !notice.has("of_position"))
            .collect(groupingBy(notice -> notice.path("ref").asString(), counting()));
    model.done.forEach(
        (request, effect) -> {
          long most = request.part() == Part.OWN ? 1 : model.all(request.spelling()).count();
          assertThat(byRef.getOrDefault(request.ref(), 0L))
              .as("the notices of %s", request)
              .isBetween(
                  effect == Effect.DESTROYED ? 1L : 0L, effect == Effect.REPEATED ? 0 : most);
        });
    model.waiting.forEach(request -> assertThat(byRef).doesNotContainKey(request.ref()));
  }

  private void compareReceipts(Request request, long leastPeople, long mostPeople) {
    List<Receipt.Statement> statements = statementsOf(request);
    assertThat(statements.stream().mapToLong(Receipt.Statement::people).sum())
        .as("the people of %s in %s", request, statements)
        .isBetween(leastPeople, mostPeople);
  }

  private List<Receipt.Statement> statementsOf(Request request) {
    try {
      var wanted = new ReceiptHandler.Wanted(null, null, request.ref());
      return office.call(ReceiptHandler.RECEIPTS, wanted).receipts().stream()
          .map(Receipt::statement)
          // A kept purpose's end has a receipt of its own.
          .filter(one -> (one.purpose() == null) == (request.part() == Part.OWN))
          .toList();
    } catch (Refusal none) {
      return List.of();
    }
  }
}
