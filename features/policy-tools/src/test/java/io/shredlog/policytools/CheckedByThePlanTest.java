package io.shredlog.policytools;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A check says what the sealer does, where that is not what a field's rule alone suggests. */
class CheckedByThePlanTest {
  private static List<String> fates(String entity, Event... events) {
    return Tools.check("{version: 2, entities: {e: " + entity + "}}", List.of(events))
        .entities()
        .getFirst()
        .fields()
        .stream()
        .map(field -> field.path() + " " + field.fate() + " " + field.values())
        .toList();
  }

  @Test
  void textWhereJsonShouldBeIsNotClear() {
    String entity = "{clear: [$.id, $.row.**], people: [{id: $.id, owns: ['$.row{}.email']}]}";
    assertThat(
            fates(
                entity,
                Tools.event(null, "{'id':1,'row':'not JSON'}"),
                Tools.event(null, "{'id':1,'row':7}")))
        .containsExactly("$.id CLEAR 2", "$.row CLEAR 1", "$.row UNDECLARED 1");
  }

  @Test
  void whatTheRulesSealIsSealedInEveryPartOfARecord() {
    String entity =
        "{clear: [key:$.shop, '$.row{}.n'], people: [{id: key:$.id, owns: ['header:ip', '$.row{}.tags', '$.m.*']}]}";
    Event event =
        Tools.event("{\"id\":1,\"shop\":2}", "{'row':'{\\'n\\':1,\\'tags\\':[5]}','m':{'a b':3}}");
    assertThat(fates(entity, event.withHeader("ip", "x")))
        .contains(
            "key:$.id SEALED 1",
            "key:$.shop CLEAR 1",
            "header:ip SEALED 1",
            "$.row{}.n CLEAR 1",
            "$.row{}.tags SEALED 1",
            "$.m['a b'] SEALED 1")
        .doesNotContain("$.row{}.tags[*] CLEAR 1", "$.m['a b'] CLEAR 1");
  }
}
