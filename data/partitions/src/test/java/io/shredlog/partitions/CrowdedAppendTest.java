package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.keeper.KeyInspector;
import io.shredlog.keyshards.Keys;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdedAppendTest {
  @Test
  void aRequestThatNamesOverAMillionPeopleIsRefused() {
    var log =
        LogWorld.sealedBy(
            "entities: {poll: {clear: ['$.b[*].u'], people: [{id: '$.b[*].u', owns: ['$.b[*].s']}]}}");
    var events = new EventBatch();
    for (int n = 0; n < 201; n++) {
      String voters =
          IntStream.range(5000 * n, 5000 * (n + 1))
              .mapToObj(id -> "{\"u\":" + id + ",\"s\":1}")
              .collect(Collectors.joining(",", "{\"b\":[", "]}"));
      events.add(LogWorld.at(n, 0, voters));
    }

    Appender.Result result = log.offer(new BatchWriter(Compression.ZSTD).addAll(events).buffer());

    assertThat(result.outcome()).isEqualTo(Outcome.TOO_LARGE);
    assertThat(result.message()).contains("people");
    assertThat(log.values("reader")).isEmpty();
  }

  private static final String POLLS =
      "entities: {poll: {clear: ['$.b[*].u'], people: [{id: '$.b[*].u', owns: ['$.b[*].s']}]}}";

  /** Each event names the same 900 people, and seals to about 50 KB. */
  private static ByteBuffer polls(int count) {
    String voters =
        IntStream.range(0, 900)
            .mapToObj(id -> "{\"u\":" + id + ",\"s\":1}")
            .collect(Collectors.joining(",", "{\"b\":[", "]}"));
    var events = new EventBatch();
    IntStream.range(0, count).forEach(n -> events.add(LogWorld.at(n, 0, voters)));
    return new BatchWriter(Compression.ZSTD).addAll(events).buffer();
  }

  @Test
  void aBatchThatWouldSealPastTheLimitIsRefusedBeforeAnyKeyIsMade() {
    var log = LogWorld.sealedBy(POLLS);

    assertThat(log.offer(polls(2000)).outcome()).isEqualTo(Outcome.TOO_LARGE);

    Keys keys = log.keys(log.leader());
    var voter = new KeyBatch();
    voter.add(keys.hasher().hash(new PersonId("0")));
    assertThat(log.world.await(keys.confirm(voter))).doesNotContain(KeyInspector.HAS_KEY);
  }

  @Test
  void oneThatOutgrowsItsFirstRoomIsStoredWhole() {
    var log = LogWorld.sealedBy(POLLS);
    assertThat(log.offer(polls(15)).outcome()).isEqualTo(Outcome.OK);
    assertThat(log.values("reader")).hasSize(15);
  }

  @Test
  void batchesThatAreTooLargeTogetherAreAllRefusedToAClientThatMaySendThemAllAgain() {
    var log = LogWorld.sealedBy("entities: {poll: {people: [{id: '$[*]', owns: ['$[*]']}]}}");
    String voters =
        IntStream.range(0, 900)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(",", "[", "]"));
    var events = new EventBatch();
    IntStream.range(0, 1100).forEach(n -> events.add(LogWorld.at(n, 0, voters)));
    byte[] bytes = new BatchWriter(Compression.ZSTD).addAll(events).toArray();
    var partition = new PartitionId("orders", 0);
    List<Appender.Batch> request =
        Stream.generate(() -> new Appender.Batch(partition, ByteBuffer.wrap(bytes.clone())))
            .limit(6)
            .toList();

    List<Appender.Result> results = log.world.await(log.appender().append(request));

    assertThat(results)
        .map(Appender.Result::outcome)
        .contains(Outcome.TOO_LARGE)
        .doesNotContain(Outcome.OK);
    assertThat(results.getLast().message()).contains("together");
    assertThat(log.replica(log.leader()).state().appendedEnd()).isZero();
  }
}
