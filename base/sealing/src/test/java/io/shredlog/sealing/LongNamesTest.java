package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shredlog.records.Event;
import java.lang.management.ManagementFactory;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A long clear name above many values costs its length once, and not once for each. */
class LongNamesTest {
  private static final String POLICY =
      """
      version: 2
      entities:
        teams:
          people:
            - {id: "$.groups.*[*].id", owns: ["$.groups.*[*].name"]}
            - {id: "$.rows.*{}[*].id", owns: ["$.rows.*{}[*].name"]}
      """;

  private static String members(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "{\"id\":" + n % 2 + ",\"name\":{\"first\":\"A\"}}")
        .collect(joining(",", "[", "]"));
  }

  private static Event groups(String name, int count) {
    return Event.of(0, null, "{\"groups\":{\"" + name + "\":" + members(count) + "}}");
  }

  private static String erasedPaths(Event event) {
    return new String(event.headers().getLast().value(), UTF_8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "'", "\\u0001", "山"})
  void theListOfErasedPathsStaysSmallAndIsTheSameEveryWay(String letter) {
    String name = letter.repeat(200);
    String quoted = members(1000).replace("\"", "\\\"");
    Event inString = Event.of(0, null, "{\"rows\":{\"" + name + "\":\"" + quoted + "\"}}");
    for (Event event : new Event[] {groups(name, 1000), inString}) {
      var bench = new Workbench(POLICY);
      Event sealed = bench.seal(event);
      Event scrubbed = bench.erase("0").mask(event, Form.PRODUCED);
      assertThat(bench.open(bench.seal(scrubbed, Form.MASKED))).isEqualTo(scrubbed);

      Event opened = bench.erase("1").open(sealed);
      assertThat(erasedPaths(opened)).hasSizeLessThan(100_000).contains(".shredlog_0");
      assertThat(bench.mask(event, Form.PRODUCED)).isEqualTo(opened);
      assertThat(bench.mask(scrubbed, Form.MASKED)).isEqualTo(opened);
    }
  }

  /** The first would be 11 MB in all, and the second 4 KB a path. */
  @ParameterizedTest
  @CsvSource({"4, 20000, k", "56, 500, k", "56, 500, 😀"})
  void pathsThatWouldDwarfTheirEventShareTheirStarts(int depth, int count, String letter) {
    String above = "$" + ".*".repeat(depth) + "[*]";
    var bench =
        new Workbench(
            "{version: 2, entities: {e: {people: [{id: '%s.id', owns: ['%s.name']}]}}}"
                .formatted(above, above));
    String step = "{\"" + letter.repeat(64 / letter.getBytes(UTF_8).length) + "\":";
    Event event = Event.of(0, null, step.repeat(depth) + members(count) + "}".repeat(depth));
    Event sealed = bench.seal(event);
    Event scrubbed = bench.erase("0").mask(event, Form.PRODUCED);
    Event sealedLater = bench.seal(scrubbed, Form.MASKED);
    assertThat(bench.plan.findings()).isEmpty();

    Event opened = bench.erase("1").open(sealed);

    assertThat(erasedPaths(opened).length()).isLessThan(2 * event.value().length);
    assertThat(erasedPaths(opened)).contains("[0].id\",\"^").contains(":name\"");
    assertThat(bench.mask(event, Form.PRODUCED)).isEqualTo(opened);
    assertThat(bench.mask(scrubbed, Form.MASKED)).isEqualTo(opened);
    assertThat(bench.open(sealedLater)).isEqualTo(opened);
  }

  @Test
  void aSmallEventKeepsItsLongNames() {
    String name = "k".repeat(500);
    Event masked = new Workbench(POLICY).erase("0").mask(groups(name, 2), Form.PRODUCED);
    assertThat(erasedPaths(masked)).contains("$.groups." + name + "[0].name");
  }

  @Test
  void aNameUnderTwoWildcardsIsReadOnce() {
    var bench = new Workbench(POLICY).erase("0");
    Event event = groups("k".repeat(100_000), 2000);
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = thread.getCurrentThreadAllocatedBytes();
    assertThat(bench.scan(event).named(0)).hasSize(2);
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);

    Event masked = bench.mask(event, Form.PRODUCED);
    before = thread.getCurrentThreadAllocatedBytes();
    assertThat(bench.scan(masked, Form.MASKED).findings()).isEmpty();
    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(50 << 20);
  }
}
