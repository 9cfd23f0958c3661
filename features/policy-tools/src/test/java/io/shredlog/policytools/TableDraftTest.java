package io.shredlog.policytools;

import static io.shredlog.policytools.Tools.event;
import static io.shredlog.policytools.Tools.many;
import static io.shredlog.policytools.Tools.survey;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.policytools.check.TableCheck;
import io.shredlog.policytools.suggest.Drafter;
import io.shredlog.records.Event;
import io.shredlog.sealing.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drafts for compacted streams, whose history may have no tombstone yet. */
class TableDraftTest {
  private static final String CUSTOMER =
      "{'customer_id':%d,'name':'Ada %<d','email':'c%<d@example.com'}";

  private static Policy suggest(List<Event> events) {
    return Policy.parse(
        Drafter.draft(
            survey(events, null, List.of()),
            List.of(),
            tried -> survey(events, tried, List.of()),
            List.of(),
            true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"c%d@example.com", "{\"email\":\"c%d@example.com\"}"})
  void anAddressInTheKeyIsSealedInTombstonesToo(String key) {
    List<Event> rows =
        many(900, n -> event(key.formatted(1000 + n % 300), CUSTOMER, 1000 + n % 300));
    Policy draft = suggest(rows);

    assertThat(TableCheck.breach(draft)).as(draft.text()).isEmpty();
    assertThat(TableCheck.effect(draft)).contains("keys are sealed");
    List<Event> theirs = List.of(rows.get(7), Event.of(0, key.formatted(1007), null));
    assertThat(Tools.masked(draft.text(), theirs, "c1007@example.com"))
        .as(draft.text())
        .doesNotContain("@", "Ada");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%d", "{\"customer_id\":%d}", "{\"id\":%d}", "{\"order_id\":5%2$d}"})
  void aMadeUpKeyIsClearAsAWhole(String key) {
    Policy draft =
        suggest(many(900, n -> event(key.formatted(1000 + n % 300, n), CUSTOMER, 1000 + n % 300)));

    assertThat(TableCheck.breach(draft)).as(draft.text()).isEmpty();
    assertThat(TableCheck.effect(draft)).contains("keys are clear");
  }

  @Test
  void aDraftThatBreaksTheRuleSaysWhatToChange() {
    String sale = "{'buyer_id':%d,'buyer_name':'Ada %<d','seller_id':%d,'seller_name':'Ben %<d'}";
    Policy draft =
        suggest(many(900, n -> event("c" + n % 300 + "@example.com", sale, n % 300, 500 + n % 70)));

    assertThat(draft.unsure())
        .as(draft.text())
        .anyMatch(line -> line.contains("List `key` as clear"));
  }
}
