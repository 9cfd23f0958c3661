package io.shredlog.policytools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.formats.SchemaCompiler;
import io.shredlog.policytools.check.PolicyChecker;
import io.shredlog.policytools.suggest.Drafter;
import io.shredlog.policytools.suggest.TypeFinder;
import io.shredlog.policytools.survey.Survey;
import io.shredlog.policytools.survey.Surveyor;
import io.shredlog.records.Event;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.policy.FieldPath;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Schemas;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Drafts of streams in a schema registry's framing. */
class FramedDraftTest {
  private static final Map<Integer, Schema> HELD =
      Map.of(
          1, avro("'string'"),
          2,
              avro(
                  "{'type':'record','name':'shop.Login','fields':[{'name':'email','type':'string'}]}"));
  private static final Schemas SCHEMAS = id -> HELD.get(id.number());

  private static Schema avro(String text) {
    return SchemaCompiler.compile(Schema.Format.AVRO, text.replace('\'', '"'), List.of());
  }

  private static byte[] framed(int schema, String text) {
    return ByteBuffer.allocate(6 + text.length())
        .put((byte) 0)
        .putInt(schema)
        .put((byte) (2 * text.length()))
        .put(text.getBytes(UTF_8))
        .array();
  }

  private static Event login(int schema, int number) {
    int user = number % 40;
    return new Event(
        0, 0, framed(1, "user-" + user), framed(schema, "u" + user + "@example.com"), List.of());
  }

  private static Survey survey(List<Event> events, Policy policy, List<FieldPath> types) {
    var surveyor = new Surveyor(Tools.HASHER, policy, types, SCHEMAS);
    surveyor.read(Tools.batch(events, 0, events.size()), Form.PRODUCED, 0);
    return surveyor.survey().finish();
  }

  private static Policy draft(List<Event> events) {
    List<FieldPath> types = TypeFinder.find(survey(events, null, List.of()));
    return Policy.parse(
        Drafter.draft(
            survey(events, null, types), types, tried -> survey(events, tried, List.of())));
  }

  @Test
  void aTopicThatMovedFromJsonToAvroGetsRulesForBothAndAnIdFromItsFramedKey() {
    List<Event> events =
        Tools.many(
            400,
            n ->
                n >= 100
                    ? login(2, n)
                    : Tools.event(
                        null,
                        "{'type':'visit','user_id':'user-%d','email':'u%d@example.com'}",
                        n % 40,
                        n % 40));

    Policy policy = draft(events);

    assertThat(policy.text())
        .contains(
            "type: [schema, $.type]",
            "shop.Login:",
            "visit:",
            "- id: key\n        as: schema\n        owns: [$.email]");
    policy.requireSafeDefaults();
    assertThat(PolicyChecker.check(policy, survey(events, policy, List.of())).coverage()).isOne();
  }

  @Test
  void aMissingSchemaIsAGuessInTheDraftAndFailsTheCheck() {
    List<Event> events = Tools.many(400, n -> login(n == 399 ? 9 : 2, n));

    Policy policy = draft(events);

    assertThat(policy.unsure().getFirst()).contains("lacks schema 9");
    assertThat(PolicyChecker.check(policy, survey(events, policy, List.of())).failure(false))
        .hasValueSatisfying(why -> assertThat(why).contains("lacks schema 9"));
  }

  /** Keys of which one in ten happens to be the string "abcd" under schema 1. */
  private static List<Event> binaryKeys() {
    return Tools.many(
        400,
        n -> {
          byte[] key = framed(1, "abc" + n % 40 / 10);
          key[0] = (byte) (n % 10);
          return new Event(0, 0, key, login(2, n).value(), List.of());
        });
  }

  @Test
  void binaryKeysOfWhichSomeSeemFramedAreDraftedAsBytesAndOtherwiseFailTheCheck() {
    Policy draft = draft(binaryKeys());
    assertThat(draft.text()).contains("- id: key\n        as: bytes");
    assertThat(draft.unsure()).anyMatch(line -> line.contains("read as a schema's"));

    String policy =
        "{version: 2, type: schema, entities: {shop.Login: {people: [{id: key, owns: $}]}}}";
    assertThat(failure(policy, binaryKeys(), false)).contains("Give the id `as: bytes`");
    assertThat(failure(policy.replace("key,", "key, as: bytes,"), binaryKeys(), true)).isEmpty();
  }

  @Test
  void framedKeysThatThePolicyDoesNotDecodeFailAStrictCheck() {
    String policy = "{version: 2, entities: {login: {people: [{id: key, owns: $}]}}}";
    assertThat(failure(policy, Tools.many(400, n -> login(2, n)), true))
        .contains("List `schema` under `type`");
  }

  private static String failure(String text, List<Event> events, boolean strict) {
    Policy policy = Policy.parse(text);
    return PolicyChecker.check(policy, survey(events, policy, List.of()))
        .failure(strict)
        .orElse("");
  }
}
