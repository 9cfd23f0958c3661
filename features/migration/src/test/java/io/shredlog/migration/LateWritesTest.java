package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.AppendTime;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New events about someone who is erased. */
class LateWritesTest {
  private static final String POLICY =
      "entities: {row: {clear: [key], people: [{id: key, owns: [$.name]}]}, no_value: {people: [{id: key}]}}";
  private static final String NAMED = "{\"name\":\"Ada\"}";

  private static final String BLANK = "{\"name\":null}";
  private static final long HOUR = Duration.ofHours(1).toMillis();

  private Appender connection;

  private static Quayside sealedUnder(String policy) {
    return new Quayside(
            1, new Streams.NewStream(Quayside.STREAM, 1, StreamInfo.Contents.SEALED, policy, 0, 0))
        .declare("crm", ConsumerInfo.Reads.OPEN);
  }

  @Test
  void byDefaultTheValuesAreDroppedWithAnAlarmThatEnds() {
    Quayside site = sealedUnder(POLICY);
    site.erase(ErasureState.ERASED, "17");
    assertThat(send(site, 0, "18", NAMED).outcome()).isEqualTo(Outcome.OK);
    site.world.runFor(Duration.ofSeconds(3));
    assertThat(site.alarms()).isEmpty();
    assertThat(send(site, 1, "17", NAMED).outcome()).isEqualTo(Outcome.OK);
    site.awaitAlarm("late-writes");
    site.awaitEndOf("late-writes");
  }

  @Test
  void aPolicyMayRefuseThemButNotAnImportARetryOrADeletion() {
    Quayside site = sealedUnder(POLICY).amend(POLICY + "\nlate_writes: refuse");
    site.world.runFor(Duration.ofSeconds(3));
    site.erase(ErasureState.ERASED, "16");
    site.load(0, 0, 1, List.of(Event.of(0, "16", NAMED)));
    assertThat(send(site, 0, "17", NAMED).outcome()).isEqualTo(Outcome.OK);
    site.erase(ErasureState.ERASED, "17");

    assertThat(send(site, 0, "17", NAMED).baseOffset()).as("a retry").isOne();
    Appender.Result late = send(site, 1, "17", NAMED);
    assertThat(late.outcome()).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(late.message()).contains("late_writes");
    assertThat(send(site, 1, "17", "{\"name\":null}").outcome()).isEqualTo(Outcome.OK);
    assertThat(send(site, 2, "17", null).outcome()).isEqualTo(Outcome.OK);

    assertThat(site.read("crm", 0, 0))
        .hasSize(4)
        .noneMatch(event -> String.valueOf(event.valueText()).contains("Ada"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ended", "missing", "seconds"})
  void whatIsNotDatedInAReturnedCustomersNewLifeIsRefusedByDefault(String time) {
    Quayside site = withReturned(POLICY);
    long now = now(site);
    long millis =
        switch (time) {
          case "ended" -> now - HOUR;
          case "missing" -> -1;
          default -> now / 1000;
        };

    Appender.Result late = append(site, row(millis, "17", NAMED), false);

    assertThat(late.outcome()).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(late.message()).contains("readmitted", "late_writes: drop");
    assertThat(append(site, row(millis, "16", NAMED), false).outcome()).isEqualTo(Outcome.OK);
    assertThat(append(site, row(now, "17", NAMED), false).outcome()).isEqualTo(Outcome.OK);
    assertThat(site.read("crm", 0, 0)).map(Event::valueText).containsExactly(BLANK, NAMED);
  }

  @Test
  void soIsADeletionThatWouldLoseItsKey() {
    Quayside site = withReturned(Customers.BY_KEY);

    assertThat(append(site, row(now(site) - HOUR, "17", null), false).outcome())
        .isEqualTo(Outcome.INVALID_RECORD);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatPassesHerMaskedEventsOnGoesOn(boolean appendTime) {
    Quayside site = withReturned(POLICY);
    long then = now(site) - HOUR;
    // The stream that it reads may leave more in the clear than this one does.
    Event masked =
        row(then, "17", "{\"name\":null,\"town\":\"Hull\"}").withHeader("shredlog-erased", "[]");

    for (Event event : List.of(row(then, "17", BLANK), masked)) {
      assertThat(append(site, event, appendTime).outcome()).isEqualTo(Outcome.OK);
    }
  }

  @Test
  void soDoesItsStoreThoughAChangelogCarriesNoHeaders() {
    Quayside site = withReturned("known_ids: true\n" + POLICY);

    assertThat(append(site, row(now(site) - HOUR, "17", NAMED), false).outcome())
        .isEqualTo(Outcome.OK);
    assertThat(site.read("crm", 0, 0).getLast().valueText()).doesNotContain("Ada");
  }

  @Test
  void underAppendTimeAReplayIsRefusedByItsProducersTimestamp() {
    Quayside site = withReturned(POLICY);

    Appender.Result replay = append(site, row(now(site) - HOUR, "17", NAMED), true);

    assertThat(replay.outcome()).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(replay.message()).contains("LogAppendTime");
    for (long millis : List.of(now(site), -1L, now(site) / 1000)) {
      assertThat(append(site, row(millis, "17", NAMED), true).outcome()).isEqualTo(Outcome.OK);
    }
    assertThat(site.read("crm", 0, 0)).map(Event::valueText).containsExactly(NAMED, NAMED, NAMED);
  }

  @Test
  void onceSheIsErasedAgainHerLateWritesAreDroppedLikeAnyones() {
    Quayside site = withReturned(POLICY);
    site.call(ErasureRoutes.ERASE, ErasureRoutes.Erase.exactly(List.of("17"), "AGAIN", null));
    site.awaitErasure("17", ErasureState.ERASED);

    assertThat(append(site, row(now(site) - HOUR, "17", NAMED), false).outcome())
        .isEqualTo(Outcome.OK);
  }

  /** 16 and 17 are erased, and 17 is readmitted. */
  private static Quayside withReturned(String policy) {
    Quayside site = sealedUnder(policy);
    site.erase(ErasureState.ERASED, "16", "17");
    site.call(ReadmitHandler.READMIT, new ReadmitHandler.Readmit(List.of("17"), "BACK"));
    return site;
  }

  private static long now(Quayside site) {
    return site.anyNode().env().clock().epochMillis();
  }

  private static Event row(long millis, String key, String value) {
    Event undated = Event.of(0, key, value);
    return new Event(0, millis, undated.key(), undated.value(), List.of());
  }

  private static Appender.Result append(Quayside site, Event event, boolean appendTime) {
    ByteBuffer bytes = Quayside.batchOf(List.of(event));
    if (appendTime) {
      AppendTime.stamp(bytes, now(site));
    }
    var batch = new Appender.Batch(new PartitionId(Quayside.STREAM, 0), bytes);
    return site.world
        .await(site.partitions(site.leader(0)).appender().append(List.of(batch)))
        .getFirst();
  }

  private Appender.Result send(Quayside site, int sequence, String key, String value) {
    connection = connection != null ? connection : site.partitions(site.leader(0)).appender();
    var writer =
        new BatchWriter(Compression.NONE)
            .addAll(EventBatch.of(List.of(Event.of(0, key, value))))
            .producer(1, (short) 0, sequence);
    var batch = new Appender.Batch(new PartitionId(Quayside.STREAM, 0), writer.buffer());
    return site.world.await(connection.append(List.of(batch))).getFirst();
  }
}
