package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.sealing.policy.Amendment;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What amendments and second migrations make of version 2 and of paths into keys and strings. */
class AmendingNewRulesTest {
  private static Policy policy(String version, String entities) {
    return Policy.parse("version: " + version + "\ntype: header:t\nentities: {" + entities + "}");
  }

  private static void check(ThrowingCallable change, String refusal) {
    if (refusal == null) {
      assertThatCode(change).doesNotThrowAnyException();
    } else {
      assertThatThrownBy(change).hasMessageContaining(refusal);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          1 | e: {clear: [$.a]} | e: {clear: [$.a.**]} |
          1 | e: {clear: [$.a]} | e: {clear: [$.a]} | was clear
          2 | e: {clear: [$.a]} | e: {clear: [$.a.**]} |
          2 | e: {clear: [$.a.**]} | e: {clear: [$.a]} | was clear
          2 | e: {clear: [$.a]} | e: {clear: [$.a], people: [{id: key, owns: $.a.b}]} |
          2 | e: {clear: [$.a]} | e: {clear: [$.a], people: [{id: key, owns: '$.a[*]'}]} | was clear
          2 | e: {clear: [$.a.**]} | e: {clear: [$.a.**], people: [{id: key, owns: $.a.b}]} | was clear
          2 | e: {} | e: {people: [{id: key:$.id, owns: '$.a{}.b'}]} |
          2 | e: {clear: [key]} | e: {clear: [key], people: [{id: $.id, owns: key:$.b}]} | was clear
          2 | e: {clear: [$.a]} | e: {clear: [$.a], people: [{id: key, owns: '$.a{}.b'}]} | was clear
          2 | e: {people: [{id: key, owns: '$.a{}.b'}]} | e: {clear: [$.a], people: [{id: key}]} | no longer
          2 | e: {people: [{id: key}]} | e: {people: [{id: key, as: int32}]} | changes the person
          2 | e: {} | e: {}, '*': {clear: [$]} |
          2 | '*': {clear: [$.a]} | '*': {clear: [$.a]}, e: {clear: [$.a, $.b]} |
          2 | '*': {clear: [$.a]} | '*': {clear: [$.a]}, e: {} | was clear
          """)
  void amendmentOnlyDeclaresWhatWasUndeclared(
      String version, String before, String after, String refusal) {
    check(() -> policy("2", after).checkAmends(policy(version, before)), refusal);
  }

  /** The people in Avro and Protobuf would be unknown again, and so no longer masked. */
  @Test
  void amendmentCannotStopReadingFraming() {
    String entity = "e: {clear: [$.id], people: [{id: $.id, owns: $.name}]}";
    check(() -> policy("1", entity).checkAmends(policy("2", entity)), "version: 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          e: {people: [{id: key}]} | e: {people: [{id: key, as: int64}]} | the `as`
          e: {people: [{id: key}]} | e: {people: [{id: key, kind: buyer}]} | the `kind`
          '*': {people: [{id: key}]}, e: {people: [{id: key, kind: c}]} | '*': {people: [{id: key}]} | the `kind`
          e: {clear: [key, $.a]} | e: {people: [{id: [key:$.id, '$.a{}.id']}]} |
          e: {people: [{id: $.id, owns: key}]} | e: {people: [{id: key:$.id}]} | is sealed as
          e: {people: [{id: key, owns: $.a}]} | e: {people: [{id: '$.a{}.id'}]} | is sealed as
          '*': {people: [{id: key, owns: $.a}]} | e: {people: [{id: $.a}]} | is sealed as
          e: {people: [{id: key, owns: $.a}]} | '*': {people: [{id: $.a}]} | is sealed as
          """)
  void secondMigrationCannotTakeAnIdFromAnothersValues(
      String before, String after, String refusal) {
    check(() -> policy("2", after).checkSucceeds(policy("2", before)), refusal);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          e: {people: [{id: key}]} | e: {people: [{id: key, owns: $.a}]} | false | false
          e: {people: [{id: key}]} | e: {people: [{id: [key, $.a]}]} | false | false
          e: {people: [{id: key}]} | e: {people: [{id: key}, {id: $.a}]} | true | false
          e: {people: [{id: key}, {id: $.a}]} | e: {people: [{id: key}, {id: [$.a, $.b]}]} | true | false
          e: {} | e: {people: [{id: key}]} | false | false
          e: {clear: [key]} | e: {clear: [key]}, no_value: {people: [{id: key}]} | true | false
          e: {clear: [key]} | e: {clear: [key]}, f: {people: [{id: key}]} | true | true
          e: {clear: [key]} | e: {clear: [key]}, f: {clear: [key], people: [{id: key}]} | false | true
          '*': {people: [{id: key}]} | '*': {people: [{id: key}]}, f: {people: [{id: key}]} | false | true
          """)
  void amendmentSaysWhatItMeansForSealedEvents(
      String before, String after, boolean reattributes, boolean retypes) {
    Amendment.Effect effect = policy("2", after).effectOn(policy("2", before));
    assertThat(effect.reattribution() != null).isEqualTo(reattributes);
    assertThat(effect.retypes()).isEqualTo(retypes);
  }
}
