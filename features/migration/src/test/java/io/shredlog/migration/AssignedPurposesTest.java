package io.shredlog.migration;

import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.migration.Quayside.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.env.RefusalReason;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.QuarantineRoutes;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Assigned events of someone who lives, and has withdrawn a purpose. */
class AssignedPurposesTest {
  private static final String PLAIN =
      """
      unattributed: quarantine
      entities:
        order:
          clear: [key, $.id]
          people:
            - {id: $.id, owns: [$.name]}
            - {id: $.courier.id, kind: courier, owns: [$.courier]}
      """;
  private static final String WITH_ADS =
      PLAIN + "      - {id: $.id, purpose: ads, owns: [$.likes]}\n";
  private static final String NAME = "{\"name\":\"Ada\"}";
  private static final String LIKES = "{\"name\":\"Ada\",\"likes\":\"chess\"}";
  private static final String TORN = "{\"id\":9,\"name\":\"Cy\",\"courier\":{\"name\":\"Be";

  private final Quayside quayside = new Quayside(1, 1);

  private void begin(String policy, String... values) {
    quayside.call(PurposeHandler.SET, new PurposeHandler.Row("ads", null, null));
    quayside.append(
        0, IntStream.range(0, values.length).mapToObj(n -> Event.of(n, null, values[n])).toList());
    migrate(policy);
    withdraw("7");
  }

  @Test
  void anAssignmentIsRefusedOnlyIfTheEventHasValuesOfThatPurpose() {
    begin(WITH_ADS, NAME, LIKES);
    quayside.call(QuarantineRoutes.ASSIGN, assignment(0, "7"));
    assertThat(exported("7")).containsExactly(NAME);
    assertThat(quayside.refusal(QuarantineRoutes.ASSIGN, assignment(1, "7")))
        .contains("erased in part");

    quayside.call(QuarantineRoutes.ASSIGN, assignment(1, "8"));
    assertThat(exported("8")).containsExactly(LIKES);
    withdraw("8");
    assertThat(exported("8")).doesNotContain(LIKES);
  }

  @Test
  void aMigrationThatAddsThePurposeKeepsAnEventThatHasNoneOfIt() {
    begin(PLAIN, NAME);
    quayside.call(QuarantineRoutes.ASSIGN, assignment(0, "7"));
    migrate(WITH_ADS);
    assertThat(exported("7")).containsExactly(NAME);
  }

  @Test
  void andIsRefusedWhileItWouldDestroyOne() {
    begin(PLAIN, LIKES);
    quayside.call(QuarantineRoutes.ASSIGN, assignment(0, "7"));
    assertThatThrownBy(() -> quayside.readers(WITH_ADS)).hasMessageContaining("offset 0");
    assertThat(exported("7")).containsExactly(LIKES);

    quayside.erase(KEY_DESTROYED, "7");
    migrate(WITH_ADS);
  }

  @Test
  void alsoIfTheEventOnlyNamesThePersonAndAnAmendmentBringsThePurpose() {
    begin(PLAIN, TORN);
    quayside.call(QuarantineRoutes.ASSIGN, assignment(0, "8"));
    withdraw("9");
    assertThatThrownBy(() -> quayside.readers(WITH_ADS)).hasMessageContaining("offset 0");

    quayside.readers(PLAIN + "# again\n").writers();
    assertThat(quayside.refusal(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, WITH_ADS)))
        .contains("offset 0");
  }

  @Test
  void aDamagedEventThatIsNotAssignedOutlivesSuchAMigrationOrItsRefusal() {
    String damaged = "{\"id\":7,\"name\":\"Ada\",\"name\":\"Ada L\"}";
    begin(PLAIN, damaged);
    assertThat(exported("7")).containsExactly(damaged);
    assertThatThrownBy(() -> migrate(WITH_ADS)).hasMessageContaining("offset 0");
    assertThat(exported("7")).as("after the migration").containsExactly(damaged);

    quayside.erase(KEY_DESTROYED, "7");
    migrate(WITH_ADS);
  }

  @Test
  void soDoesOneOfSomeoneWhomOnlyTheNewPolicyFindsInIt() {
    begin(PLAIN, "{\"id\":8,\"fan\":7,\"name\":\"Be");
    String next = PLAIN + "      - {id: $.fan, purpose: ads, owns: [$.likes]}\n";
    assertThatThrownBy(() -> migrate(next)).hasMessageContaining("offset 0");
  }

  @Test
  void aSearchThatOutlastsItsRequestGoesOnWithTheNext() {
    begin(PLAIN, NAME);
    String large = "{\"id\":8,\"name\":\"" + "x".repeat(400_000) + "\"}";
    IntStream.range(0, 8).forEach(_ -> quayside.append(0, List.of(Event.of(0, null, large))));
    quayside.append(0, List.of(Event.of(0, null, "{\"id\":7,\"name\":\"Ad")));
    // Each call then has time for one page.
    var asked = new AtomicLong();
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> {
              if (method.equals("migration.losses")) {
                asked.set(quayside.world.nanos());
              }
              boolean isEarly =
                  quayside.world.nanos() - asked.get() < Duration.ofSeconds(2).toNanos();
              return method.equals("ledger.held") && isEarly ? null : Duration.ZERO;
            });
    var readers = new MigrationRoutes.Readers(STREAM, WITH_ADS, ConsumerInfo.Reads.OPEN);

    assertThatThrownBy(
            () ->
                quayside.world.await(
                    quayside.anyNode().admin().call("tester", MigrationRoutes.READERS, readers)))
        .matches(RefusalReason.UNFINISHED::explains);
    assertThat(quayside.refusal(MigrationRoutes.READERS, readers)).contains("offset 9");
  }

  @Test
  void anExportCountsAQuarantinedEventThatNamesItsPerson() {
    begin(PLAIN, TORN);
    assertThat(export("9").unattributed()).isOne();
  }

  @Test
  void anExportNamesTheOtherFormsOfItsId() {
    begin(PLAIN, "{\"id\":\"0x00001267\",\"name\":\"Ben\"}");
    assertThat(quayside.call(ExportRoutes.EXPORT, new ExportRoutes.Search("4711", null)).toString())
        .contains("0x00001267");
  }

  private void migrate(String policy) {
    quayside.readers(policy).writers().backfill().cutover().retire();
  }

  private void withdraw(String id) {
    quayside.call(
        ErasureRoutes.ERASE,
        new ErasureRoutes.Erase(List.of(id), null, KEY_DESTROYED, true, null, "ads", null, null));
  }

  private static QuarantineRoutes.Assignment assignment(long offset, String id) {
    return new QuarantineRoutes.Assignment(STREAM, 0, offset, List.of(id));
  }

  private ExportRoutes.Found export(String id) {
    return quayside.call(
        ExportRoutes.EXPORT,
        new ExportRoutes.Search(id, new ExportRoutes.Place(STREAM, 0, 0, null)));
  }

  private List<String> exported(String id) {
    return export(id).events().stream().map(ExportRoutes.Exported::value).toList();
  }
}
