package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GivenPolicyTest {
  private static final String BARE = "entities:\n  order:\n    clear: [$.status]\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        BARE,
        "entities:\n  order:\n    clear: [$.status] # no line end",
        "\uFEFF# \uD83D\uDE00\r\nentities:\r\n  order:\r\n    clear: [$.status]\r\n",
        "%YAML 1.2\n---\n  entities:\n    order:\n      clear:\n      - $.status\n...\n# end\n",
        "entities:\n  order:\n    clear: [$.status]\n# version: 1\n\n   ",
        "entities:\n  order:\n    clear: [$.status]\nnot_ids:",
        "entities:\n  order:\n    clear: >-\n      $.status",
        "\uFEFF# \uD83D\uDE00\n{ entities: {order: {clear: [$.status]}}}",
        "{\n\"entities\": {\"order\": {\"clear\": [\"$.status\"]}}}"
      })
  void aNewPolicyWithNoVersionIsStoredAsVersionTwo(String text) {
    Policy stored = Policy.parse(Policy.given(text).text());

    assertThat(stored.version()).isEqualTo(2);
    assertThat(stored.types()).isEqualTo(Policy.parse(text).types());
    assertThat(Policy.given(text, stored.text()).text()).isEqualTo(stored.text());
  }

  @Test
  void aPresentPolicyAndAStatedVersionKeepTheirMeaning() {
    assertThat(Policy.given(BARE, null, BARE).text()).isEqualTo(BARE);
    assertThat(Policy.given("version: 1\n" + BARE).version()).isOne();
    assertThat(Policy.given("<<: {version: 1}\n" + BARE).version()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type:\u00a0$.type\n" + BARE,
        "type\u202f: $.type\n" + BARE,
        "version: 2\u00a0\n" + BARE,
        "entities:\u00a0\n  order:\n    clear: [$.status]\n"
      })
  void aNoBreakSpaceIsNamedByItsLine(String text) {
    assertThatThrownBy(() -> Policy.given(text)).hasMessageContaining("Line 1 has a no-break");
  }

  @Test
  void anAmendmentHasTheVersionOfWhatItAmends() {
    String amended = BARE + "# amended\n";
    assertThat(Policy.amending(amended, BARE).version()).isOne();
    assertThat(Policy.amending(amended, Policy.given(BARE).text()).version()).isEqualTo(2);
  }
}
