package io.shredlog.policytools;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.policytools.check.CheckReport.FieldReport;
import io.shredlog.records.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A Connect sink that needs keys can't read one that has lost its schema. */
class ConnectKeysTest {
  private static final List<Event> ROWS =
      Tools.many(
          400,
          n ->
              Tools.event(
                  "{\"schema\":{\"type\":\"string\"},\"payload\":\"u%d@example.com\"}"
                      .formatted(n % 40),
                  "{'user_id':'user-%d','email':'u%d@example.com'}",
                  n % 40,
                  n % 40));
  private static final String OWNING =
      "{version: 2, entities: {e: {clear: %s, people: [{id: $.user_id, owns: '%s'}]}}}";

  @Test
  void theCheckWarnsOnlyOfAKeyThatIsOwnedWhole() {
    assertThat(warnedOf(OWNING.formatted("[$]", "key"))).containsExactly("key");
    assertThat(warnedOf(OWNING.formatted("[$, 'key:$']", "key:$.payload"))).isEmpty();
  }

  @Test
  void aDraftKeepsTheSchema() {
    assertThat(warnedOf(Tools.suggest(ROWS))).isEmpty();
  }

  private static List<String> warnedOf(String policy) {
    return Tools.check(policy, ROWS).entities().stream()
        .flatMap(entity -> entity.fields().stream())
        .filter(FieldReport::required)
        .map(FieldReport::path)
        .toList();
  }
}
