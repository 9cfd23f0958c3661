package io.shredlog.migration;

import static io.shredlog.migration.Quayside.ORDERS;
import static io.shredlog.migration.Quayside.STREAM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.erasureapi.CopyHandler;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keyshards.Keys;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.migration.api.FindingGroup;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.MigrationStatus;
import io.shredlog.migration.api.MigrationStatus.State;
import io.shredlog.migration.api.Step;
import io.shredlog.migration.model.MisplacedValues;
import io.shredlog.partitions.Appender;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.raft.Entry;
import io.shredlog.raft.Replica;
import io.shredlog.raft.Standing;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.schemas.Definition;
import io.shredlog.schemas.HeldSchemas;
import io.shredlog.schemas.ReusedSchemas;
import io.shredlog.schemas.SchemaRoutes;
import io.shredlog.schemas.StoredSchema;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events whose schema the cluster, or one node of it, does not have yet. */
class UnknownSchemaTest {
  /** The node that returns on an old image. Its peers ask it first. */
  private static final int OLD = 1;

  private static final PartitionId PARTITION = new PartitionId(STREAM, 0);
  private static final String POLICY =
      """
      version: 2
      type: schema
      entities:
        shop.Order:
          clear: [$.buyer]
          people: [{id: $.buyer, owns: [$.name]}]
      """;
  private static final String SCHEMA =
      """
      {"type": "record", "name": "shop.Order", "fields": [
        {"name": "buyer", "type": "int"}, {"name": "name", "type": "string"}]}
      """;

  private static Event order(int schema, int buyer) {
    return order(schema, buyer, Orders.secretOf(buyer));
  }

  private static Event order(int schema, int buyer, String name) {
    var value = ByteBuffer.allocate(7 + name.length()).put((byte) 0).putInt(schema);
    value.put((byte) (2 * buyer)).put((byte) (2 * name.length())).put(name.getBytes(ISO_8859_1));
    return new Event(0, 1, null, value.array(), List.of());
  }

  private static void add(Quayside quayside, int id) {
    quayside.call(
        SchemaRoutes.ADD, new Definition(id, null, Schema.Format.AVRO, SCHEMA, null, null, null));
  }

  private static List<String> values(List<Event> events) {
    return events.stream().map(event -> new String(event.value(), ISO_8859_1)).toList();
  }

  /** Offset 300 has person 7 under schema 2, and 301 another person under schema 3. */
  private static List<Event> history(boolean sevenErased) {
    return IntStream.range(0, 1000)
        .mapToObj(
            n -> {
              int schema = n == 300 ? 2 : n == 301 ? 3 : 1;
              int buyer = n == 300 ? 7 : n % 50;
              return sevenErased && buyer == 7 ? order(schema, buyer, "") : order(schema, buyer);
            })
        .toList();
  }

  private static Quayside withHistory(long seed) {
    var quayside = new Quayside(seed, 1);
    quayside.append(0, history(false));
    add(quayside, 1);
    return quayside;
  }

  private static List<String> alarms(Quayside quayside, String kind) {
    quayside.world.runFor(ofSeconds(3));
    return quayside.alarms().stream()
        .filter(alarm -> alarm.kind().equals(kind))
        .map(Alarm::message)
        .toList();
  }

  private static Appender.Result tryAppend(Quayside quayside, Event... events) {
    var batch = EventBatch.of(Orders.at(0, List.of(events)));
    var bytes = ByteBuffer.wrap(new BatchWriter(Compression.NONE).addAll(batch).toArray());
    Appender appender = quayside.partitions(quayside.leader(0)).appender();
    return quayside
        .world
        .await(appender.append(List.of(new Appender.Batch(PARTITION, bytes))))
        .getFirst();
  }

  @Test
  void aReusedIdIsRefusedAndHoldsErasuresUntilItIsWrittenOff() {
    var quayside = RemainsTest.sealed(171, POLICY);
    add(quayside, 1);
    add(quayside, 2);
    quayside.append(0, List.of(order(1, 7)));
    quayside.world.await(quayside.anyNode().metadata().update(tx -> ReusedSchemas.list(tx, "1")));
    quayside.world.runFor(ofSeconds(1));

    Appender.Result refused = tryAppend(quayside, order(2, 8), order(1, 8));
    assertThat(refused.outcome()).isEqualTo(Outcome.INVALID_RECORD);
    assertThat(refused.message()).contains("the id 1");
    quayside.append(0, List.of(order(2, 8)));
    quayside.erase(ErasureState.KEY_DESTROYED, "7");
    quayside.world.runFor(ofSeconds(20));
    assertThat(quayside.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);

    quayside.call(CopyHandler.WRITE_OFF, new CopyHandler.WriteOff("reused-schema-1", null));
    quayside.awaitErasure("7", ErasureState.ERASED);
    quayside.append(0, List.of(order(1, 8)));
  }

  private static boolean isServed(Quayside quayside, String consumer, long offset) {
    var want = new Fetch.Want(PARTITION, offset, 1 << 16);
    var fetch =
        new Fetch(new Fetch.Reader(consumer, true), List.of(want), 1, 1 << 16, ofSeconds(2));
    Fetch.Part part =
        quayside
            .world
            .await(quayside.partitions(quayside.leader(0)).fetch(fetch))
            .release()
            .getFirst();
    assertThat(part.outcome()).isEqualTo(Outcome.OK);
    return !part.batches().isEmpty();
  }

  @Test
  void anAppendWaitsWithAnAlarmUntilItsSchemaIsAdded() {
    var stream =
        new Streams.NewStream(
            STREAM, 1, StreamInfo.Contents.SEALED, POLICY + "unattributed: quarantine\n", 0, 0);
    var quayside = new Quayside(1, stream);
    add(quayside, 1);
    quayside.append(0, List.of(order(1, 5)));

    Appender.Result refused = tryAppend(quayside, order(1, 6), order(2, 7));

    assertThat(refused.outcome()).isEqualTo(Outcome.TRY_AGAIN);
    assertThat(refused.message()).contains("schema 2", "schema sync");
    assertThat(alarms(quayside, "unknown-schema")).singleElement().asString().contains("schema 2");
    add(quayside, 2);
    assertThat(tryAppend(quayside, order(1, 6), order(2, 7)).baseOffset()).isOne();
    assertThat(alarms(quayside, "unknown-schema")).isEmpty();
    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
    var search = new ExportRoutes.Search("7", new ExportRoutes.Place(STREAM, 0, 0, null));
    assertThat(quayside.call(ExportRoutes.EXPORT, search).events())
        .extracting(ExportRoutes.Exported::value)
        .containsExactly("{\"buyer\":7,\"name\":\"" + Orders.secretOf(7) + "\"}");
  }

  @Test
  void anExportCountsNestedMessagesAsThePolicySays() throws IOException {
    String policy =
        "{version: 2, message_indexes: count-maps, entities: {o: {people: [{id: $.by, owns: [$.name]}]}}}";
    String proto =
        """
        syntax = "proto3";
        message Order {
          map<string, string> tags = 1;
          message Placed { string name = 1; string by = 2; }
          message Paid { string note = 1; }
        }""";
    var quayside =
        new Quayside(1, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, policy, 0, 0));
    // Only an earlier release took such a text.
    byte[] deflated =
        new DeflaterInputStream(new ByteArrayInputStream(proto.getBytes(ISO_8859_1)))
            .readAllBytes();
    var held =
        new StoredSchema(
            "1",
            0,
            Schema.Format.PROTOBUF,
            deflated,
            Map.of(),
            null,
            null,
            null,
            null,
            0,
            "tester");
    quayside.world.await(
        quayside.anyNode().metadata().update(tx -> tx.put(StoredSchema.TABLE, "1", held)));
    quayside.world.runFor(ofSeconds(1));
    byte[] placed = HexFormat.of().parseHex("0000000001" + "040002" + "0a03416461" + "120137");
    quayside.append(0, List.of(new Event(0, 1, null, placed, List.of())));

    var search = new ExportRoutes.Search("7", new ExportRoutes.Place(STREAM, 0, 0, null));
    assertThat(quayside.call(ExportRoutes.EXPORT, search).events())
        .extracting(ExportRoutes.Exported::value)
        .containsExactly("{\"name\":\"Ada\",\"by\":\"7\"}");
  }

  @Test
  void inHistoryItHoldsItsRangeAndErasuresUntilEachSchemaIsAdded() {
    Quayside quayside = withHistory(2).readers(POLICY).writers().beginBackfill(0);
    MigrationStatus blocked = quayside.awaitStatus(status -> status.state() == State.BLOCKED);
    assertThat(blocked.waitingFor().getFirst()).contains("schema 2, 3");
    quayside.erase(ErasureState.KEY_DESTROYED, "7");

    add(quayside, 3);
    quayside.world.runFor(ofSeconds(30));
    assertThat(quayside.erasure("7").state()).isEqualTo(ErasureState.KEY_DESTROYED);
    assertThat(quayside.call(MigrationRoutes.FINDINGS, ORDERS))
        .extracting(FindingGroup::schemas)
        .containsExactly(List.of("2"));
    add(quayside, 2);

    assertThat(quayside.await(Step.BACKFILL).findings()).isZero();
    quayside.awaitErasure("7", ErasureState.ERASED);
    assertThat(quayside.disksShowing(Orders.secretOf(7))).isEmpty();
    quayside.cutover().retire();
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(history(true)));
  }

  @Test
  void aDamagedEventWithAnIdThatNeverWasCanBeQuarantined() {
    var quayside = new Quayside(6, 1);
    quayside.append(0, List.of(order(1, 5), order(77_777, 6)));
    add(quayside, 1);
    quayside.readers(POLICY + "unattributed: quarantine\n").writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.state() == State.BLOCKED);

    quayside.call(
        SchemaRoutes.ADD,
        new Definition(77_777, null, Schema.Format.AVRO, "\"null\"", null, null, null));

    assertThat(quayside.await(Step.BACKFILL).quarantined()).isOne();
  }

  @Test
  void junkThatStartsLikeAGuidIsDamageAndNoneOfItIsShown() {
    var quayside = new Quayside(8, 1);
    byte[] junk = ByteBuffer.allocate(40).put((byte) 1).putLong(0xadaL).putLong(0xadaL).array();
    quayside.append(0, List.of(order(1, 5), new Event(0, 1, null, junk, List.of())));
    add(quayside, 1);
    quayside.readers(POLICY + "unattributed: quarantine\n").writers().beginBackfill(0);

    assertThat(quayside.await(Step.BACKFILL).quarantined()).isOne();
    assertThat(quayside.alarms().toString()).doesNotContain(new UUID(0xada, 0xada).toString());
  }

  @Test
  void eventsThatNameThousandsOfSchemasAreOneFinding() {
    var quayside = new Quayside(7, 1);
    quayside.append(0, IntStream.range(0, 2000).mapToObj(n -> order(100 + n, 5)).toList());
    quayside.readers(POLICY).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.state() == State.BLOCKED);

    assertThat(quayside.call(MigrationRoutes.FINDINGS, ORDERS))
        .singleElement()
        .satisfies(group -> assertThat(group.schemas()).hasSize(8).contains("100"))
        .extracting(FindingGroup::events)
        .isEqualTo(2000L);
  }

  @Test
  void itIsServedOnlyWhileNobodyCouldBeErasedInIt() {
    Quayside quayside = withHistory(3).readers(POLICY);
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(history(false)));
    assertThat(isServed(quayside, "app", 300)).isTrue();
    quayside.append(0, List.of(order(2, 60)));
    assertThat(isServed(quayside, "app", 1000)).isTrue();

    quayside.erase(ErasureState.KEY_DESTROYED, "60");

    assertThat(isServed(quayside, "app", 1000)).isFalse();
    assertThat(isServed(quayside, "app", 300)).isFalse();
    assertThat(alarms(quayside, "unknown-schema")).isNotEmpty();
    add(quayside, 2);
    assertThat(values(quayside.read("app", 0, 1000))).isEqualTo(values(List.of(order(2, 60, ""))));
  }

  @ParameterizedTest
  @EnumSource(Reads.class)
  void soIsOneThatAnEarlierPolicySealedWithItsValueClear(Reads reads) {
    String earlier = "entities: {shop.Order: {clear: [value]}}";
    var quayside =
        new Quayside(
            8, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, earlier, 0, 0));
    quayside.append(0, List.of(order(2, 7)));
    quayside.declare("app", reads).readers(POLICY);
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(List.of(order(2, 7))));

    quayside.erase(ErasureState.KEY_DESTROYED, "7");

    assertThat(isServed(quayside, "app", 0)).isFalse();
    add(quayside, 2);
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(List.of(order(2, 7, ""))));
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13, 14, 37})
  void newVersionsAnErasureAndPowerCutsDuringABackfillCostOnlyTime(long seed) {
    Quayside quayside = withHistory(seed).readers(POLICY).writers().beginBackfill(0);
    var expected = new ArrayList<>(history(true));
    quayside.erase(ErasureState.ACCEPTED, "7");
    for (int schema = 2; schema < 10; schema++) {
      int id = schema;
      int victim = 1 + quayside.world.random().nextInt(3);
      assertThat(tryAppend(quayside, order(id, 8)).outcome()).isNotEqualTo(Outcome.OK);
      addDuringPowerCut(quayside, victim, id);
      expected.addAll(
          quayside.append(0, IntStream.range(8, 48).mapToObj(n -> order(id, n)).toList()));
    }

    assertThat(quayside.await(Step.BACKFILL).mismatches()).isZero();
    quayside.cutover().retire();
    quayside.awaitErasure("7", ErasureState.ERASED);
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(expected));
    assertThat(quayside.disksShowing(Orders.SECRET)).isEmpty();
  }

  /**
   * The other two must add the schema by themselves, unless one's replica of the controller has yet
   * to catch up since its own power cut. It may have lost an entry that only the victim has.
   */
  private static void addDuringPowerCut(Quayside quayside, int victim, int id) {
    List<Replica<?>> unproven =
        Quayside.LOG_NODES.stream()
            .filter(node -> node != victim)
            .map(node -> quayside.cluster.context(node).groups())
            .<Replica<?>>map(groups -> groups.find(GroupKind.CONTROLLER.group(0)).orElseThrow())
            .filter(replica -> replica.status().standing() == Standing.UNPROVEN)
            .toList();
    quayside.machine(victim).cutPower();
    try {
      add(quayside, id);
      quayside.cluster.startAll();
    } catch (Refusal refusal) {
      assertThat(refusal.retriable()).isTrue();
      assertThat(unproven)
          .as("why else: %s", refusal)
          .anyMatch(replica -> replica.status().standing() == Standing.UNPROVEN);
      quayside.cluster.startAll();
      add(quayside, id);
    }
  }

  @Test
  void aConsumerOfOneTypeDoesNotSkipIt() {
    Quayside quayside = withHistory(4);
    quayside.call(
        ConsumerRoutes.SET,
        new ConsumerRoutes.Declaration("app", STREAM, Reads.OPEN, List.of("shop.Order"), null));
    quayside.readers(POLICY);

    assertThat(isServed(quayside, "app", 300)).isFalse();
    add(quayside, 2);
    add(quayside, 3);
    assertThat(values(quayside.read("app", 0, 0))).isEqualTo(values(history(false)));
  }

  @Test
  void aNodeThatHasNotHeardOfASchemaReportsNoMismatch() {
    Quayside quayside = withHistory(5).readers(POLICY).writers().beginBackfill(0);
    quayside.awaitStatus(status -> status.state() == State.BLOCKED);
    int leader = quayside.leader(0);
    quayside
        .world
        .network()
        .intercept(
            (_, to, method, _) ->
                to.value() != leader && method.matches("metadata.(watch|hearsay|latest).*")
                    ? null
                    : Duration.ZERO);
    for (int id : List.of(2, 3)) {
      var schema = new Definition(id, null, Schema.Format.AVRO, SCHEMA, null, null, null);
      quayside.cluster.context(leader).admin().call("tester", SchemaRoutes.ADD, schema);
    }
    quayside.world.runFor(ofSeconds(20));
    quayside.world.network().intercept((_, _, _, _) -> Duration.ZERO);

    MigrationStatus done =
        quayside.awaitStatus(
            status -> status.mismatches() > 0 || status.hasFinished(Step.BACKFILL));
    assertThat(done.mismatches()).isZero();
  }

  @Test
  void anOldImageThatLacksItSendsNoPlaintextUntilItHasHeardFromTheController() {
    Quayside quayside = withSevenAndEight(15);
    SimDisk image = quayside.machine(OLD).disk().copy();
    add(quayside, 1);
    quayside.erase(ErasureState.ERASED, "7");
    returnWithoutMetadata(quayside, image);

    assertThat(quayside.disksShowing(Orders.secretOf(7))).containsExactly(OLD);
    assertThat(buyersSent(quayside)).isEmpty();

    letOnlyOldNodeAnswerReads(quayside, true);
    Metadata metadata = quayside.cluster.context(OLD).metadata();
    quayside.world.runUntil("it has the schema", () -> HeldSchemas.has(metadata.image(), "1"));
    // At once, or the node would have scrubbed its own files.
    assertThat(buyersSent(quayside)).containsExactly(8);
  }

  @Test
  void anOldImageThatHasItSendsScrubbedPlaintextWithoutTheController() {
    Quayside quayside = withSevenAndEight(16);
    add(quayside, 1);
    quayside.world.runFor(ofSeconds(5));
    SimDisk image = quayside.machine(OLD).disk().copy();
    quayside.erase(ErasureState.ERASED, "7");
    returnWithoutMetadata(quayside, image);

    assertThat(buyersSent(quayside)).containsExactly(8);
  }

  @Test
  void oneThatTheWholeClusterLacksHoldsUpNoPeerOnceTheControllerHasAnswered() {
    Quayside quayside = withSevenAndEight(17);
    returnWithoutMetadata(quayside, quayside.machine(OLD).disk().copy());
    assertThat(buyersSent(quayside)).isEmpty();

    letOnlyOldNodeAnswerReads(quayside, true);
    quayside.eventually(
        "it sends", ofSeconds(30), () -> buyersSent(quayside).equals(List.of(7, 8)));
  }

  /** Plaintext of persons 7 and 8, under a policy, in a schema that has not been added. */
  private static Quayside withSevenAndEight(long seed) {
    var quayside = new Quayside(seed, 1);
    quayside.append(0, List.of(order(1, 7), order(1, 8)));
    return quayside.readers(POLICY).writers();
  }

  /** Starts the old node on the image. It gets its lease and the policy, but no newer metadata. */
  private static void returnWithoutMetadata(Quayside quayside, SimDisk image) {
    quayside.machine(OLD).kill();
    quayside.world.runFor(ofSeconds(5));
    quayside.machine(OLD).replaceDisk(image);
    letOnlyOldNodeAnswerReads(quayside, false);
    quayside.cluster.startAll();
    quayside.world.runFor(ofSeconds(5));
    assertThat(quayside.keys.get(new NodeId(OLD)).leased()).isTrue();
    assertThat(quayside.partitions(OLD).find(PARTITION).orElseThrow().state().policy()).isNotNull();
  }

  private static void letOnlyOldNodeAnswerReads(Quayside quayside, boolean withMetadata) {
    quayside
        .world
        .network()
        .intercept(
            (from, to, method, _) -> {
              boolean ofOld = from.value() == OLD || to.value() == OLD;
              boolean lost =
                  ofOld
                      ? !withMetadata && method.startsWith("metadata.")
                      : method.equals("raft.read");
              return lost ? null : Duration.ZERO;
            });
  }

  /** The buyers whose names node 2 is sent when it asks the old node for the whole log. */
  private static List<Integer> buyersSent(Quayside quayside) {
    Replica<?> asker = quayside.partitions(2).find(PARTITION).orElseThrow().replica();
    try {
      List<Entry> sent = quayside.world.await(asker.readFromPeer(1, Long.MAX_VALUE));
      return Stream.of(7, 8)
          .filter(
              n -> sent.stream().anyMatch(e -> DiskSearch.finds(e.payload(), Orders.secretOf(n))))
          .toList();
    } catch (Refusal _) {
      return List.of();
    }
  }

  @Test
  void anErasedValueOfAUnionThatAnEarlierReleaseSealedKeepsItsTypeWhileItsStreamIsSearched() {
    String orders = "version: 2\nentities:\n  order: {people: [{id: $.user, owns: [$]}]}\n";
    String union =
        """
        [{"type":"record","name":"order","fields":[{"name":"user","type":"long"},{"name":"street","type":"string"}]},
         {"type":"record","name":"refund","fields":[{"name":"at","type":"long"}]}]""";
    String typed = orders + "  refund: {clear: [$]}\ntype: schema\n";
    var quayside =
        new Quayside(18, new Streams.NewStream(STREAM, 1, StreamInfo.Contents.SEALED, typed, 0, 0));
    quayside.call(
        SchemaRoutes.ADD, new Definition(1, null, Schema.Format.AVRO, union, null, null, null));
    quayside.erase(ErasureState.ERASED, "1");
    quayside.world.runFor(ofSeconds(3));
    // A policy that takes no type from the schema still stores the shortest branch.
    var rules = quayside.partitions(1).rules("", List.of(), orders);
    var people = new KeyBatch();
    var plan = new SealPlan();
    var sealed = new EventBatch();
    byte[] value = HexFormat.of().parseHex("0000000001" + "00020278");
    plan.scan(
        rules,
        EventBatch.of(List.of(new Event(0, 0, null, value, List.of()))),
        Form.PRODUCED,
        people);
    quayside.world.await(
        quayside.keys.get(new NodeId(1)).resolve(people, Keys.Need.CREATE, Keys.Urgency.LIVE));
    plan.seal(new SplittableRandom(1), sealed);
    quayside.load(0, 0, 1, sealed.events(), true);
    quayside
        .world
        .network()
        .intercept(
            (_, _, method, _) -> method.equals("migration.misplaced") ? null : Duration.ZERO);
    quayside.world.await(
        quayside
            .anyNode()
            .metadata()
            .update(tx -> MisplacedValues.inherit(tx, StreamInfo.require(tx, STREAM), false)));

    for (Reads reads : List.of(Reads.OPEN, Reads.SEALED)) {
      quayside.call(
          ConsumerRoutes.SET,
          new ConsumerRoutes.Declaration(reads.name(), STREAM, reads, List.of("order"), null));
      assertThat(quayside.read(reads.name(), 0, 0)).hasSize(1);
    }
  }
}
