package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which policies a compacted stream may have. */
class KeyRuleTest {
  private static final String BY_KEY = "{people: [{id: key, owns: [key, $]}]}";
  private static final String TOMBSTONES = "no_value: {people: [{id: key}]}";

  private static Policy of(String entities) {
    return Policy.parse("version: 2\ntype: $.type\nentities: {" + entities + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a: {clear: [key], people: [{id: $.x, owns: [$.y]}, {id: $.z}]}, b: {clear: [key, $]}",
        "a: " + BY_KEY + ", " + TOMBSTONES,
        "a: {anonymous: {expire: 30d}, clear: [key], people: [{id: $.user}]}",
        "a: {clear: [key], people: [{id: key:$.id, owns: [$]}]}, no_value: {clear: [key]}",
        "a: {clear: [key:$.shop], people: [{id: key:$.email, kind: email, owns: [$]}]}, no_value: {clear: [key:$.shop], people: [{id: key:$.email, kind: email}]}"
      })
  void aKeyIsClearOrHasOneOwnerWhoIsNamedInIt(String entities) {
    assertThatCode(of(entities)::requireCompactable).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a: " + BY_KEY + "|nobody owns a tombstone's key",
        "a: {people: [{id: $.id, owns: [key, $]}]}, "
            + TOMBSTONES
            + "|does not find its one owner there",
        "a: {people: [{id: [key, $.id]}]}, " + TOMBSTONES + "|does not find its one owner there",
        "a: {clear: [key:$.order], people: [{id: $.id}]}|does not find its one owner there",
        "a: {people: [{id: key}, {id: $.seller}]}, " + TOMBSTONES + "|has several people",
        "a: "
            + BY_KEY
            + ", b: {clear: [key], people: [{id: key}]}, "
            + TOMBSTONES
            + "|different rules",
        "a: " + BY_KEY + ", no_value: {people: [{id: key, kind: other}]}|different rules",
        "a: {anonymous: {expire: 30d}, people: [{id: key:$.user}]}, no_value: {anonymous: {expire: 30d}, people: [{id: key:$.user}]}|takes anonymous events",
        "a: {clear: [key, $]}, " + TOMBSTONES + "|tombstone's key is not clear"
      })
  void anyOtherIsRefusedWithTheCause(String entities, String cause) {
    assertThatThrownBy(of(entities)::requireCompactable).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id: key, drop_last: 12",
        "id: key, as: bytes, drop_last: 0",
        "id: header:id, as: bytes, drop_last: 1"
      })
  void onlyABinaryRecordKeyIsShortened(String person) {
    assertThatThrownBy(() -> of("a: {people: [{" + person + "}]}"))
        .hasMessageContaining("drop_last");
  }
}
