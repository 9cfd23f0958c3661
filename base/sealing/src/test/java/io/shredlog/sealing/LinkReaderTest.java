package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.policy.Amendment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkReaderTest {
  private static String policy(String clear, String person) {
    return "{version: 2, not_ids: [n/a], entities: {e: {clear: [%s], people: [{%s}]}}}"
        .formatted(clear, person);
  }

  private static List<String> linksIn(Workbench bench, Event sealed) {
    var links = new ArrayList<String>();
    new LinkReader(bench.rules)
        .read(
            EventBatch.of(List.of(bench.open(sealed))),
            0,
            "e",
            (_, person, other) -> links.add(person.text() + ">" + other.text()));
    return links;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $.x                | "a\\u0040b"               | 17>a@b
          $.x                | 1.0e2                    | 17>100
          $.x                | ["a",null,"","n/a",[1],2] | 17>a 17>2
          $.x                | {"id":1}                 |
          $.x                | true                     |
          $.x, kind: phone   | 5                        | 17>phone:5
          '$.x[*].id'        | [{"id":1},{},{"id":"b"}] | 17>1 17>b
          '$.x.*'            | {"a":1,"b":2}            | 17>1 17>2
          '$.x{}.id'         | "{\\"id\\":3}"             | 17>3
          """)
  void anIdIsSpeltAsItWouldBeIfItNamedSomeone(String path, String json, String expected) {
    var bench =
        new Workbench(
            policy("$.u", "id: $.u, owns: [$.x], also_known_as: {id: %s}".formatted(path)));
    Event sealed = bench.seal(Event.of(0, null, "{\"u\":17,\"x\":" + json + "}"));

    assertThat(String.join(" ", linksIn(bench, sealed)))
        .isEqualTo(expected == null ? "" : expected);
    assertThat(linksIn(bench.erase("17"), sealed)).isEmpty();
  }

  @Test
  void eitherEndMayBeInTheKeyOrAHeader() {
    String person = "id: [$.u, key], kind: k, as: int32, owns: [$.x]";
    var bench = new Workbench(policy("'header:h'", person + ", also_known_as: [{id: 'header:h'}]"));
    byte[] key = ByteBuffer.allocate(4).putInt(7).array();
    var headers = List.of(new Event.Header("h", "\"s\"".getBytes(UTF_8)));

    assertThat(linksIn(bench, bench.seal(new Event(0, 0, key, "{}".getBytes(UTF_8), headers))))
        .containsExactly("k:7>s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $.u, $.x | id: $.u, also_known_as: [{id: $.x}]                        | would outlast
          $.u      | id: $.u, also_known_as: [{id: $.x}]}, {id: $.x             | would outlast
          key      | id: $.u, also_known_as: [{id: $.x}]                        | has no rule
          key      | id: $.u, also_known_as: [{id: $.u}]                        | own id
          key      | id: '$.u[*]', also_known_as: [{id: key}]                   | has a *
          key      | id: $.u, owns: [$.x], also_known_as: [{id: '$.x.*~'}]      | a value at a path
          key      | id: $.u, owns: [$.x], also_known_as: [{id: $.x, within: 3}] | forever
          key      | id: $.u, owns: [$.x], also_known_as: [{kind: a}]           | 'id' is missing
          """)
  void aLinkThatCouldNotBeFollowedOrErasedIsRefused(String clear, String person, String message) {
    assertThatThrownBy(() -> Policy.parse(policy(clear, person))).hasMessageContaining(message);
  }

  @Test
  void addingOrRemovingALinkIsAnAmendmentThatChangesNothingStored() {
    Policy plain = Policy.parse(policy("", "id: $.u, owns: [$.x]"));
    Policy linked = Policy.parse(policy("", "id: $.u, owns: [$.x], also_known_as: [{id: $.x.y}]"));

    linked.checkAmends(plain);
    plain.checkAmends(linked);
    assertThat(List.of(linked.effectOn(plain), plain.effectOn(linked)))
        .containsOnly(Amendment.Effect.NONE);
  }

  @Test
  void aSifterCanPickStrangersEventsOfSomeTypes() {
    var bench = new Workbench(policy("", "id: $.u"));
    Event event = Event.of(0, null, "{\"u\":1}");
    for (String type : List.of("e", "other")) {
      var sifter = new Sifter(bench.rules, _ -> false, Set.of(type));
      assertThat(sifter.pick(EventBatch.of(List.of(event)), Form.PRODUCED).get(0))
          .isEqualTo(sifter.pick(EventBatch.of(List.of(bench.seal(event))), Form.SEALED).get(0))
          .isEqualTo(type.equals("e"));
    }
  }
}
