package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.keeper.ErasureState;
import io.shredlog.records.Event;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.sealing.schema.Schema;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stock decoder can read what is left of an event, at every step of a migration. */
class ServedBlanksTest {
  @Test
  void aFieldThatAConnectSchemaRequiresIsEmpty() {
    String row = "{\"schema\":{\"type\":\"string\"},\"payload\":\"%s\"}";

    assertServedThroughout(
        new Quayside(160, 1),
        "{version: 2, entities: {e: {clear: [key, $], people: [{id: key, owns: $.payload}]}}}",
        Event.of(0, "7", row.formatted("Ada")),
        Event.of(0, "7", row.formatted("")).value());
  }

  /** A key that is the person's as a whole may have her in its schema, so none of it can stay. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [$, 'key:$'] | key:$.payload | {"schema":{"type":"string"},"payload":""}
          [$]          | key           |
          """)
  void aConnectKeyKeepsItsSchemaUnlessThatIsPersonal(String clear, String owned, String left) {
    var quayside = new Quayside(162, 1);
    String key = "{\"schema\":{\"type\":\"string\"},\"payload\":\"Ada\"}";
    quayside.declare("app", Reads.OPEN);
    quayside
        .readers(
            "{version: 2, entities: {e: {clear: %s, people: [{id: $.id, owns: '%s'}]}}}"
                .formatted(clear, owned))
        .writers()
        .append(0, List.of(Event.of(0, key, "{\"id\":7}")));

    quayside.erase(ErasureState.ERASED, "7");

    assertThat(quayside.read("app", 0, 0).getFirst().key()).isEqualTo(Event.of(0, left, "").key());
  }

  @Test
  void anErasedBooleanKeyHidesNoOtherEntry() {
    var quayside = new Quayside(161, 1);
    String text = "syntax = 'proto3'; message E { map<bool, string> m = 1; }";
    quayside.call(
        SchemaRoutes.ADD, new Definition(1, null, Schema.Format.PROTOBUF, text, null, null, null));
    byte[] value = HexFormat.of().parseHex("000000000100" + "0a050800120131" + "0a050801120137");

    assertServedThroughout(
        quayside,
        "{version: 2, entities: {e: {clear: [$], people: [{id: '$.m.*', owns: '$.m.*~'}]}}}",
        new Event(0, 0, null, value, List.of()),
        value);
  }

  private static void assertServedThroughout(
      Quayside quayside, String policy, Event sent, byte[] expected) {
    quayside.declare("app", Reads.OPEN).append(0, List.of(sent));
    quayside.readers(policy).writers().append(0, List.of(sent));
    quayside.erase(ErasureState.ERASED, "7");
    assertThat(quayside.read("app", 0, 0)).map(Event::value).containsExactly(expected, expected);

    assertThat(quayside.backfill().cutover().retire().mismatches()).isZero();
    assertThat(quayside.read("app", 0, 0))
        .allMatch(event -> event.headerText("shredlog-erased") != null)
        .map(Event::value)
        .containsExactly(expected, expected);
  }
}
