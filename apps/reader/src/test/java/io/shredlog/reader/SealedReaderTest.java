package io.shredlog.reader;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.env.Clock;
import io.shredlog.records.Bytes;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.KeyBatch.Outcome;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.blanks.ErasedBranches;
import io.shredlog.sealing.blanks.RowMarks;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.lending.Lending.Blank;
import io.shredlog.sealing.lending.Lending.KeyReply;
import io.shredlog.sealing.lending.Lending.KeyRequest;
import io.shredlog.sealing.lending.Lending.Renewal;
import io.shredlog.sealing.lending.Lending.Renewed;
import io.shredlog.sealing.lending.Lending.SourceReply;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.Type;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealedReaderTest {
  private static final PersonHasher HASHER = new PersonHasher(new byte[16]);
  private static final String POLICY =
      "{entities: {note: {clear: [key, $.by], people: [{id: $.by, owns: [$.text, 'header:ip']}]}}, unattributed: quarantine}";
  private static final StreamRules RULES =
      new StreamRules(Policy.parse(POLICY), HASHER, HASHER.quarantine("s", 0));

  /** A cluster and a clock that the test drives. */
  private static final class Cluster implements Lender, Clock {
    final List<KeyId> erasureEntries = new ArrayList<>();
    final List<String> holders = new ArrayList<>();
    Runnable whileReplyTravels = () -> {};
    long nanos;
    boolean cutOff;
    int keysLent;
    int blanksAsked;
    boolean streamIsDeleted;
    StreamRules rules;
    boolean lendsQuarantineKey;
    byte[] withheld;

    /** Those whose key was lost, and who have a new one. */
    final List<KeyId> rekeyed = new ArrayList<>();

    /** Those for whom the cluster finds neither a key nor an erasure entry. */
    final List<KeyId> missing = new ArrayList<>();

    void erase(String person) {
      erasureEntries.add(HASHER.hash(PersonId.parse(person)));
    }

    @Override
    public Renewed renew(Renewal renewal) {
      reach();
      holders.add(renewal.holder());
      var erased =
          ByteBuffer.allocate(
              renewal.position() < 0
                  ? 0
                  : (erasureEntries.size() - (int) renewal.position()) * KeyId.SIZE);
      erasureEntries
          .subList(erasureEntries.size() - erased.capacity() / KeyId.SIZE, erasureEntries.size())
          .forEach(id -> id.write(erased));
      return travel(
          new Renewed(
              true, erased.array(), renewal.position() < 0, erasureEntries.size(), withheld));
    }

    @Override
    public KeyReply keys(KeyRequest request) {
      reach();
      var batch = new KeyBatch();
      for (var ids = ByteBuffer.wrap(request.ids()); ids.hasRemaining(); keysLent++) {
        batch.add(KeyId.read(ids));
      }
      resolve(batch);
      byte[] outcomes = new byte[batch.size()];
      for (int entry = 0; entry < batch.size(); entry++) {
        Outcome outcome =
            batch.id(entry).equals(RULES.quarantineKey()) && !lendsQuarantineKey
                ? Outcome.NOT_ERASED
                : batch.outcome(entry);
        outcomes[entry] = (byte) outcome.ordinal();
      }
      byte[] first = new byte[batch.size()];
      IntStream.range(0, first.length)
          .filter(entry -> !rekeyed.contains(batch.id(entry)))
          .forEach(entry -> first[entry] = 1);
      return travel(
          new KeyReply(
              outcomes,
              batch.secretKeys(),
              erasureEntries.size(),
              rekeyed.isEmpty() ? null : true,
              request.askFirstKeys() == null ? null : first));
    }

    @Override
    public SourceReply source(String stream) {
      return new SourceReply(stream.equals("plain"), stream.equals("s"));
    }

    @Override
    public Blank blank(Blank stored) {
      reach();
      blanksAsked++;
      if (rules != null) {
        return ErasedBranches.mend(
            streamIsDeleted ? List.of() : List.of(rules.policy()), HASHER, rules.schemas(), stored);
      }
      return new Blank(stored.type(), stored.value() + "00", stored.schemaHeader());
    }

    void resolve(KeyBatch batch) {
      batch.setKeysWereLost(!rekeyed.isEmpty());
      for (int entry = 0; entry < batch.size(); entry++) {
        if (erasureEntries.contains(batch.id(entry))) {
          batch.setErased(entry, 1);
        } else if (missing.contains(batch.id(entry))) {
          batch.setUnknown(entry);
        } else {
          batch.setLive(
              entry,
              ByteBuffer.allocate(KeyBatch.KEY_SIZE)
                  .putLong(batch.hi(entry))
                  .putInt(rekeyed.indexOf(batch.id(entry)))
                  .array(),
              0);
        }
      }
    }

    private void reach() {
      if (cutOff) {
        throw new ReaderException("No node answers.", true, null);
      }
    }

    private <T> T travel(T reply) {
      Runnable once = whileReplyTravels;
      whileReplyTravels = () -> {};
      once.run();
      return reply;
    }

    @Override
    public long nanos() {
      nanos += 10_000_000;
      return nanos;
    }

    @Override
    public long epochMillis() {
      return 0;
    }
  }

  private final Cluster cluster = new Cluster();
  private SealedReader reader =
      new SealedReader(cluster, cluster, Duration.ofMillis(200), 10, false);

  @BeforeEach
  void getLease() {
    reader.renewer().renew();
  }

  private static Event note(String by) {
    return Event.of(0, "k", "{\"by\":\"" + by + "\",\"text\":\"secret\"}")
        .withHeader("ip", "10.0.0.1");
  }

  private Event seal(Event event) {
    return seal(RULES, event);
  }

  private Event seal(StreamRules rules, Event event) {
    var plan = new SealPlan();
    var keys = new KeyBatch();
    var sealed = new EventBatch();
    plan.scan(rules, EventBatch.of(List.of(event)), Form.PRODUCED, keys);
    cluster.resolve(keys);
    plan.seal(new Random(1), sealed);
    return sealed.event(0);
  }

  private Event open(Event event) {
    return reader.openEvents("s", List.of(event)).getFirst();
  }

  /** A note by so many people, with a clear header whose name is in Latin-1, as it is stored. */
  private EventBatch sealWithOddName(int people) {
    var policy =
        Policy.parse(
            "{entities: {note: {clear: ['header:*'], people: [{id: '$[*].by', owns: '$[*]'}]}}}");
    var rules = new StreamRules(policy, HASHER, RULES.quarantineKey());
    var plan = new SealPlan();
    var keys = new KeyBatch();
    var sealed = new EventBatch();
    plan.scan(rules, withOddName(notes(people)), Form.PRODUCED, keys);
    cluster.resolve(keys);
    plan.seal(new Random(1), sealed);
    return sealed;
  }

  /** The same for two people, as that release sealed it: bound to the name's bytes. */
  private static EventBatch sealedWithOddNameByRelease020() {
    String header =
        "01086e6f7465041202c8d8c7a3f555bab2cb0a22e400d016721202be31fcb50c8bf7ec8a1089462d"
            + "82c2fa73d51abbd89cb8196f0efb68040402100cab78a0b9be54b10f7b005a8cc36df38e993001c9"
            + "22b425fc9ba9280ad32e035ec8790a29b0397893de09b79c7f01b085b774";
    return withOddName(
        "[null, null]".getBytes(UTF_8),
        new Event.Header("shredlog-sealed", HexFormat.of().parseHex(header)));
  }

  private static EventBatch withOddName(byte[] value, Event.Header... more) {
    var note = new EventBatch();
    Bytes body = note.beginEvent();
    body.putVarint(-1);
    body.putField(value, 0, value.length);
    body.putVarint(1 + more.length);
    body.putField("café".getBytes(ISO_8859_1), 0, 4);
    body.putVarint(-1);
    for (Event.Header header : more) {
      body.putField(header.name().getBytes(UTF_8), 0, header.name().length());
      body.putField(header.value(), 0, header.value().length);
    }
    note.endEvent(0, 0);
    return note;
  }

  private static byte[] notes(int people) {
    return IntStream.range(0, people)
        .mapToObj(n -> "{\"by\":" + n + "}")
        .toList()
        .toString()
        .getBytes(UTF_8);
  }

  /** As Kafka's client gives it, with the bytes of its first header's name. */
  private static ConsumerRecord<byte[], byte[]> polled(EventBatch sealed) {
    Event event = sealed.event(0);
    var record = new ConsumerRecord<>("s", 0, 0, event.key(), event.value());
    var name =
        ByteBuffer.wrap(
            sealed.bytes(), sealed.headerNameStart(0, 0), sealed.headerNameLength(0, 0));
    record.headers().add(new RecordHeader(name.slice(), null));
    event.headers().stream().skip(1).forEach(one -> record.headers().add(one.name(), one.value()));
    return record;
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 2", "false, 9"})
  void aPolledRecordOpensThoughAHeadersNameIsNotUtf8(boolean earlier, int people) {
    EventBatch sealed = earlier ? sealedWithOddNameByRelease020() : sealWithOddName(people);
    ConsumerRecord<byte[], byte[]> record = polled(sealed);
    cluster.cutOff = true;
    assertThatThrownBy(() -> reader.open(List.of(record))).isInstanceOf(ReaderException.class);
    cluster.cutOff = false;

    assertThat(reader.open(List.of(record)).getFirst().value()).isEqualTo(notes(people));
  }

  @Test
  void andSoDoesOneThatWasKeptWithThatNameAsText() {
    cluster.rekeyed.add(HASHER.hash(PersonId.parse("someone")));
    EventBatch sealed = sealWithOddName(2);
    assertThat(open(sealed.event(0)).value()).isEqualTo(notes(2));

    cluster.missing.add(HASHER.hash(PersonId.parse("0")));
    reader = new SealedReader(cluster, cluster, Duration.ofMillis(200), 10, false);
    reader.renewer().renew();

    assertThat(open(sealed.event(0)).headerText("shredlog-lost")).isEqualTo("[\"$[0]\"]");
    assertThat(new String(reader.open(List.of(polled(sealed))).getFirst().value(), UTF_8))
        .isEqualTo("[null, {\"by\":1}]");
  }

  @Test
  void aFramedValueThatIsWhollyErasedReadsAsTheClusterSays() {
    var record = new Type(Type.Kind.RECORD, "Note");
    Schema schema = Schema.avro(record.add(new Type.Member("by", new Type(Type.Kind.STRING, ""))));
    var policy = Policy.parse("{version: 2, entities: {note: {people: [{id: $.by, owns: $}]}}}");
    var rules = new StreamRules(policy, HASHER, RULES.quarantineKey()).with(_ -> schema);
    var note = new Event(0, 0, null, HexFormat.of().parseHex("00000000010261"), List.of());
    Event sealed = seal(rules, note);
    assertThat(open(sealed)).isEqualTo(note);

    cluster.erase("a");
    reader.renewer().renew();

    assertThat(List.of(open(sealed), open(sealed)))
        .map(event -> HexFormat.of().formatHex(event.value()))
        .containsOnly("000000000100" + "00");
    assertThat(cluster.blanksAsked).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void soDoesAnErasedBooleanKey(boolean streamIsDeleted) {
    cluster.streamIsDeleted = streamIsDeleted;
    Type votes = Type.map(new Type(Type.Kind.BOOLEAN, ""), new Type(Type.Kind.STRING, ""));
    Type poll =
        new Type(Type.Kind.RECORD, "Poll").add(new Type.Member("m", votes, 1, Type.Absence.EMPTY));
    Schema schema = Schema.protobuf(List.of(new Schema.Message(poll, List.of())));
    var policy =
        Policy.parse(
            "{version: 2, entities: {e: {clear: [$], people: [{id: '$.m.*', owns: '$.m.*~'}]}}}");
    cluster.rules = new StreamRules(policy, HASHER, RULES.quarantineKey()).with(_ -> schema);
    byte[] value = HexFormat.of().parseHex("000000000100" + "0a050800120161" + "0a050801120162");
    Event sealed = seal(cluster.rules, new Event(0, 0, null, value, List.of()));

    cluster.erase("b");
    reader.renewer().renew();

    assertThat(open(sealed).value()).isEqualTo(value);
    assertThat(open(sealed).headerText("shredlog-erased")).isEqualTo("[\"$.m.shredlog_1~\"]");
  }

  @Test
  void anErasedFieldThatAConnectSchemaRequiresIsEmpty() {
    var policy = Policy.parse("entities: {e: {clear: [$], people: [{id: key, owns: $.payload}]}}");
    String row = "{\"schema\":{\"type\":\"string\"},\"payload\":\"%s\"}";
    var rules = new StreamRules(policy, HASHER, RULES.quarantineKey());
    Event sealed = seal(rules, Event.of(0, "a", row.formatted("Ada")));

    cluster.erase("a");
    reader.renewer().renew();

    assertThat(open(sealed).valueText()).isEqualTo(row.formatted(""));
  }

  @Test
  void aFirstLeaseWhoseAnswerWasLostIsNotTakenUpAtAnotherPosition() {
    reader = new SealedReader(cluster, cluster, Duration.ofMillis(200), 10, true);
    cluster.holders.clear();
    cluster.whileReplyTravels =
        () -> {
          throw new ReaderException("No node answers.", true, null);
        };

    IntStream.range(0, 3).forEach(_ -> reader.renewer().renew());

    assertThat(cluster.holders.get(1))
        .isNotEqualTo(cluster.holders.get(0))
        .isEqualTo(cluster.holders.get(2));
  }

  @Test
  void aQuarantineKeyThatARenewalWithholdsIsDropped() {
    cluster.lendsQuarantineKey = true;
    Event junk = seal(Event.of(0, "k", "{junk"));
    assertThat(open(junk).valueText()).isEqualTo("{junk");

    var id = ByteBuffer.allocate(KeyId.SIZE);
    RULES.quarantineKey().write(id);
    cluster.withheld = id.array();
    cluster.lendsQuarantineKey = false;
    reader.renewer().renew();

    assertThat(open(junk).valueText()).isNull();
    assertThat(open(junk).headerText("shredlog-quarantined")).isEqualTo("true");
  }

  @Test
  void opensSealedRecordsPassesOthersAndBorrowsEachKeyOnce() {
    List<Event> mixed = List.of(seal(note("a")), note("b"), seal(note("a")));
    assertThat(reader.openEvents("s", mixed)).containsExactly(note("a"), note("b"), note("a"));
    assertThat(reader.openEvents("s", mixed)).containsExactly(note("a"), note("b"), note("a"));
    assertThat(cluster.keysLent).isOne();
  }

  @Test
  void aKeyThatIsMerelyMissingIsAnExceptionAndIsAskedForAgain() {
    Event sealed = seal(note("a"));
    cluster.missing.add(HASHER.hash(PersonId.parse("a")));

    assertThatThrownBy(() -> open(sealed)).isInstanceOf(ReaderException.class);

    cluster.missing.clear();
    assertThat(open(sealed)).isEqualTo(note("a"));
  }

  @Test
  void anAlteredRecordIsNotTakenForOneWhoseKeyIsLost() {
    Event kept = seal(note("a"));
    Event lost = seal(note("b"));
    cluster.rekeyed.add(HASHER.hash(PersonId.parse("b")));
    Event later = seal(note("b"));

    assertThat(open(lost).headerText("shredlog-lost")).isNotNull();
    assertThat(reader.openEvents("s", List.of(kept, later))).containsExactly(note("a"), note("b"));
    for (Event sealed : List.of(kept, later)) {
      byte[] value = sealed.value().clone();
      value[2] ^= 1;
      var altered = new Event(0, sealed.timestamp(), sealed.key(), value, sealed.headers());
      assertThatThrownBy(() -> open(altered)).hasMessageContaining("altered");
    }
  }

  @Test
  void opensMorePeopleThanItsCacheHolds() {
    List<Event> notes = IntStream.range(0, 100).mapToObj(person -> note("p" + person)).toList();
    assertThat(reader.openEvents("s", notes.stream().map(this::seal).toList())).isEqualTo(notes);
  }

  @Test
  void erasureEntryDropsACachedKey() {
    Event sealed = seal(note("a"));
    open(sealed);
    cluster.erase("a");
    reader.renewer().renew();
    assertThat(open(sealed).valueText()).doesNotContain("secret");
  }

  @Test
  void keyReplyThatAnErasureOvertookIsDiscarded() {
    Event sealed = seal(note("a"));
    cluster.whileReplyTravels =
        () -> {
          cluster.erase("a");
          reader.renewer().renew();
        };
    assertThat(open(sealed).valueText()).doesNotContain("secret");
  }

  @Test
  void keyFromANodeThatLagsBehindTheReaderIsDiscarded() {
    Event sealed = seal(note("a"));
    cluster.erase("a");
    reader.renewer().renew();
    cluster.erasureEntries.clear();
    cluster.whileReplyTravels = () -> cluster.erase("a");
    assertThat(open(sealed).valueText()).doesNotContain("secret");
  }

  @Test
  void erasureDuringACallReachesACachedKeyAndCostsOthersNoSecondLookUp() {
    List<Event> sealed = List.of(seal(note("a")), seal(note("b")));
    open(sealed.getFirst());
    cluster.whileReplyTravels =
        () -> {
          cluster.erase("a");
          reader.renewer().renew();
        };
    List<Event> opened = reader.openEvents("s", sealed);
    assertThat(opened.getFirst().valueText()).doesNotContain("secret");
    assertThat(opened.getLast()).isEqualTo(note("b"));
    assertThat(cluster.keysLent).isEqualTo(2);
  }

  @Test
  void cutOffItStopsOpeningWhenTheLeaseLapsesAndLaterWipesItsKeys() {
    reader = new SealedReader(cluster, cluster, Duration.ofMillis(200), 10, true);
    getLease();
    Event sealed = seal(note("a"));
    open(sealed);
    cluster.cutOff = true;
    assertThat(open(sealed)).isEqualTo(note("a"));
    cluster.nanos += Duration.ofSeconds(5).toNanos();
    assertThatThrownBy(() -> open(sealed))
        .isInstanceOfSatisfying(ReaderException.class, e -> assertThat(e.retriable()).isTrue());

    cluster.nanos += Duration.ofSeconds(5).toNanos();
    cluster.cutOff = false;
    reader.renewer().renew();
    assertThat(open(sealed)).isEqualTo(note("a"));
    assertThat(cluster.keysLent).isEqualTo(2);
  }

  @Test
  void aReaderWhoseClockStoodStillOpensNobodyErasedMeanwhile() {
    List<Event> sealed = List.of(seal(note("a")), seal(note("b")));
    reader.openEvents("s", sealed);
    cluster.erase("a");

    cluster.cutOff = true;
    assertThatThrownBy(() -> reader.openEvents("s", sealed)).isInstanceOf(ReaderException.class);

    cluster.cutOff = false;
    List<Event> opened = reader.openEvents("s", sealed);
    assertThat(opened.getFirst().valueText()).doesNotContain("secret");
    assertThat(opened.getLast()).isEqualTo(note("b"));
  }

  @Test
  void delayedRenewalStartsNoFreshLease() {
    Event sealed = seal(note("a"));
    open(sealed);
    cluster.whileReplyTravels = () -> cluster.nanos += Duration.ofSeconds(6).toNanos();
    reader.renewer().renew();
    assertThatThrownBy(() -> open(sealed)).isInstanceOf(ReaderException.class);
  }

  @Test
  void leaseThatLapsesDuringACallReturnsNothing() {
    Event sealed = seal(note("a"));
    cluster.whileReplyTravels = () -> cluster.nanos += Duration.ofSeconds(6).toNanos();
    assertThatThrownBy(() -> open(sealed)).isInstanceOf(ReaderException.class);
  }

  @Test
  void withheldQuarantineKeyLeavesTheRecordMarked() {
    List<Event> opened =
        reader.openEvents("s", List.of(seal(Event.of(0, "k", "{broken")), seal(note("a"))));
    assertThat(opened.getFirst().headerText("shredlog-quarantined")).isNotNull();
    assertThat(opened.getLast()).isEqualTo(note("a"));
  }

  @Test
  void aClosedReaderOpensNothing() {
    Event sealed = seal(note("a"));
    reader.close();

    assertThatThrownBy(() -> open(sealed)).hasMessageContaining("closed");
  }

  @Test
  void forwardedHeadersPassThroughOnlyFromAStreamWithNoPolicy() {
    Event sealed = seal(note("a"));
    byte[] derived = "5".getBytes(UTF_8);

    assertThat(
            reader.open(
                List.of(
                    fetched("plain", derived, sealed), fetched("plain", sealed.value(), sealed))))
        .extracting(ConsumerRecord::value)
        .containsExactly(derived, note("a").value());
    List<Event> kept = List.of(new Event(0, 0, sealed.key(), derived, sealed.headers()));
    assertThat(reader.openEvents("plain", kept)).isEqualTo(kept);
    assertThatThrownBy(() -> reader.openEvents("s", kept)).hasMessageContaining("cannot be opened");
    assertThatThrownBy(() -> reader.open(List.of(fetched("s", derived, sealed))))
        .hasMessageContaining("cannot be opened");
  }

  private Event servedCart(String value, boolean row) {
    var policy =
        Policy.parse(
            "{entities: {e: {clear: ['key:$.shop', $.m], people: [{id: 'key:$.by', owns: [$.n]}]}}}");
    Event sealed =
        seal(
            new StreamRules(policy, HASHER, RULES.quarantineKey()),
            Event.of(0, "{\"shop\":1,\"by\":2}", value));
    return row
        ? sealed.withHeader(RowMarks.ROW, new String(RowMarks.markFor(sealed).value(), UTF_8))
        : sealed;
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void anErasureLeavesARecordWithForwardedHeadersAsItIs(boolean row, boolean erasedFirst) {
    Event early = servedCart("{\"n\":1}", row);
    cluster.erase("2");
    Event cart = erasedFirst ? servedCart("{\"n\":1}", row) : early;
    byte[] own = "{\"shop\":1,\"month\":\"January\"}".getBytes(UTF_8);
    var total = new Event(0, 0, own, own, cart.headers());

    List<Event> opened = reader.openEvents("plain", List.of(total, cart));

    assertThat(opened.getFirst()).isEqualTo(total);
    // Only a row has a checksum, which shows that it is a true copy.
    assertThat(opened.getLast()).isEqualTo(row ? open(cart) : cart);
    assertThat(open(cart).headerText("shredlog-erased")).contains("key:$.by");
    assertThat(open(cart).key()).isEqualTo(row ? null : cart.key());
  }

  @ParameterizedTest
  @CsvSource({
    "false, short",
    "false, a key that is longer than the sealed one",
    "true, a key that is longer than the sealed one"
  })
  void aCopyUnderAnotherKeyOpensAndKeepsThatKey(boolean row, String key) {
    Event cart = servedCart("{\"n\":1}", row);
    var copy =
        List.of(new Event(0, cart.timestamp(), key.getBytes(UTF_8), cart.value(), cart.headers()));

    assertThat(reader.openEvents("plain", copy)).containsExactly(Event.of(0, key, "{\"n\":1}"));
    assertThatThrownBy(() -> reader.openEvents("s", copy)).hasMessageContaining("cannot be opened");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"m\":\"a, b\",\"n\":1}|{ \"m\" : \"a, b\", \"n\" : null }",
        "{\"m\": 1, \"n\": 1}|{\"m\":1,\"n\":null}"
      })
  void aRespacedCopyIsRefused(String produced, String copied) {
    Event cart = servedCart(produced, false);

    assertThatThrownBy(() -> reader.open(List.of(fetched("plain", copied.getBytes(UTF_8), cart))))
        .hasMessageContaining("byte for byte");
  }

  @Test
  void anErasureMarksNoDerivedAvroValue() {
    var record = new Type(Type.Kind.RECORD, "Note");
    Schema schema = Schema.avro(record.add(new Type.Member("by", new Type(Type.Kind.STRING, ""))));
    var policy = Policy.parse("{version: 2, entities: {note: {people: [{id: $.by, owns: $.by}]}}}");
    cluster.rules = new StreamRules(policy, HASHER, RULES.quarantineKey()).with(_ -> schema);
    byte[] value = HexFormat.of().parseHex("00000000010261");
    Event sealed = seal(cluster.rules, new Event(0, 0, null, value, List.of()));
    assertThat(open(sealed).value()).isEqualTo(value);
    var derived =
        List.of(new Event(0, 0, null, HexFormat.of().parseHex("000000000200"), sealed.headers()));
    cluster.erase("a");

    assertThat(reader.openEvents("plain", derived)).isEqualTo(derived);
    assertThatThrownBy(() -> reader.openEvents("s", derived)).hasMessageContaining("altered");
    assertThat(open(sealed).headerText("shredlog-erased")).isEqualTo("[\"$.by\"]");
  }

  @Test
  void norAJsonValueThatHasANullInTheSamePlace() {
    Event sealed = seal(note("a"));
    byte[] other = "{\"id\":\"7\",\"paid\":null}".getBytes(UTF_8);
    var derived = List.of(new Event(0, 0, null, other, sealed.headers()));
    cluster.erase("a");

    assertThat(reader.openEvents("plain", derived)).isEqualTo(derived);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void anErasedCopyUnderAnotherKeyIsMarkedOnlyForItsValue(boolean checksum, boolean seller) {
    var policy =
        Policy.parse(
            "{entities: {e: {clear: ['key:$.shop'], people: [{id: 'key:$.by', owns: [$.n]}, {id: $.s}]}}}");
    String value = seller ? "{\"n\":%s,\"s\":3}" : "{\"n\":%s}";
    if (checksum) {
      cluster.rekeyed.add(HASHER.hash(PersonId.parse("someone")));
    }
    Event cart =
        seal(
            new StreamRules(policy, HASHER, RULES.quarantineKey()),
            Event.of(0, "{\"shop\":1,\"by\":2}", value.formatted(1)));
    cluster.erase("2");

    for (String key : List.of("own", "a key that is longer than the sealed one")) {
      var copy = new Event(0, cart.timestamp(), key.getBytes(UTF_8), cart.value(), cart.headers());
      Event marked =
          Event.of(0, key, value.formatted("null")).withHeader("shredlog-erased", "[\"$.n\"]");
      assertThat(reader.openEvents("plain", List.of(copy)))
          .containsExactly(checksum || seller ? marked : copy);
    }
  }

  @Test
  void theLongestPatienceWorks() {
    reader = new SealedReader(cluster, cluster, Duration.ofMillis(Long.MAX_VALUE), 10, false);
    getLease();

    assertThat(open(seal(note("a")))).isEqualTo(note("a"));
  }

  private static ConsumerRecord<byte[], byte[]> fetched(String stream, byte[] value, Event like) {
    var record = new ConsumerRecord<>(stream, 0, 0, like.key(), value);
    like.headers().forEach(header -> record.headers().add(header.name(), header.value()));
    return record;
  }

  @Test
  void headersAddedAfterOursAreKeptAndHideNothing() {
    Event traced = seal(note("a")).withHeader("traceparent", "00-1").withHeader("b3", null);

    assertThat(open(traced))
        .isEqualTo(note("a").withHeader("traceparent", "00-1").withHeader("b3", null));
  }

  @Test
  void erasedAndWithheldHeadersAreEmpty() {
    Event sealed = seal(note("a"));
    cluster.erase("a");
    reader.renewer().renew();

    assertThat(open(sealed).headerText("ip")).isEmpty();
    assertThat(open(seal(note("a"))).headerText("ip")).isEmpty();
    assertThat(open(seal(Event.of(0, "k", "{").withHeader("ip", "1"))).headerText("ip")).isEmpty();
  }
}
