package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.ORDERS;
import static io.shredlog.partitions.LogWorld.POLICY;
import static io.shredlog.partitions.LogWorld.at;
import static io.shredlog.partitions.LogWorld.batch;
import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Futures;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.records.AppendTime;
import io.shredlog.records.Event;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Batches whose producer hears no refusal lose only their bad events, and keep their order. */
class UnansweredTest {
  private static final String BAD = "{\"type\":";
  private static final String OF_UNKNOWN_SCHEMA = "\0\0\0\0c\2";

  private final List<Result> dropped = new ArrayList<>();

  /** Sends them all at once, in one line. */
  private List<Outcome> send(LogWorld log, boolean waitsForSchemas, ByteBuffer... batches) {
    Appender connection = log.appender();
    var unanswered = new Unanswered(new Unanswered.Line(), waitsForSchemas, dropped::add);
    var results =
        Stream.of(batches)
            .map(bytes -> new Appender.Batch(ORDERS, bytes, null, null, unanswered))
            .map(batch -> connection.append(List.of(batch)))
            .toList();
    return log.world.await(Futures.all(results)).stream()
        .map(one -> one.getFirst().outcome())
        .toList();
  }

  @Test
  void goodEventsAreStoredBeforeThoseOfTheNextBatch() {
    LogWorld log = LogWorld.sealed(1);

    List<Outcome> outcomes =
        send(log, true, batch(order("a"), BAD, order("b")), batch(BAD), batch(order("c")));

    assertThat(outcomes).containsExactly(Outcome.OK, Outcome.INVALID_RECORD, Outcome.OK);
    assertThat(log.values("reader")).containsExactly(order("a"), order("b"), order("c"));
    assertThat(dropped).hasSize(1);
  }

  @Test
  void thousandsOfBadEventsOfSeveralKindsTakeOneSiftingForEachKind() {
    LogWorld log = LogWorld.sealedBy(POLICY + "late_writes: refuse\n");
    log.append(order("gone"));
    log.erase("gone");
    List<String> kinds = List.of(BAD, order("gone"), order("ada"));
    String[] values =
        IntStream.range(0, 3000).mapToObj(n -> kinds.get(n % 3)).toArray(String[]::new);

    assertThat(send(log, true, batch(values))).containsExactly(Outcome.OK);

    assertThat(log.values("reader").stream().skip(1)).hasSize(1000).containsOnly(order("ada"));
    assertThat(dropped).hasSize(2);
  }

  @Test
  void strangersAreLeftOutUnderKnownIds() {
    String note = "{\"type\":\"note\"}";
    LogWorld log = LogWorld.sealedBy(POLICY + "  note: {clear: [key, $.type]}\nknown_ids: true\n");

    assertThat(send(log, true, batch(order("a"), order("b")), batch(order("a"), note, order("b"))))
        .containsExactly(Outcome.INVALID_RECORD, Outcome.OK);

    assertThat(log.values("reader")).containsExactly(note);
  }

  @Test
  void soIsAnEventWithNoTimeAndTheRestKeepTheirOwn() {
    LogWorld log = LogWorld.retaining(1L << 50, 0);

    send(log, true, batchOf(at(0, 7, "a"), at(1, -1, "untimed"), at(2, 9, "b")));

    assertThat(log.read("reader", 0)).extracting(Event::timestamp).containsExactly(7L, 9L);
  }

  @Test
  void theRestKeepsItsAppendTime() {
    LogWorld log = LogWorld.sealed(1);
    ByteBuffer stamped = batchOf(at(0, 7, BAD), at(1, 8, order("a")));
    AppendTime.stamp(stamped, 1234);

    send(log, true, stamped);

    assertThat(log.read("reader", 0)).extracting(Event::timestamp).containsExactly(1234L);
  }

  @Test
  void noBatchOvertakesOneThatWaitsForASchemaUntilThatEventIsGivenUp() {
    LogWorld log = LogWorld.sealedBy("version: 2\n" + POLICY);

    assertThat(send(log, true, batch(order("a"), OF_UNKNOWN_SCHEMA), batch(order("b"))))
        .containsExactly(Outcome.TRY_AGAIN, Outcome.TRY_AGAIN);
    assertThat(log.values("reader")).isEmpty();

    send(log, false, batch(order("a"), OF_UNKNOWN_SCHEMA), batch(order("b")));
    assertThat(log.values("reader")).containsExactly(order("a"), order("b"));
    assertThat(dropped).singleElement().asString().contains("99");
  }
}
