package io.shredlog.erasureapi;

import static io.shredlog.keeper.ErasureState.ACCEPTED;
import static io.shredlog.keeper.ErasureState.ERASED;
import static io.shredlog.keeper.ErasureState.HELD;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static io.shredlog.keeper.ErasureState.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.erasureapi.ErasureRoutes.HoldsChanged;
import io.shredlog.erasureapi.ErasureRoutes.Person;
import io.shredlog.keeper.ErasureEntries;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.Thief;
import io.shredlog.sealing.ids.KeyId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasureTest {
  private final SimRegistry registry = new SimRegistry(1);

  @Test
  void withNoPlaintextAPersonIsErasedAndTheirNeighbourIsNot() {
    registry.enrol("ada", "ben");

    assertThat(registry.erase(ERASED, "ada").state()).isEqualTo(ERASED);

    assertThat(registry.show("ada", "ben", "cy").people())
        .containsExactly(
            new Person("ada", ERASED, false, false, 2),
            new Person("ben", NONE, true, false, 0),
            new Person("cy", NONE, false, false, 0));
    assertThat(registry.living()).containsExactly("ben");
  }

  @Test
  void everyDiskAndEveryEarlierBackupTogetherOpenOnlyTheLiving() {
    assertThat(openedAfterErasingHalf()).isEqualTo(SimRegistry.names(150, 300));
  }

  @Test
  void theThiefDoesOpenTheErasedIfNothingIsPunctured() {
    registry.shardsLie = true;
    assertThat(openedAfterErasingHalf()).isEqualTo(SimRegistry.names(0, 300));
  }

  @Test
  void erasingTwiceOrSomeoneWithNoKeyIsHarmless() {
    assertThat(registry.erase(ERASED, "ada", "ada").position()).isEqualTo(2);
    assertThat(registry.erase(ERASED, "ada").position()).isEqualTo(2);
    assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, "T-1")).erasures())
        .singleElement()
        .satisfies(request -> assertThat(request.state()).isEqualTo(ERASED));
  }

  @Test
  void anIdWithNoOtherSpellingTakesOneErasureEntry() {
    assertThat(registry.erase(ERASED, "17", "123E4567-e89b-12d3-a456-426614174000").position())
        .isEqualTo(2);
  }

  @Test
  void oneWrongIdRefusesTheWholeList() {
    var request = new ErasureRoutes.Erase(List.of("ada", ""), null, null);
    assertThatThrownBy(() -> registry.call(ErasureRoutes.ERASE, request))
        .hasMessageContaining("empty");
    assertThat(registry.stateOf("ada")).isEqualTo(NONE);
  }

  @Test
  void aDryRunCountsAndChangesNothing() {
    registry.enrol("ada", "ben", "courier:Cy", "dee");
    registry.erase(ERASED, "ben");
    hold("case-1", "dee");

    var ids = new ErasureRoutes.Ids(List.of("ada", "ada", "ben", "courier:cy", "dee", "eve"));

    assertThat(registry.call(ErasureRoutes.DRY_RUN, ids))
        .isEqualTo(
            new ErasureRoutes.Preview(
                1,
                2,
                1,
                1,
                0,
                false,
                List.of(new ErasureRoutes.OtherCase("courier:cy", "courier:Cy")),
                List.of("courier:cy", "eve"),
                false,
                null,
                null));
    assertThat(registry.stateOf("ada")).isEqualTo(NONE);
  }

  @Test
  void aDryRunNoticesAnIdWhoseAccentsAreEncodedOtherwise() {
    registry.enrol("Zo\u00eb");

    var ids = new ErasureRoutes.Ids(List.of("Zoe\u0308"));

    assertThat(registry.call(ErasureRoutes.DRY_RUN, ids).otherCase())
        .containsExactly(new ErasureRoutes.OtherCase("Zoe\u0308", "Zo\u00eb"));
  }

  @Test
  void aDryRunNamesEveryOtherFormThatIsKnownEvenOfAKnownId() {
    registry.enrol(
        "ab12",
        "AB12",
        "aB12",
        "John.Smithson@Example.org",
        "4711",
        "0x00000011",
        "courier:0x0000000000000012",
        "00112233-4455-6677-8899-aabbccddeeff");

    assertThat(otherForms("ab12")).containsExactlyInAnyOrder("AB12", "aB12");
    assertThat(otherForms("ab12", "AB12", "aB12")).isEmpty();
    assertThat(otherForms("john.smithson@example.org"))
        .containsExactly("John.Smithson@Example.org");
    assertThat(otherForms("0x00001267")).containsExactly("4711");
    assertThat(otherForms("17", "courier:18"))
        .containsExactly("0x00000011", "courier:0x0000000000000012");
    assertThat(otherForms("0x00112233445566778899AABBCCDDEEFF"))
        .containsExactly("00112233-4455-6677-8899-aabbccddeeff");
    assertThat(otherForms("00112233-4455-6677-8899-AABBCCDDEEFF", "4711", "99")).isEmpty();
  }

  @Test
  void aHexadecimalIdThatSpellsTextIsNeitherErasedNorHeldAloneUnasked() {
    List<String> hex = List.of("0x41424344");
    assertThat(otherForms("0x41424344")).containsExactly("ABCD");
    assertThatThrownBy(
            () -> registry.call(ErasureRoutes.ERASE, new ErasureRoutes.Erase(hex, null, null)))
        .hasMessageContaining("another form");
    assertThatThrownBy(() -> hold("case-1", "0x41424344")).hasMessageContaining("spell text");
    assertThat(registry.stateOf("0x41424344")).isEqualTo(NONE);

    registry.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(hex, null, ERASED));
    assertThat(registry.stateOf("ABCD")).isEqualTo(NONE);
    registry.erase(ERASED, "ABCD");
    assertThat(otherForms("0x41424344")).isEmpty();
  }

  @Test
  void aRequestStopsAtAnotherFormUnlessItSaysWhatToDo() {
    registry.enrol("ada", "ben", "cy");
    var unsaid = new ErasureRoutes.Erase(List.of("cy", "Ada"), null, ERASED);
    assertThatThrownBy(() -> registry.call(ErasureRoutes.ERASE, unsaid))
        .hasMessageContaining("number 2 has another form")
        .hasMessageNotContaining("da'");
    assertThat(registry.stateOf("cy")).isEqualTo(NONE);

    registry.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of("Ada"), null, ERASED));
    var including = new ErasureRoutes.Erase(List.of("Ben"), null, ERASED, null, true);
    assertThat(registry.call(ErasureRoutes.ERASE, including).accepted()).isEqualTo(2);
    assertThat(registry.living()).containsExactlyInAnyOrder("ada", "cy");
  }

  @Test
  void aFormThatGetsItsKeyWhileARequestWaitsForHistoryIsReported() {
    var lost =
        new PlaintextCopy("x", PlaintextCopy.LOST_DISK, "a disk", null, null, null, null, 0, null);
    registry.list(lost);
    var waiting =
        registry.ask(ErasureRoutes.ERASE, new ErasureRoutes.Erase(List.of("Ada"), null, ERASED));
    registry.until("only history is left", () -> registry.stateOf("Ada") == KEY_DESTROYED);
    registry.enrol("ada");
    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("x", "shredded"));

    assertThatThrownBy(() -> registry.world.await(waiting)).hasMessageContaining("other forms");
  }

  @Test
  void eachFormOfAUuidFindsTheOthers() {
    List<String> forms =
        List.of(
            "00112233-4455-6677-8899-aabbccddeeff",
            "00112233445566778899aabbccddeeff",
            "00112233445566778899AABBCCDDEEFF",
            "33221100-5544-7766-8899-aabbccddeeff",
            "0x33221100554477668899aabbccddeeff",
            "77665544-3322-1100-ffee-ddccbbaa9988",
            "{00112233-4455-6677-8899-AABBCCDDEEFF}",
            "urn:uuid:00112233-4455-6677-8899-aabbccddeeff",
            "ABEiM0RVZneImaq7zN3u/w==");
    registry.enrol(forms.toArray(String[]::new));
    registry.enrol("courier:00112233445566778899aabbccddeeff", "EmM=");

    for (int typed : List.of(0, 1, 2, 6, 7)) {
      String id = forms.get(typed);
      assertThat(otherForms(id))
          .containsExactlyInAnyOrderElementsOf(forms.stream().filter(f -> !f.equals(id)).toList());
    }
    assertThat(otherForms("courier:" + forms.getFirst()))
        .containsExactly("courier:00112233445566778899aabbccddeeff");
    assertThat(otherForms("4707")).containsExactly("EmM=");
    assertThat(otherForms("00112233-4455-6677-8899-aabbccddeef0")).isEmpty();
  }

  @Test
  void otherFormsAreFoundAllAlongALongListAndInItsOrder() {
    List<String> known = List.of("P0", "P1023", "P1024", "P5000", "P5999");
    registry.enrol(known, 1);

    assertThat(otherForms(SimRegistry.names(0, 6000).toArray(String[]::new))).isEqualTo(known);
  }

  private List<String> otherForms(String... ids) {
    var preview = registry.call(ErasureRoutes.DRY_RUN, new ErasureRoutes.Ids(List.of(ids)));
    return preview.otherCase().stream().map(ErasureRoutes.OtherCase::knownAs).toList();
  }

  @Test
  void aHeldPersonsRequestWaitsForTheLastReleaseAndThenFinishesByItself() {
    registry.enrol("ada", "ben");
    hold("case-1", "ben");
    hold("case-2", "ben");

    ErasureRoutes.Accepted accepted = registry.erase(ERASED, "ada", "ben");
    assertThat(accepted.state()).isEqualTo(HELD);
    assertThat(accepted.waitingFor()).containsExactly("a legal hold");
    assertThat(release("case-1", "ben")).isEqualTo(new HoldsChanged(1, 0, 0, List.of()));
    assertThat(registry.call(ErasureRoutes.HOLD_LIST, new ErasureRoutes.HoldFilter(null)))
        .singleElement()
        .satisfies(row -> assertThat(row.erasuresWaiting()).isEqualTo(1));
    registry.world.runFor(Duration.ofSeconds(10));
    assertThat(registry.living()).containsExactly("ben");

    assertThat(release("case-2", "ben")).isEqualTo(new HoldsChanged(0, 1, 0, List.of()));
    registry.until("ben is erased", () -> registry.stateOf("ben") == ERASED);
    assertThat(registry.living()).isEmpty();
  }

  @Test
  void aHoldAfterTheErasureEntryIsTooLateAndAReleaseAloneErasesNobody() {
    registry.enrol("ada", "ben");
    registry.erase(ACCEPTED, "ada");

    assertThat(hold("case-1", "ada", "ben")).isEqualTo(new HoldsChanged(1, 1, 0, List.of()));
    assertThat(release(null, "ben")).isEqualTo(new HoldsChanged(0, 0, 1, List.of()));
    assertThat(registry.stateOf("ben")).isEqualTo(NONE);
  }

  @Test
  void aPlaintextStreamWithNoPolicyHoldsTheStateByNameAndWithAnAlarm() {
    var stream = new Streams.NewStream("orders", 1, StreamInfo.Contents.PLAINTEXT, null, 0, 0);
    registry.world.await(registry.cluster.context(1).streams().create(stream));

    ErasureRoutes.Accepted accepted = registry.erase(ERASED, "ada");

    assertThat(accepted.state()).isEqualTo(KEY_DESTROYED);
    assertThat(accepted.waitingFor())
        .hasSize(3)
        .allMatch(s -> s.matches(".*'orders'.*no policy.*"));
    assertThat(registry.call(ErasureRoutes.DRY_RUN, new ErasureRoutes.Ids(List.of("ada"))))
        .isEqualTo(
            new ErasureRoutes.Preview(
                0, 0, 0, 0, 1, true, List.of(), List.of(), false, null, null));
    assertThat(registry.alarms()).contains("erasure-blocked");
    String disk = registry.call(CopyHandler.LIST, new CopyHandler.Filter(null))[0].id();
    assertThatThrownBy(
            () -> registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff(disk, null)))
        .hasMessageContaining("still part of the cluster");

    registry.world.await(registry.cluster.context(1).streams().delete("orders"));
    registry.until("ada is erased", () -> registry.stateOf("ada") == ERASED);
    registry.until("the alarm ends", () -> !registry.alarms().contains("erasure-blocked"));
  }

  @Test
  void aLostDiskHoldsThoseAfterItsLastScrubUntilItIsWrittenOff() {
    var lost =
        new PlaintextCopy(
            "x", PlaintextCopy.LOST_DISK, "a lost disk", null, null, null, null, 2, null);
    registry.list(lost);

    assertThat(registry.erase(ERASED, "ada").state()).isEqualTo(ERASED);
    assertThat(registry.erase(ERASED, "ben").state()).isEqualTo(KEY_DESTROYED);
    registry
        .cluster
        .ids()
        .forEach(id -> registry.cluster.machine(id).jumpWallClock(Duration.ofHours(25)));
    registry.until("it is overdue", () -> registry.alarms().contains("erasure-overdue"));

    registry.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("x", "shredded"));
    registry.until("ben is erased", () -> registry.stateOf("ben") == ERASED);
    assertThat(registry.call(CopyHandler.LIST, new CopyHandler.Filter(null))).isEmpty();
    registry.until("the alarm ends", () -> !registry.alarms().contains("erasure-overdue"));
  }

  @Test
  void anErasureCoversStreamsThatIgnoreCaseAndSparesAnotherSpellingElsewhere() {
    registry.enrol("Ada", "ada", SimRegistry.ANY_CASE + "ada");
    String policy = "ids: ignore-case\ntype: $.type\nentities: {note: {clear: [$]}}";
    var stream = new Streams.NewStream("notes", 1, StreamInfo.Contents.SEALED, policy, 0, 0);
    registry.world.await(registry.cluster.context(1).streams().create(stream));

    assertThat(registry.erase(ERASED, "Ada").state()).isEqualTo(ERASED);

    assertThat(registry.living()).containsExactly("ada");
    assertThat(registry.stateOf("ada")).isEqualTo(ErasureState.NONE);
    assertThat(registry.call(ErasureRoutes.LIST, new ErasureRoutes.Page(null, null)).erasures())
        .extracting(ErasureRoutes.Request::people)
        .containsExactly(1L);
  }

  @Test
  void anErasureCoversAPolicyThatIgnoresCaseOnlyLater() {
    registry.erase(ERASED, "Ada");

    KeyId later = registry.idOf(SimRegistry.ANY_CASE + "ADA");
    ErasureEntries written = registry.world.await(registry.ledger().erasureEntries(0, 2));
    assertThat(new KeyId(written.hi(0), written.lo(0))).isEqualTo(later);
  }

  @Test
  void noKeepersDiskHoldsAReadableId() {
    registry.erase(ERASED, "canary-4711");

    for (int keeper : registry.keepers()) {
      assertThat(registry.cluster.machine(keeper).disk().contents().values())
          .noneMatch(file -> new String(file, StandardCharsets.ISO_8859_1).contains("canary"));
    }
  }

  private List<String> openedAfterErasingHalf() {
    registry.enrol(SimRegistry.names(0, 300), 7);
    var backups =
        registry.keepers().stream()
            .map(k -> registry.cluster.machine(k).disk().contents())
            .toList();
    for (int first = 0; first < 150; first += 50) {
      assertThat(registry.erase(ERASED, SimRegistry.names(first, first + 50)).state())
          .isEqualTo(ERASED);
    }
    Thief thief = registry.thief();
    backups.forEach(thief::takeBackup);
    return registry.openedBy(thief);
  }

  private HoldsChanged hold(String ref, String... ids) {
    return registry.call(ErasureRoutes.HOLD_ADD, new ErasureRoutes.AddHold(List.of(ids), ref));
  }

  private HoldsChanged release(String ref, String... ids) {
    return registry.call(
        ErasureRoutes.HOLD_RELEASE, new ErasureRoutes.ReleaseHold(List.of(ids), ref));
  }
}
