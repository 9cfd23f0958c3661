package io.shredlog.sealing;

import static io.shredlog.sealing.IdsAndOwnersTest.json;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In history, a guest's values are quarantined, and those of the people beside them are not. */
class ValuesWithNoIdTest {
  private static final String POLICY =
      """
      version: 2
      unattributed: quarantine-history
      entities:
        auction:
          clear: [$.seller, "$.bids[*].by"]
          people:
            - {id: $.seller, owns: [$.name]}
            - {id: "$.bids[*].by", owns: ["$.bids[*].phone"]}
      """;
  private static final String VALUE =
      json("{'seller':'ada','name':'Ada','bids':[{'by':'bob','phone':'B'},{'phone':'G'}]}");
  private static final Event AUCTION = Event.of(0, null, VALUE);

  private final Workbench bench = new Workbench(POLICY);

  private static String without(String... values) {
    String left = VALUE;
    for (String value : values) {
      left = left.replace('"' + value + '"', "null");
    }
    return left;
  }

  @Test
  void onlyTheGuestsValuesAreWithheldWhoeverIsErasedAndWhenever() {
    Event sealed = bench.seal(AUCTION);
    assertThat(bench.plan.usesQuarantineKey()).isTrue();
    assertThat(bench.open(sealed)).isEqualTo(AUCTION);
    assertThat(bench.open(sealed, false).valueText()).isEqualTo(without("G"));

    bench.erase("bob");
    for (Event stored : List.of(sealed, bench.seal(AUCTION))) {
      assertThat(bench.open(stored)).isEqualTo(bench.mask(AUCTION, Form.PRODUCED));
      assertThat(bench.open(stored).valueText()).isEqualTo(without("B"));
      assertThat(bench.open(stored, false).valueText()).isEqualTo(without("B", "G"));
      assertThat(bench.open(stored, false).headerText("shredlog-quarantined")).isEqualTo("true");
    }
  }

  @Test
  void destroyingTheQuarantineKeyTakesNobodyElsesValues() {
    Event sealed = bench.seal(AUCTION);
    bench.erased.add(Workbench.QUARANTINE);

    Event opened = bench.open(sealed, false);
    assertThat(opened.valueText()).isEqualTo(without("G"));
    assertThat(opened).isEqualTo(bench.open(sealed, true));
    assertThat(bench.scan(opened, Form.MASKED).findings()).isEmpty();
  }

  @Test
  void onceTheyAreAssignedTheyGoWithTheirOwnerAndNobodyElsesDo() {
    bench.assigned = List.of(Workbench.id("kim"), StreamRules.Assigned.ONLY_UNNAMED);
    Event sealed = bench.seal(AUCTION);
    assertThat(bench.erase("bob").open(sealed, false).valueText()).isEqualTo(without("B"));

    Event opened = bench.erase("kim").open(sealed);
    assertThat(opened.valueText()).isEqualTo(without("B", "G"));
    assertThat(bench.open(bench.seal(opened, Form.MASKED))).isEqualTo(opened);
  }

  @Test
  void anUndeclaredFieldStillWaitsForAnAmendment() {
    assertThat(bench.scan(Event.of(0, null, VALUE.replace("]}", json("],'note':1}")))).sealable())
        .isFalse();
  }
}
