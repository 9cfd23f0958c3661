package io.shredlog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.keeper.ErasureState;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** New events about someone who is erased. */
class LateWritesTest {
  private static final String POLICY =
      "entities: {row: {clear: [key], people: [{id: key, owns: [$.name]}]}, no_value: {people: [{id: key}]}}";
  private static final String NAMED = "{\"name\":\"Ada\"}";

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
