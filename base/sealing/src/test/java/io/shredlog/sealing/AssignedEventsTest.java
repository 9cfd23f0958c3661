package io.shredlog.sealing;

import static io.shredlog.sealing.IdsAndOwnersTest.json;
import static io.shredlog.sealing.Workbench.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An assigned event is its people's, whatever a later policy makes of it. */
class AssignedEventsTest {
  private static final String POLICY =
      """
      version: 2
      entities:
        delivery:
          clear: [key, $.buyer, $.seller]
          people:
            - {id: $.buyer, owns: [$.note, "$.stops[*]"]}
            - {id: $.seller}
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'buyer':'ada','note':'secret'}",
        // So dense with holes that they are found again when it is written.
        "{'buyer':'ada','note':'secret','stops':[1,2,3,4,5,6,7,8,9,1,2,3,4,5,6,7,8,9]}",
        "{'note':'secret'}",
        "{'buyer':'ada','seller':'bob','extra':'secret'}",
        "{'buyer':'ada','note':'secret"
      })
  void allThatIsPersonalGoesWithTheAssignedPerson(String value) {
    var bench = new Workbench(POLICY);
    bench.assigned = List.of(id("kim"));
    Event event = Event.of(0, "k", json(value));

    assertThat(bench.scan(event).findings()).isEmpty();
    assertThat(bench.plan.names(0, id("kim"))).isTrue();
    Event sealed = bench.seal(event);
    assertThat(bench.open(sealed, false)).isEqualTo(event);

    Event opened = bench.erase("kim").open(sealed);
    assertThat(String.valueOf(opened.valueText())).doesNotContain("secret");
    assertThat(bench.mask(event, Form.PRODUCED)).isEqualTo(opened);
  }
}
