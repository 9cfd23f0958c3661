package io.shredlog.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.env.Budget;
import io.shredlog.env.Futures;
import io.shredlog.env.Room;
import io.shredlog.envsim.SimWorld;
import io.shredlog.kafka.events.ProduceApi;
import io.shredlog.kafka.events.WaitingAppends;
import io.shredlog.kafka.wire.Reply;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Appender.Result;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.Unanswered;
import io.shredlog.records.EventBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A producer with {@code acks=0} hears nothing, and sends nothing again. */
class UnansweredAppendsTest {
  /** It treats each batch as {@link Unanswered} says, which the partitions' own tests check. */
  private static final class Log implements Appender {
    final Map<String, Result> refusals = new HashMap<>();
    final List<String> written = new ArrayList<>();
    final List<String> values = new ArrayList<>();

    /** Answers are given once this completes. */
    CompletableFuture<Void> answers = Futures.done();

    @Override
    public CompletableFuture<List<Result>> append(List<Batch> request, boolean renumbers) {
      assertThat(request).hasSize(1);
      Batch batch = request.getFirst();
      Result result = write(batch, Objects.requireNonNull(batch.unanswered()));
      if (result.outcome() == Outcome.TRY_AGAIN) {
        batch.unanswered().line().stop();
      }
      return answers.thenApply(_ -> List.of(result));
    }

    private Result write(Batch batch, Unanswered unanswered) {
      Result refusal = refusals.getOrDefault(batch.partition().stream(), batch.refusal());
      List<String> rest = new ArrayList<>(valuesOf(batch));
      if (refusal != null) {
        return refusal;
      } else if (unanswered.line().isStopped()
          || (rest.contains("stray") && unanswered.waitsForSchemas())) {
        return Result.failed(Outcome.TRY_AGAIN, "It waits.");
      }
      Map.of("bad", "It is bad.", "stray", "It lacks schema 99.")
          .forEach(
              (value, why) -> {
                if (rest.removeIf(value::equals)) {
                  unanswered.dropped().accept(Result.failed(Outcome.INVALID_RECORD, why));
                }
              });
      written.add(batch.partition().stream());
      values.addAll(rest);
      return new Result(Outcome.OK, 0, 0, null, List.of());
    }

    private static List<String> valuesOf(Batch batch) {
      return new EventBatch()
          .read(batch.bytes().duplicate()).events().stream()
              .map(event -> new String(event.value(), UTF_8))
              .toList();
    }

    @Override
    public CompletableFuture<Result> load(Load load, BooleanSupplier wanted) {
      throw new UnsupportedOperationException();
    }
  }

  private final SimWorld world = new SimWorld(1);
  private final SimCluster<Guard> cluster =
      new SimCluster<>(world, SimCluster.withoutConsumerGroups(1), AppendTimesTest::start);
  private final Log log = new Log();
  private final WaitingAppends held = new WaitingAppends(cluster.context(1), () -> log);

  @BeforeEach
  void createStreams() {
    List.of("orders", "visits").forEach(this::create);
    world.runFor(ofSeconds(6));
  }

  private void create(String name) {
    var stream = new Streams.NewStream(name, 1, Contents.NO_PERSONAL_DATA, null, 0, 0, false, null);
    world.await(cluster.context(1).streams().create(stream));
  }

  @ParameterizedTest
  @EnumSource(names = {"INVALID_RECORD", "TOO_LARGE", "INVALID_TIMESTAMP"})
  void aRefusalCostsNeitherTheConnectionNorAnotherBatchAndRaisesAnAlarm(Outcome outcome) {
    log.refusals.put("orders", Result.failed(outcome, "It names nobody."));

    assertThat(produce("orders", "visits")).isInstanceOf(Reply.Silence.class);

    assertThat(log.written).containsExactly("visits");
    assertThat(alarms()).extracting(Alarm::stream).containsExactly("orders");
    assertThat(alarms().getFirst().message()).contains("'test'", "acks=0", "It names nobody.");
  }

  @Test
  void theGoodEventsOfARefusedBatchAreStored() {
    send("orders", "a", "bad", "b", "bad", "c");
    send("orders", "bad");
    send("orders", "d");

    assertThat(log.values).containsExactly("a", "b", "c", "d");
    assertThat(alarms()).singleElement().asString().contains("It is bad.");
  }

  @Test
  void whatIsSentToAnImportIsStoredOnceItIsPromoted() {
    Streams streams = cluster.context(1).streams();
    streams.findMirrorsBy((_, name) -> Optional.of(name).filter("orders"::equals));
    assertThat(send("orders", "a")).isInstanceOf(Reply.Silence.class);
    send("orders", "b");
    send("visits", "other");
    assertThat(alarms("appends-waiting"))
        .singleElement()
        .asString()
        .contains("has not been promoted");

    streams.findMirrorsBy((_, _) -> Optional.empty());
    send("orders", "c");

    assertThat(alarms()).isEmpty();
    assertThat(log.values).containsExactly("other", "a", "b", "c");
  }

  @Test
  void soIsWhatWasRefusedForAWhileUpToABoundOnMemory() {
    log.refusals.put("orders", Result.failed(Outcome.TRY_AGAIN, "The keepers are away."));
    Room room = cluster.context(1).memory().room(Budget.WAITING_APPENDS);
    send("orders", "a");
    assertThat(alarms()).isEmpty();
    room.add(room.ceilingBytes());
    send("orders", "b");
    assertThat(alarms()).singleElement().asString().contains("no room");
    room.giveBack(room.ceilingBytes());

    log.refusals.clear();
    world.runFor(ofSeconds(1));

    assertThat(log.values).containsExactly("a");
    assertThat(room.usedBytes()).isZero();
  }

  @Test
  void nothingOvertakesABatchWhoseRefusalIsOnItsWay() {
    ProduceApi connection = connect();
    log.answers = new CompletableFuture<>();
    log.refusals.put("orders", Result.failed(Outcome.TRY_AGAIN, "The keepers are away."));
    var replies = new ArrayList<>(List.of(send(connection, List.of("orders"), "a")));
    log.refusals.clear();

    replies.add(send(connection, List.of("orders"), "b"));
    replies.add(send(connection, List.of("visits"), "other"));
    log.answers.complete(null);
    replies.add(send(connection, List.of("orders"), "c"));
    world.await(Futures.all(replies));
    world.await(send(connection, List.of("orders"), "d"));

    assertThat(log.values).containsExactly("other", "a", "b", "c", "d");
  }

  @Test
  void aBatchWhoseSchemaNeverComesDoesNotHoldUpOthersForEver() {
    send("orders", "stray");
    send("orders", "a");
    assertThat(alarms()).isEmpty();

    world.runFor(ofSeconds(15));

    assertThat(log.values).containsExactly("a");
    assertThat(alarms()).singleElement().asString().contains("schema 99");
  }

  @Test
  void whatWaitedForADeletedStreamIsNotGivenToItsNamesake() {
    log.refusals.put("orders", Result.failed(Outcome.TRY_AGAIN, "The keepers are away."));
    send("orders", "a");
    world.await(cluster.context(1).metadata().update(tx -> tx.delete(StreamInfo.TABLE, "orders")));
    create("orders");

    log.refusals.clear();

    assertThat(alarms()).hasSize(1);
    assertThat(log.values).isEmpty();
  }

  @Test
  void aProducerAtTheWrongNodeIsHungUpOn() {
    log.refusals.put("orders", Result.NOT_LEADER);

    assertThat(produce("orders")).isInstanceOf(Reply.HangUp.class);

    assertThat(alarms()).hasSize(1);
  }

  @Test
  void unknownTopicsShareOneAlarmAndStoredAppendsRaiseNone() {
    produce("orders", "visits");
    assertThat(alarms()).isEmpty();

    produce("one", "another");
    assertThat(alarms()).hasSize(1);
  }

  private List<Alarm> alarms() {
    return alarms("appends-dropped");
  }

  private List<Alarm> alarms(String kind) {
    world.runFor(ofSeconds(3));
    return world.await(cluster.context(1).alarms().list()).stream()
        .filter(alarm -> alarm.kind().equals(kind))
        .toList();
  }

  private Reply send(String topic, String... values) {
    return produce(List.of(topic), values);
  }

  private Reply produce(String... topics) {
    return produce(List.of(topics), "a");
  }

  private Reply produce(List<String> topics, String... values) {
    return world.await(send(connect(), topics, values));
  }

  private ProduceApi connect() {
    return new ProduceApi(log, cluster.context(1), cluster.services(1), held);
  }

  private static CompletableFuture<Reply> send(
      ProduceApi connection, List<String> topics, String... values) {
    var data = new ProduceRequestData().setAcks((short) 0);
    for (String topic : topics) {
      var records =
          MemoryRecords.withRecords(
              Compression.NONE,
              Stream.of(values)
                  .map(value -> new SimpleRecord(0, value.getBytes(UTF_8)))
                  .toArray(SimpleRecord[]::new));
      var partition = new ProduceRequestData.PartitionProduceData().setRecords(records);
      data.topicData()
          .add(
              new ProduceRequestData.TopicProduceData()
                  .setName(topic)
                  .setPartitionData(List.of(partition)));
    }
    return AppendTimesTest.send(connection.apis().getFirst(), new ProduceRequest(data, (short) 9));
  }
}
