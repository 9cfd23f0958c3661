package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.json.JsonText;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random policies against random events. A small vocabulary makes their paths meet often. */
class SealingPropertiesTest {
  private static final Pattern SCALAR = Pattern.compile("(?<=: )(\"[^\"]*\"|[\\w.]+)");
  private static final String[] NAMES = {"a", "b", "c"};
  static final String[] PEOPLE = {"1", "2", "3", "a", "b", "k:1", "k:2", "k:a"};

  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void sealingMaskingAndOpeningAgreeUnderAnyErasures(@ForAll long seed) {
    var random = new Random(seed);
    String policy = policy(random);
    for (int i = 0; i < 10; i++) {
      var bench = new Workbench(policy);
      Event event = event(random);
      String context = policy + show(event);

      Event sealed = bench.seal(event);
      String type = bench.plan.type(0);
      assertSame(bench.open(sealed), withMarksRenamed(event), context);
      assertThat(bytesOf(sealed)).as(context).doesNotContain("undeclared_header");

      bench.erase(pick(random, PEOPLE));
      Event masked = bench.mask(event, Form.PRODUCED);
      assertSame(bench.open(sealed), masked, context);
      Event sealedLate = bench.seal(event);
      Event sealedFromMasked = bench.seal(masked, Form.MASKED);
      assertThat(bench.plan.type(0)).as(context).isEqualTo(type);

      bench.erase(pick(random, PEOPLE), pick(random, PEOPLE));
      Event expected = bench.mask(event, Form.PRODUCED);
      assertSame(bench.open(sealed), expected, context);
      assertSame(bench.open(sealedLate), expected, context);
      assertSame(bench.mask(masked, Form.MASKED), expected, context);
      assertSame(bench.open(sealedFromMasked), expected, context);
    }
  }

  /** With JSON in keys and strings, type lists and the catch-all, in either version. */
  @Property(tries = 2000, seed = "4", shrinking = ShrinkingMode.OFF)
  void theyAlsoAgreeAcrossTheWholeLanguage(@ForAll long seed) {
    var random = new Random(seed);
    String policy = widePolicy(random);
    var taught = new Workbench(policy);
    for (int i = 0; i < 10; i++) {
      var bench = new Workbench(policy);
      Event event = wideEvent(random);
      String context = policy + show(event);
      if (!bench.scan(event).sealable()) {
        assertThat(bench.rules.policy().version()).as(context).isEqualTo(2);
        continue;
      }
      Event sealed = bench.seal(event);
      String type = bench.plan.type(0);
      assertSame(taught.seal(event), sealed, context);
      assertSame(bench.open(sealed), withMarksRenamed(event), context);

      Event masked = bench.erase(pick(random, PEOPLE)).mask(event, Form.PRODUCED);
      assertSame(bench.open(sealed), masked, context);
      Event sealedFromMasked = bench.seal(masked, Form.MASKED);
      assertThat(bench.plan.type(0)).as(context).isEqualTo(type);

      Event expected =
          bench.erase(pick(random, PEOPLE), pick(random, PEOPLE)).mask(event, Form.PRODUCED);
      assertSame(bench.open(sealed), expected, context);
      assertSame(bench.mask(masked, Form.MASKED), expected, context);
      assertSame(bench.open(sealedFromMasked), expected, context);
    }
  }

  /** Also, the search after an upgrade finds just what release 0.4.0 sealed otherwise. */
  @Property(tries = 300, seed = "9", shrinking = ShrinkingMode.OFF)
  void ignoringCaseMovesNoValueToAnotherPurpose(@ForAll long seed) {
    var random = new Random(seed);
    String policy =
        """
        version: 2
        entities:
          sale:
            clear: [$.id]
            people:
              - {id: $.id, purpose: ads, owns: [$.likes]}
              - {id: $.id, owns: [$.name]}
        """
            + (random.nextBoolean() ? "" : "      - {id: $.id, purpose: tax, owns: [$.bill]}\n");
    var members = new ArrayList<>(List.of("\"id\":\"ada\""));
    for (String name : List.of("likes", "name", "bill", "phone")) {
      if (random.nextInt(4) > 0) {
        members.add(random.nextInt(members.size() + 1), "\"" + name + "\":1");
      }
    }
    Event event = Event.of(0, null, "{" + String.join(",", members) + "}");
    var exact = new Workbench(policy);
    var blind = new Workbench(policy + "ids: ignore-case");
    Event sealedExactly = exact.seal(event);
    Event sealedBlindly = blind.seal(event);
    blind.release = Release.V0_4;
    Event sealedEarlier = blind.seal(event);
    assertThat(blind.isMisplaced(sealedBlindly)).isFalse();
    assertThat(blind.isMisplaced(sealedEarlier))
        .as(show(event))
        .isEqualTo(!sealedEarlier.equals(sealedBlindly));

    for (UnaryOperator<KeyId> key :
        List.<UnaryOperator<KeyId>>of(
            own -> own, new Purpose("ads")::idOf, new Purpose("tax")::idOf)) {
      exact.erased.clear();
      exact.erased.add(key.apply(Workbench.id("ada")));
      blind.erased.clear();
      blind.erased.add(key.apply(Workbench.HASHER.hashIgnoringCase(PersonId.parse("ada"))));
      assertSame(blind.open(sealedBlindly), exact.open(sealedExactly), show(event));
    }
  }

  /** Here pieces are met again, with other holes and scalars than they were learnt with. */
  @Property(tries = 300, seed = "5", shrinking = ShrinkingMode.OFF)
  void blockOfManyEventsGivesBackTheirExactBytes(@ForAll long seed) {
    var random = new Random(seed);
    boolean wide = random.nextBoolean();
    var bench = new Workbench(wide ? widePolicy(random) : policy(random));
    if (random.nextBoolean()) {
      bench.erase(pick(random, PEOPLE));
    }
    var events = new ArrayList<Event>();
    for (long offset = 0; offset < 150; offset += 1L + random.nextInt(8) / 7) {
      Event event = wide ? wideEvent(random) : event(random);
      if (!events.isEmpty() && random.nextBoolean()) {
        event = events.get(random.nextInt(events.size()));
      }
      if (bench.scan(event).sealable()) {
        events.add(
            new Event(offset, random.nextLong(), event.key(), event.value(), event.headers()));
      }
    }
    var sealed = EventBatch.of(bench.seal(events, Form.PRODUCED));
    var writer = new BlockWriter().begin(bench.rules);
    IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event));
    long from = random.nextInt(50);
    long to = 100L + random.nextInt(60);
    Predicate<String> types = type -> ((type.hashCode() + seed) & 3) != 0;
    var read = new EventBatch();
    new BlockReader(writer.finish(), types).read(Workbench.HASHER, from, to, read);

    assertThat(read.events())
        .isEqualTo(
            IntStream.range(0, sealed.count())
                .filter(e -> sealed.offset(e) >= from && sealed.offset(e) < to)
                .filter(e -> types.test(bench.plan.type(e)))
                .mapToObj(sealed::event)
                .toList());
  }

  static String widePolicy(Random random) {
    while (true) {
      String text =
          Pattern.compile("\"\\$[^\"]*\"")
              .matcher(policy(random))
              .replaceAll(path -> Matcher.quoteReplacement(widened(path.group(), random)))
              .replaceFirst("type: .*", pick(random, "$0", "type: [\\$.t, header:t]"))
              .replace("  y:", pick(random, "  y:", "  '*':"));
      try {
        return Policy.parse(text + "version: " + pick(random, "1", "2") + "\n").text();
      } catch (Refusal contradictory) {
        assertThat(contradictory).hasMessageStartingWith("Line ");
      }
    }
  }

  private static String widened(String quotedPath, Random random) {
    return switch (random.nextInt(8)) {
      case 0, 1 -> quotedPath.replace("$", "key:$");
      case 2, 3 -> quotedPath.replace("$", "$.s{}");
      case 4 -> quotedPath.replace("$", "$.s{}.s{}");
      case 5 -> quotedPath.replaceFirst("\"$", pick(random, "\"", ".**\""));
      default -> quotedPath;
    };
  }

  static Event wideEvent(Random random) {
    Event event = event(random);
    String value = event.valueText();
    if (value != null && value.startsWith("{\"")) {
      value = "{\"s\":" + inString(random, 2) + "," + value.substring(1);
    }
    String key = random.nextBoolean() ? event.keyText() : json(random, 2);
    Event wide = Event.of(0, key, value);
    return new Event(0, 0, wide.key(), wide.value(), event.headers());
  }

  private static String inString(Random random, int depth) {
    List<String> members = members(random, 1);
    if (depth > 1 && random.nextBoolean()) {
      members.add("\"s\":" + inString(random, depth - 1));
    }
    String text = "{" + String.join(",", members) + (random.nextInt(20) == 0 ? "" : "}");
    var quoted = new StringBuilder();
    JsonText.quote(random.nextInt(10) == 0 ? json(random, 0) : text, quoted);
    return quoted.toString();
  }

  @Property(tries = 500, seed = "2", shrinking = ShrinkingMode.OFF)
  void eventFaresTheSameInABatchAsAlone(@ForAll long seed) {
    var random = new Random(seed);
    var bench = new Workbench(policy(random));
    List<Event> events = IntStream.range(0, 30).mapToObj(_ -> event(random)).toList();
    List<Event> sealed = bench.erase(pick(random, PEOPLE)).seal(events, Form.PRODUCED);
    List<Event> opened = bench.erase(pick(random, PEOPLE)).open(sealed, true);
    for (int i = 0; i < events.size(); i++) {
      assertSame(opened.get(i), bench.mask(events.get(i), Form.PRODUCED), "event " + i);
    }
  }

  @Property(tries = 1500, seed = "3", shrinking = ShrinkingMode.OFF)
  void eventOfAKnownShapeFaresAsIfItWereScanned(@ForAll long seed) {
    var random = new Random(seed);
    String policy = policy(random);
    Event teacher = event(random);
    String erased = pick(random, PEOPLE);
    var taught = new Workbench(policy).erase(erased);
    taught.seal(teacher);
    for (int i = 0; i < 5 && teacher.value() != null; i++) {
      String value =
          SCALAR
              .matcher(teacher.valueText())
              .replaceAll(_ -> Matcher.quoteReplacement(json(random, 0)));
      var event = new Event(0, 0, teacher.key(), value.getBytes(UTF_8), teacher.headers());
      var untaught = new Workbench(policy).erase(erased);
      assertSame(taught.seal(event), untaught.seal(event), policy + value);
      assertThat(taught.plan.findings()).isEqualTo(untaught.plan.findings());
    }
  }

  private static void assertSame(Event actual, Event expected, String context) {
    assertThat(show(actual)).as(context).isEqualTo(show(expected));
  }

  static String show(Event event) {
    return event.keyText()
        + " | "
        + event.valueText()
        + event.headers().stream()
            .map(
                h ->
                    " | "
                        + h.name()
                        + "="
                        + (h.value() == null ? null : new String(h.value(), ISO_8859_1)))
            .collect(Collectors.joining());
  }

  private static String bytesOf(Event event) {
    EventBatch batch = EventBatch.of(List.of(event));
    return new String(batch.bytes(), 0, batch.sizeBytes(), ISO_8859_1);
  }

  private static Event withMarksRenamed(Event event) {
    List<Event.Header> headers =
        event.headers().stream()
            .map(
                h ->
                    new Event.Header(
                        h.name().replaceFirst("^shredlog-", "copied-shredlog-"), h.value()))
            .toList();
    return new Event(event.offset(), event.timestamp(), event.key(), event.value(), headers);
  }

  static String policy(Random random) {
    while (true) {
      var text = new StringBuilder("unattributed: quarantine\nnot_ids: [guest]\n");
      text.append(random.nextBoolean() ? "type: $.t" : "type: header:t").append("\nentities:\n");
      for (String entity : List.of("x", pick(random, "y", "no_value"))) {
        text.append("  ")
            .append(entity)
            .append(":\n    clear: ")
            .append(paths(random, 5))
            .append("\n    people:\n");
        for (int role = random.nextInt(4); role > 0; role--) {
          text.append("      - {id: ")
              .append(paths(random, 2))
              .append(", owns: ")
              .append(paths(random, 3));
          text.append(random.nextInt(4) == 0 ? ", kind: k}\n" : "}\n");
        }
      }
      try {
        Policy.parse(text.toString());
        return text.toString();
      } catch (Refusal contradictory) {
        assertThat(contradictory).hasMessageStartingWith("Line ");
      }
    }
  }

  private static String paths(Random random, int most) {
    return IntStream.rangeClosed(0, random.nextInt(most))
        .mapToObj(_ -> '"' + path(random) + '"')
        .collect(Collectors.joining(", ", "[", "]"));
  }

  private static String path(Random random) {
    if (random.nextInt(5) == 0) {
      return pick(random, "key", "key", "header:a", "header:b", "value");
    }
    var path = new StringBuilder("$");
    for (int step = random.nextInt(12) == 0 ? 0 : 1 + random.nextInt(2); step > 0; step--) {
      path.append('.').append(random.nextInt(4) == 0 ? "*" : pick(random, NAMES));
    }
    return path + (path.toString().endsWith("*") && random.nextInt(3) == 0 ? "~" : "");
  }

  static Event event(Random random) {
    String type = pick(random, "x", "x", "x", "x", "y", "z");
    var members = members(random, 2);
    members.add(random.nextInt(members.size() + 1), "\"t\":\"" + type + '"');
    String value =
        random.nextInt(12) == 0
            ? pick(random, null, "", "{broken", "[1,2]")
            : "{" + String.join(",", members) + "}";
    Event event =
        Event.of(0, pick(random, null, "", "1", "2", "guest"), value).withHeader("t", type);
    for (int header = random.nextInt(3); header > 0; header--) {
      event =
          event.withHeader(
              pick(
                  random,
                  "a",
                  "b",
                  "undeclared_header",
                  "shredlog-erased",
                  "shredlog-undeclared_header"),
              pick(random, null, "1", "3"));
    }
    return event;
  }

  private static List<String> members(Random random, int depth) {
    var members = new ArrayList<String>();
    for (String name :
        List.of("a", "b", "\\u0063", "1", random.nextInt(20) == 0 ? "a" : "shredlog_2")) {
      if (random.nextInt(5) < (name.matches("[ab]|.*63") ? 3 : 1)) {
        members.add(random.nextInt(members.size() + 1), "\"" + name + "\": " + json(random, depth));
      }
    }
    return members;
  }

  private static String json(Random random, int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 0, 5)) {
      case 0 -> "{" + String.join(" ,", members(random, depth - 1)) + "}";
      case 1 ->
          IntStream.range(0, random.nextInt(4))
              .mapToObj(_ -> json(random, depth - 1))
              .collect(Collectors.joining(",", "[", " ]"));
      default ->
          pick(
              random,
              "1",
              "2",
              "3.0",
              "\"1\"",
              "\"a\"",
              "\"é\\n\"",
              "\"\"",
              "\"guest\"",
              "null",
              "true");
    };
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
