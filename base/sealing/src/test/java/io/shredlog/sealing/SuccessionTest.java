package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuccessionTest {
  private static final String ORDER =
      """
      type: $.type
      entities:
        order:
          clear: [$.type, $.courier, $.city]
          people:
            - {id: $.buyer, owns: [$.seller, $.gift, key, "header:to", "$.bids[*].by"]}
      """;
  private static final Policy FIRST = Policy.parse(ORDER);

  private static Policy cityOwnedBy(String id) {
    return Policy.parse(
        """
        type: $.type
        entities:
          order:
            clear: [$.type]
            people:
              - {id: "%s", owns: ["%s"]}
        """
            .formatted(id, id.contains("*") ? "$.bids[*].city" : "$.city"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"$.buyer", "$.courier"})
  void anIdThatWasClearOrItsOwnPersonsMayOwnMore(String id) {
    assertThatCode(() -> cityOwnedBy(id).checkSucceeds(FIRST)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"$.seller", "$.gift.to", "key", "header:to", "$.bids[*].by"})
  void anIdThatWasSealedAsSomeoneElsesIsRefused(String id) {
    assertThatThrownBy(() -> cityOwnedBy(id).checkSucceeds(FIRST))
        .hasMessageContainingAll("order", "$.buyer", "can't name someone else");
  }

  @Test
  void renamingTheEntityOrMovingTheTypeChangesNothing() {
    Policy untyped = Policy.parse(ORDER.replace("type: $.type\n", "").replace("order:", "event:"));
    Policy moved =
        Policy.parse(ORDER.replace("type: $.type", "type: header:t").replace("order:", "sale:"));
    for (Policy first : List.of(untyped, moved)) {
      assertThatThrownBy(() -> cityOwnedBy("$.seller").checkSucceeds(first))
          .hasMessageContaining("can't name someone else");
    }
  }

  @Test
  void aPolicySealsAsMuchAsAnotherUnlessItLeavesMoreClearOrFindsFewerPeople() {
    String cityUndeclared = ORDER.replace(", $.city]", "]");
    for (String version : List.of("", "version: 2\n")) {
      Policy first = Policy.parse(version + ORDER);
      Policy owned = Policy.parse(version + cityUndeclared.replace("$.gift", "$.gift, $.city"));
      Policy undeclared = Policy.parse(version + cityUndeclared);
      Policy couriers =
          Policy.parse(version + cityUndeclared + "      - {id: $.courier, owns: [$.city]}");

      assertThat(List.of(first, owned, undeclared, couriers))
          .allMatch(policy -> policy.sealsAsMuchAs(policy) && policy.sealsAsMuchAs(first));
      assertThat(List.of(owned, undeclared, couriers)).noneMatch(first::sealsAsMuchAs);
      assertThat(owned.sealsAsMuchAs(couriers)).isFalse();
    }
  }

  @Test
  void idsThatIgnoredCaseGoOnIgnoringIt() {
    assertThatThrownBy(() -> FIRST.checkSucceeds(Policy.parse(ORDER + "ids: ignore-case")))
        .hasMessageContaining("ignore-case");
  }
}
