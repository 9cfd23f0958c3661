package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Event;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link Workbench} holds whatever it opens to an opener that remembers no paths. */
class KnownPathsTest {
  private final Workbench bench =
      new Workbench(
          """
          entities: {e: {clear: [$], people: [
            {id: $.id, owns: [key, $.name, 'header:a', 'header:b']},
            {id: $.to, owns: [$.note]},
            {id: '$.bids[*].by', owns: ['$.bids[*].phone']}]}}
          """);
  private final Random random = new Random(3);

  @Test
  void valuesOfOneSkeletonEachGetTheirOwnList() {
    List<Event> sealed = bench.seal(List.of(pair(1, 2), pair(2, 1), pair(1, 1)), Form.PRODUCED);
    bench.erase("1");
    bench.open(Collections.nCopies(20, sealed.getFirst()), true);

    assertThat(bench.open(sealed, true))
        .extracting(event -> new String(event.headers().getLast().value(), UTF_8))
        .containsExactly("[\"$.name\",\"key\"]", "[\"$.note\"]", "[\"$.name\",\"$.note\",\"key\"]");
  }

  @Test
  void moreShapesThanAreKeptOpenAsTheyWouldAnew() {
    List<Event> sealed =
        bench.seal(IntStream.range(0, 6000).mapToObj(_ -> any()).toList(), Form.PRODUCED);
    for (String person : List.of("1", "2", "3")) {
      assertThat(bench.erase(person).open(sealed, true))
          .anyMatch(
              event -> event.headers().stream().anyMatch(one -> one.name().contains("erased")));
    }
  }

  private static Event pair(int id, int to) {
    return Event.of(
        0, "k", "{\"id\":%d,\"name\":\"Ada\",\"to\":%d,\"note\":[1]}".formatted(id, to));
  }

  private Event any() {
    String bids =
        IntStream.range(0, random.nextInt(7))
            .mapToObj(_ -> "{\"by\":%d,\"phone\":%s}".formatted(person(), value()))
            .collect(Collectors.joining(","));
    Event event =
        Event.of(
            0,
            random.nextBoolean() ? "k" : null,
            "{\"id\":%d,\"%s\":%s,\"name\":%s,\"bids\":[%s],\"to\":%d,\"note\":%s}"
                .formatted(
                    person(),
                    "x".repeat(1 + random.nextInt(2)),
                    7,
                    value(),
                    bids,
                    person(),
                    value()));
    return random.nextInt(4) > 0 ? event : event.withHeader(random.nextBoolean() ? "a" : "b", "v");
  }

  private int person() {
    return 1 + random.nextInt(8);
  }

  private String value() {
    return List.of("null", "\"null\"", "12", "[null,1]", "\"a long, long text\"")
        .get(random.nextInt(5));
  }
}
