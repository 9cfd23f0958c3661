package io.shredlog.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.GeneralPath;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.UnopenableException;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro and Protobuf that follow a program come out byte for byte as from the general path. */
class BinaryProgramsTest {
  private static final int ID = 7;
  private static final int COPIES_THAT_TEACH = 40;
  private static final String BIDS =
      "{version: 2, entities: {e: {clear: [$], people: [{id: '$.bids[*].by', owns: ['$.bids[*].says']}]}}}";

  private final SealPlan compiled = new SealPlan().refusingNothing().forBlocks();
  private final SealPlan general = GeneralPath.plan().refusingNothing();
  private int followed;
  private int followedWithErasures;
  private int followedMasked;
  private int followedDrifting;
  private int openedInOnePass;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void underAnySchemaThroughErasuresAndAmendments(boolean avro) {
    for (int seed = 0; seed < 30; seed++) {
      var random = new Random(seed);
      GeneratedSchema schema = avro ? new GeneratedAvro(random) : new GeneratedProtobuf(random);
      FramedStream first =
          new FramedStream(schema.policy()).with(ID, schema.format(), schema.text());
      List<byte[]> taught = lessons(first, schema, random);
      for (FramedStream stream : List.of(first, amended(first, random), narrowed(first, random))) {
        assertAgree(stream, schema, taught, random);
      }
    }
    assertThat(followed).isGreaterThan(1_000);
    assertThat(followedWithErasures).isGreaterThan(200);
    assertThat(followedMasked).isGreaterThan(100);
    assertThat(followedDrifting).isGreaterThan(100);
    assertThat(openedInOnePass).isGreaterThan(500);
  }

  @Test
  void aListMayBeCutIntoOtherBlocksThanItsProgramsWas() {
    var stream =
        new FramedStream(BIDS)
            .with(
                ID,
                Schema.Format.AVRO,
                """
                {"type": "record", "name": "Sale", "fields": [{"name": "bids", "type": {
                  "type": "array", "items": {"type": "record", "name": "Bid", "fields": [
                    {"name": "by", "type": "long"}, {"name": "says", "type": "string"}]}}}]}
                """);
    List<Event> ways =
        Stream.of(
                "04 020278 040279 00",
                "030c 020278 040279 00",
                "0106 020278 0106 040279 00",
                "0106 020278 02 040279 00",
                "02 020278 0106 040279 00",
                "04 82000278 040279 00",
                "04 010278 040279 00")
            .map(BinaryProgramsTest::ofHex)
            .toList();
    for (Event way : ways) {
      FramedStream fresh = under(BIDS, stream);
      teach(fresh, way);
      assertThat(GeneralPath.scanned(compiled, COPIES_THAT_TEACH - 1)).isFalse();
      assertAgree(fresh, FramedStream.numbered(ways), Form.PRODUCED);
    }
  }

  @Test
  void aMapHasAProgramOnlyIfNoKeyCouldMatter() {
    String policy =
        "{version: 2, entities: {e: {clear: [$.id, '$.m[*]', '$.m[*]~'], people: [{id: $.id, owns: [%s]}]}}}";
    var clear =
        new FramedStream(policy.formatted("key"))
            .with(
                ID,
                Schema.Format.AVRO,
                """
                {"type": "record", "name": "Tagged", "fields": [{"name": "id", "type": "long"},
                  {"name": "m", "type": {"type": "map", "values": "string"}}]}
                """);
    FramedStream partlyOwned = under(policy.formatted("$.m.y"), clear);
    List<Event> xThenY = List.of(ofHex("02 02 0278 027a 00"), ofHex("02 02 0279 027a 00"));
    for (FramedStream stream : List.of(clear, partlyOwned)) {
      teach(stream, xThenY.getFirst());
      assertAgree(stream, FramedStream.numbered(xThenY), Form.PRODUCED);
      assertThat(GeneralPath.scanned(compiled, 1)).isEqualTo(stream.equals(partlyOwned));
      assertThat(compiled.hasValues(1)).isEqualTo(stream.equals(partlyOwned));
    }
  }

  @Test
  void anEmptyUndeclaredFieldTeachesNothingWhereAFullOneIsRefused() {
    var stream =
        new FramedStream(
                "{version: 2, entities: {e: {clear: [$.id], people: [{id: $.id, owns: [key]}, {id: $.renamed, owns: [$.theirs]}]}}}",
                Release.V0_5)
            .with(
                ID,
                Schema.Format.AVRO,
                """
                {"type": "record", "name": "Later", "fields": [
                  {"name": "id", "type": "long"}, {"name": "added", "type": "string"}]}
                """);
    teach(stream, ofHex("02 00"));
    assertThat(compiled.drifted(0)).isTrue();
    assertThat(stream.flaw(ofHex("02 0278"))).isEqualTo(Finding.Reason.UNDECLARED_FIELD);
  }

  @Test
  void anyDamageToTheHeaderHasTheGeneralPathsOutcome() {
    var stream =
        new FramedStream(BIDS)
            .with(
                ID,
                Schema.Format.PROTOBUF,
                """
                syntax = "proto3";
                message Sale { message Bid { int64 by = 1; string says = 2; } repeated Bid bids = 1; }
                """);
    Event sealed = stream.seal(ofHex("00 0a05 0801 120178 0a05 0802 120179"));
    stream.open(sealed);
    assertThat(GeneralPath.opens(stream.opening, 0)).isFalse();
    Event.Header sound = sealed.headers().getLast();
    byte[] bytes = Objects.requireNonNull(sound.value());
    for (int bit = 0; bit < Byte.SIZE * bytes.length; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (byte[] header : List.of(flipped, Arrays.copyOf(bytes, bit / Byte.SIZE))) {
        var damaged =
            new Event(0, 0, null, sealed.value(), List.of(new Event.Header(sound.name(), header)));
        assertThat(outcome(stream, stream.opening, damaged))
            .isEqualTo(outcome(stream, stream.general, damaged));
      }
    }
  }

  private static Object outcome(FramedStream stream, Opening opener, Event sealed) {
    try {
      return stream.openBy(opener, List.of(sealed));
    } catch (UnopenableException e) {
      return e.toString();
    }
  }

  private static Event ofHex(String hex) {
    return FramedStream.event(
        FramedStream.framed(ID, HexFormat.of().parseHex(hex.replace(" ", ""))));
  }

  private static FramedStream under(String policy, FramedStream before) {
    var stream = new FramedStream(policy);
    stream.schemas.putAll(before.schemas);
    return stream;
  }

  /** Under a policy that leaves most fields undeclared. */
  private static FramedStream narrowed(FramedStream before, Random random) {
    return under(
        "{version: 2, entities: {e: {clear: [$.a, %s], people: [{id: $.a, owns: [$.bids]}, %s]}}}"
            .formatted(
                pick(random, "", "'$.votes[*]', '$.votes[*]~'"),
                pick(random, "", "", "{id: $.renamed, owns: [$.theirs]}")),
        before);
  }

  /** The very same schema, under a policy with purposes, kinds, a key and a header. */
  private static FramedStream amended(FramedStream before, Random random) {
    while (true) {
      String second =
          pick(
              random,
              "id: $.a, purpose: tax",
              "id: $.b, purpose: tax",
              "id: $.b, kind: k",
              "id: $.b");
      String policy =
          pick(random, "", "ids: ignore-case\n", "not_ids: ['3']\n")
              + before
                  .rules
                  .policy()
                  .text()
                  .replace("id: '$.b', owns: [", second + ", owns: ['header:h', ")
                  .replace("id: '$.a', owns: [", "id: $.a, owns: [key, ");
      try {
        return under(policy, before);
      } catch (Refusal refusal) {
        assertThat(refusal).hasMessageContaining("purpose");
      }
    }
  }

  private void assertAgree(
      FramedStream stream, GeneratedSchema schema, List<byte[]> taught, Random random) {
    int style = random.nextInt(stream.rules.policy().text().contains("header:h") ? 4 : 2);
    taught.forEach(payload -> teach(stream, event(schema, payload, style, random)));
    for (int round = 0; round < 3; round++) {
      List<Event> events =
          Stream.generate(() -> event(schema, varied(schema, taught, random), style, random))
              .limit(50)
              .toList();
      assertAgree(stream, FramedStream.numbered(events), Form.PRODUCED);
      if (round > 0) {
        assertAgreeOnceScrubbed(stream, events, random);
      }
      KeyId person = FramedStream.id(pick(random, "1", "2", "3", "4"));
      stream.erased.add(random.nextInt(4) == 0 ? new Purpose("tax").idOf(person) : person);
    }
  }

  /** Some keep the list of what is erased, and get their values back. */
  private void assertAgreeOnceScrubbed(FramedStream stream, List<Event> originals, Random random) {
    var scrubbed = new ArrayList<>(masked(general));
    scrubbed.subList(0, 10).forEach(event -> teach(stream, event));
    scrubbed.replaceAll(
        event ->
            random.nextInt(5) > 0
                ? event
                : new Event(
                    event.offset(),
                    0,
                    event.key(),
                    originals.get((int) event.offset()).value(),
                    event.headers()));
    assertAgree(stream, scrubbed, random.nextInt(8) > 0 ? Form.MASKED : Form.PRODUCED);
  }

  private void assertAgree(FramedStream stream, List<Event> events, Form form) {
    String policy = stream.rules.policy().text();
    EventBatch sealed = seal(compiled, stream, events, form);
    assertThat(sealed.events()).as(policy).isEqualTo(seal(general, stream, events, form).events());
    assertThat(throughABlock(stream, sealed)).as(policy).isEqualTo(sealed.events());
    assertThat(masked(compiled)).as(policy).isEqualTo(masked(general));
    assertThat(stream.open(sealed.events())).as(policy).isEqualTo(masked(general));
    assertThat(compiled.findings()).as(policy).isEqualTo(general.findings());
    assertThat(compiled.weightBytes()).as(policy).isEqualTo(general.weightBytes());
    for (int event = 0; event < events.size(); event++) {
      assertThat(factsOf(compiled, event)).as(policy).isEqualTo(factsOf(general, event));
      if (!GeneralPath.scanned(compiled, event)) {
        followed++;
        followedDrifting += compiled.drifted(event) ? 1 : 0;
        followedMasked +=
            events.get(event).headers().stream()
                    .anyMatch(header -> header.name().equals("shredlog-erased"))
                ? 1
                : 0;
        followedWithErasures += compiled.losesValues(event) ? 1 : 0;
        openedInOnePass += GeneralPath.opens(stream.opening, event) ? 0 : 1;
      }
    }
  }

  /** One payload of any kind, and a few that get programs. Most have a map. */
  private List<byte[]> lessons(FramedStream stream, GeneratedSchema schema, Random random) {
    var lessons = new ArrayList<byte[]>();
    for (int tries = 0; tries < 40 && lessons.size() < 5; tries++) {
      byte[] payload = schema.payload(tries % 3 == 0);
      teach(stream, event(schema, payload, 0, random));
      if (lessons.isEmpty() || !GeneralPath.scanned(compiled, COPIES_THAT_TEACH - 1)) {
        lessons.add(payload);
      }
    }
    return lessons;
  }

  private void teach(FramedStream stream, Event event) {
    var copies = EventBatch.of(Collections.nCopies(COPIES_THAT_TEACH, event));
    compiled.scan(stream.rules, copies, Form.MASKED, new KeyBatch());
  }

  /** A new payload, or one that was taught with a few bytes changed, which may damage it. */
  private static byte[] varied(GeneratedSchema schema, List<byte[]> taught, Random random) {
    if (random.nextInt(3) == 0) {
      return schema.payload(random.nextBoolean());
    }
    byte[] payload = taught.get(random.nextInt(taught.size())).clone();
    for (int changes = random.nextInt(3); changes > 0; changes--) {
      payload[random.nextInt(payload.length)] ^= (byte) random.nextInt(8);
    }
    return payload;
  }

  /** An odd style has its framing in a header. From 2 on, there is a key and another header. */
  private static Event event(GeneratedSchema schema, byte[] payload, int style, Random random) {
    byte[] frame = FramedStream.framed(ID, schema.indexes());
    var headers = new ArrayList<Event.Header>();
    if (style >= 2) {
      headers.add(new Event.Header("h", field(random)));
    }
    if (style % 2 == 1) {
      headers.add(new Event.Header("__value_schema_id", frame));
    }
    byte[] value =
        style % 2 == 1 ? payload : new Encoded().bytes(frame).bytes(payload).toByteArray();
    return new Event(0, 0, style >= 2 ? field(random) : null, value, headers);
  }

  private static byte @Nullable [] field(Random random) {
    return random.nextInt(20) == 0 ? null : "x".repeat(random.nextInt(80)).getBytes(UTF_8);
  }

  private static List<Object> factsOf(SealPlan plan, int event) {
    return List.of(plan.type(event), plan.named(event), plan.drifted(event), plan.hasValues(event));
  }

  private static EventBatch seal(
      SealPlan plan, FramedStream stream, List<Event> events, Form form) {
    var keys = new KeyBatch();
    plan.scan(stream.rules, EventBatch.of(events), form, keys);
    stream.lookUp(keys);
    var sealed = new EventBatch();
    plan.seal(new Random(1), sealed);
    return sealed;
  }

  private static List<Event> masked(SealPlan plan) {
    var masked = new EventBatch();
    plan.mask(masked);
    return masked.events();
  }

  private List<Event> throughABlock(FramedStream stream, EventBatch sealed) {
    var writer = new BlockWriter().begin(stream.rules);
    IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event, compiled.cuts()));
    var read = new EventBatch();
    new BlockReader(writer.finish(), _ -> true).read(FramedStream.HASHER, 0, Long.MAX_VALUE, read);
    return read.events();
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
