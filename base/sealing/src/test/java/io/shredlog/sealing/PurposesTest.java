package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How a policy's purposes divide one person's values among their keys. */
class PurposesTest {
  private static final Purpose TAX = new Purpose("tax");
  private static final Purpose ADS = new Purpose("ads");
  private static final String POLICY =
      """
      version: 2
      entities:
        sale:
          clear: [key, $.id]
          people:
            - {id: $.id, owns: [$.name]}
            - {id: $.id, purpose: tax, owns: [$.invoice]}
            - {id: $.id, purpose: ads, owns: [$.likes]}
      """;
  private static final Event SALE =
      Event.of(0, "k", "{\"id\":17,\"name\":\"N\",\"invoice\":\"I\",\"likes\":\"L\"}");
  private static final KeyId OWN = Workbench.id("17");

  /** The values that are left once a key is erased, which opening and masking must agree on. */
  private static String left(Workbench bench, Event event, KeyId erased) {
    bench.erased.clear();
    Event sealed = bench.seal(Collections.nCopies(300, event), Form.PRODUCED).getLast();
    bench.erased.add(erased);
    Event opened = bench.open(sealed);
    assertThat(opened).isEqualTo(bench.mask(event, Form.PRODUCED));
    return String.valueOf(opened.valueText()).replaceAll("[^A-Z]", "");
  }

  @Test
  void eachKeyTakesOnlyItsOwnValues() {
    var bench = new Workbench(POLICY);
    assertThat(left(bench, SALE, OWN)).isEqualTo("IL");
    assertThat(left(bench, SALE, TAX.idOf(OWN))).isEqualTo("NL");
    assertThat(left(bench, SALE, ADS.idOf(OWN))).isEqualTo("NI");
  }

  @Test
  void anUndeclaredFieldIsUnderThePersonsOwnKey() {
    var bench = new Workbench(POLICY);
    Event drifted = Event.of(0, "k", SALE.valueText().replace("}", ",\"x\":\"X\"}"));
    assertThat(left(bench, drifted, OWN)).isEqualTo("IL");
    assertThat(left(bench, drifted, ADS.idOf(OWN))).isEqualTo("NIX");
    assertThat(bench.scan(drifted).drifted(0)).isTrue();
  }

  @Test
  void anUndeclaredFieldIsNobodysIfThePurposeIsAnothers() {
    var bench = new Workbench(POLICY.replace("{id: $.id, purpose: ads", "{id: key, purpose: ads"));
    Event same = Event.of(0, "17", "{\"id\":17,\"x\":1}");
    assertThat(bench.scan(same).sealable()).isFalse();
    bench.release = Release.V0_5;
    assertThat(bench.scan(same).sealable()).isTrue();
    assertThat(bench.scan(Event.of(0, "18", "{\"id\":17,\"x\":1}")).sealable()).isFalse();
  }

  @Test
  void anUndeclaredFieldIsNobodysIfErasingAPurposeWouldTakeAnId() {
    var bench = new Workbench(POLICY.replace("$.id, purpose: ads", "$.uid, purpose: ads"));
    bench.release = Release.V0_5;
    assertThat(bench.scan(Event.of(0, "k", "{\"id\":17,\"x\":1}")).sealable()).isTrue();
    assertThat(bench.scan(Event.of(0, "k", "{\"id\":17,\"uid\":17}")).sealable()).isTrue();

    Event drifted = Event.of(0, "k", "{\"id\":17,\"uid\":17,\"x\":1}");
    assertThat(bench.scan(drifted).sealable()).isFalse();
    bench.erased.add(ADS.idOf(OWN));
    Event scrubbed = bench.mask(drifted, Form.PRODUCED);
    assertThat(bench.mask(scrubbed, Form.MASKED)).isEqualTo(scrubbed);
  }

  @Test
  void aPurposeGainsWhatWasUnderAnotherKey() {
    assertThat(gained(POLICY)).isEqualTo("{}");
    assertThat(gained(POLICY.replace("[$.invoice]", "[$.invoice.a, '$.invoice.b.*~']")))
        .isEqualTo("{=[tax]}");
    assertThat(List.of("$.name.last", "$.x", "'header:vat'", "'$.name{}.vat'"))
        .map(path -> gained(POLICY.replace("[$.invoice]", "[$.invoice, " + path + "]")))
        .containsOnly("{tax=[]}");
    assertThat(gained(POLICY.replace("ads", "tax"))).isEqualTo("{tax=[ads]}");
  }

  @Test
  void anUndeclaredValueComesFromAPurposeThatAloneNamesItsPerson() {
    Policy onlyAds = Policy.parse(POLICY.replaceAll(".*(name|invoice).*\n", ""));
    assertThat(Policy.parse(POLICY).purposesGainedSince(onlyAds))
        .hasToString("{=[ads], tax=[ads]}");
  }

  private static String gained(String later) {
    return Policy.parse(later).purposesGainedSince(Policy.parse(POLICY)).toString();
  }

  @Test
  void anAssignedEventGoesWithAnyOfItsOwnersPurposes() {
    var bench = new Workbench(POLICY + "unattributed: quarantine");
    bench.assigned = List.of(OWN);
    assertThat(left(bench, Event.of(0, "k", "{\"likes\":\"L\"}"), ADS.idOf(OWN))).isEmpty();
  }

  @Test
  void whoeverWasErasedBeforeAPurposeWasSetHasNoIdForIt() {
    var ledger = new ArrayList<>(List.of(OWN, TAX.start(), Workbench.id("18")));
    var rules =
        new StreamRules(
            Policy.parse(POLICY),
            Workbench.HASHER,
            Workbench.QUARANTINE,
            (hi, lo) -> ledger.indexOf(new KeyId(hi, lo)) + 1);
    assertThat(rules.idFor(TAX, OWN)).isEqualTo(OWN);
    assertThat(rules.idFor(TAX, Workbench.id("18"))).isEqualTo(TAX.idOf(Workbench.id("18")));
    assertThatThrownBy(rules::requirePurposesStarted).hasMessageContaining("purpose ads");
  }

  @Test
  void anIdAndItsCaseBlindTwinHaveDifferentIdsThatLeadBackToThem() {
    assertThat(TAX.idOf(OWN)).isNotEqualTo(TAX.idOf(OWN.blind())).matches(KeyId::caseBlind);
    assertThat(TAX.idOf(OWN.blind())).matches(KeyId::caseBlind);
    assertThat(TAX.ownersOf(TAX.idOf(OWN))).startsWith(OWN);
    assertThat(TAX.ownersOf(TAX.idOf(OWN.blind()))).endsWith(OWN.blind());
    assertThat(TAX.start().hex())
        .as("it is in stored records")
        .isEqualTo("a0ff259c374449ee8f9e4a496e253243");
  }

  @Test
  void policiesThatWouldLoseAPurposeAreRefused() {
    assertThatThrownBy(() -> Policy.parse(POLICY.replace("[key, $.id]", "[key]")))
        .hasMessageContaining("id for several purposes");
    assertThatThrownBy(() -> Policy.parse(POLICY.replace("tax", "Tax")))
        .hasMessageContaining("lower case");
    Policy table =
        Policy.parse(
            POLICY.replace("[key, $.id]", "[$.id]").replace("{id: $.id, owns", "{id: key, owns"));
    assertThatThrownBy(table::requireCompactable).hasMessageContaining("several purposes");
    Policy.parse(POLICY).requireCompactable();
  }

  @Test
  void onlyAMigrationChangesAValuesPurpose() {
    Policy before = Policy.parse(POLICY);
    for (String changed :
        List.of(POLICY.replace("ads", "tax"), POLICY.replace("[$.likes]", "[$.likes, $.x]"))) {
      assertThatThrownBy(() -> Policy.parse(changed).checkAmends(before))
          .hasMessageContaining("not an amendment");
      Policy.parse(changed).checkSucceeds(before);
    }
    Policy.parse(POLICY.replace("[$.name]", "[$.name, $.x]")).checkAmends(before);
    before.checkSucceeds(Policy.parse("entities: {sale: {people: [{id: $.id, owns: [$]}]}}"));
    assertThatThrownBy(
            () ->
                before.checkSucceeds(
                    Policy.parse(
                        "entities: {sale: {people: [{id: $.id, purpose: ads, owns: [$]}]}}")))
        .hasMessageContaining("is sealed as a value");
  }
}
