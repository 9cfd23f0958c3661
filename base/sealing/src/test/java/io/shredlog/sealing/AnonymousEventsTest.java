package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Which events an entity that is declared anonymous gives to their day. */
class AnonymousEventsTest {
  private static final String POLICY =
      """
      version: 2
      unattributed: quarantine
      not_ids: [guest]
      entities:
        click:
          anonymous: {expire: 30d}
          clear: [key, $.page]
          people:
            - {id: [$.user, key], as: int32, owns: [$.ip]}
            - {id: $.friend, owns: [$.note]}
      """;
  private static final AnonymousKey DAY = new AnonymousKey(0, Duration.ofDays(30).toSeconds());

  private Workbench bench = new Workbench(POLICY);

  private boolean isAnonymous(String key, String json) {
    var copies = Collections.nCopies(300, Event.of(0, key, json.replace('\'', '"')));
    return AnonymousKey.of(EventBatch.of(bench.seal(copies, Form.PRODUCED)), 299)
        .equals(Optional.of(DAY));
  }

  @Test
  void onlyASoundEventWithNoSignOfAnId() {
    assertThat(
            List.of(
                "{'ip':'a'}", "{'user':null,'ip':'a'}", "{'user':'guest','ip':'a','more':null}"))
        .allMatch(json -> isAnonymous(null, json));
    assertThat(
            List.of(
                "{'user':7,'ip':'a'}",
                "{'user':'guest','ip':'a','more':1}",
                "{'ip':'a'",
                "{'ip':'a','ip':'b'}",
                "{'user':{'id':7},'ip':'a'}",
                "{'user':[7],'ip':'a'}",
                "{'friend':8,'ip':'a'}"))
        .noneMatch(json -> isAnonymous(null, json));
    assertThat(isAnonymous("no int32", "{'ip':'a'}")).isFalse();
  }

  @Test
  void notOneWithSomethingElseOnTheWayToAnId() {
    bench =
        new Workbench(
            POLICY.replace("[$.user, key], as: int32", "[$.user.id, '$.row{}.id', 'key:$.id']"));
    assertThat(List.of("null", "{}", "[]", "''", "false", "'guest'", "{'id':null}"))
        .allMatch(user -> isAnonymous(null, "{'user':" + user + ",'ip':'a'}"));
    assertThat(isAnonymous("{}", "{'row':'{}','ip':'a'}")).isTrue();
    assertThat(
            List.of(
                "{'user':7,'ip':'a'}",
                "{'user':'ada','ip':'a'}",
                "{'user':[{'id':7}],'ip':'a'}",
                "[{'user':{'id':7},'ip':'a'}]",
                "'{\\'user\\':{\\'id\\':7}}'",
                "{'row':{'id':7},'ip':'a'}",
                "{'row':'id=7','ip':'a'}"))
        .noneMatch(json -> isAnonymous(null, json));
    assertThat(List.of("7", "ada", "[{\"id\":7}]"))
        .noneMatch(key -> isAnonymous(key, "{'ip':'a'}"));
  }

  @Test
  void anAssignedEventStaysItsOwners() {
    bench.assigned = List.of(Workbench.id("7"));
    assertThat(isAnonymous(null, "{'ip':'a'}")).isFalse();
  }

  @Test
  void anIdSaysItsDayAndLife() {
    var key = new AnonymousKey(60_000, Duration.ofDays(36_525).toSeconds());
    assertThat(AnonymousKey.of(key.id())).contains(key);
    assertThat(AnonymousKey.of(new KeyId(0, 0))).isEmpty();
  }

  @Test
  void anAmendmentMayDeclareItButNotChangeItOrQuietlyFindMoreIds() {
    Policy before = Policy.parse(POLICY.replace("- {id: $.friend", "# "));
    before.checkAmends(Policy.parse(before.text().replace("anonymous:", "# ")));
    assertThatThrownBy(() -> Policy.parse(before.text().replace("30d", "1d")).checkAmends(before))
        .hasMessageContaining("how long anonymous events");
    assertThat(
            Policy.parse(before.text().replace("key], as", "key, $.uid], as"))
                .effectOn(before)
                .reattribution())
        .contains("sealed as anonymous");
    assertThatThrownBy(() -> Policy.parse(POLICY.replace("30d", "30"))).hasMessageContaining("30d");
  }
}
