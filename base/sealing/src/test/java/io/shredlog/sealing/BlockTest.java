package io.shredlog.sealing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.KeyId;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** What a templated block keeps, and what it must not. {@link Workbench} round-trips the rest. */
class BlockTest {
  private static final String POLICY =
      """
      type: header:type
      entities:
        order:
          clear: [key, "header:type", $.at, $.note, $.paid, $.buyer, $.courier]
          people:
            - id: $.buyer
              owns: [$.ship_to, $.name, "header:device"]
            - id: $.courier
              kind: courier
              owns: [$.phone]
        review:
          clear: ["header:type", $.stars]
          people:
            - id: $.author
              owns: [key, $.text]
        crowd:
          clear: [key, "header:type", "$.people[*].id"]
          people:
            - id: "$.people[*].id"
              owns: ["$.people[*].says"]
        keyed:
          clear: [key, "header:type"]
          people:
            - id: key
              owns: [$.name, "$.inner{}.name"]
        open:
          clear: [key, "header:type", $]
        blob:
          clear: [key, "header:type", value]
      unattributed: quarantine
      """;
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  private final Workbench bench = new Workbench(POLICY);

  private static Event event(long offset, String type, String key, String value) {
    return Event.of(offset, key, value).withHeader("type", type);
  }

  private static List<Event> events(int count, IntFunction<Event> each) {
    return IntStream.range(0, count).mapToObj(each).toList();
  }

  private byte[] blockOf(List<Event> sealed) {
    var batch = EventBatch.of(sealed);
    var writer = new BlockWriter().begin(bench.rules);
    IntStream.range(0, batch.count()).forEach(event -> writer.add(batch, event));
    ByteBuffer block = writer.finish();
    return Arrays.copyOf(block.array(), block.limit());
  }

  private byte[] sealIntoBlock(List<Event> events) {
    return blockOf(bench.seal(events, Form.PRODUCED));
  }

  private static List<Event> read(byte[] block) {
    var read = new EventBatch();
    new BlockReader(ByteBuffer.wrap(block), _ -> true)
        .read(Workbench.HASHER, 0, Long.MAX_VALUE, read);
    return read.events();
  }

  /** Every column but the opaque one, decompressed with no help from the reader. */
  private static String columnsOf(byte[] block) {
    String raw = new String(block, ISO_8859_1);
    var columns = new StringBuilder();
    for (int at = raw.indexOf(ZSTD_MAGIC); raw.startsWith(ZSTD_MAGIC, at); ) {
      int size = (int) Zstd.findFrameCompressedSize(block, at);
      columns.append(
          new String(Zstd.decompress(Arrays.copyOfRange(block, at, at + size)), ISO_8859_1));
      at += size;
    }
    return columns.toString();
  }

  private static String bytesOf(KeyId id) {
    var bytes = ByteBuffer.allocate(KeyId.SIZE);
    id.write(bytes);
    return new String(bytes.array(), ISO_8859_1);
  }

  private static Event order(int offset, String shipTo, String name) {
    return event(
        offset,
        "order",
        "k",
        "{\"note\":\"fragile\",\"buyer\":17,\"ship_to\":%s,\"name\":\"%s\"}"
            .formatted(shipTo, name));
  }

  @Test
  void namesInsideAPersonalValueReachNoTemplate() {
    byte[] block = sealIntoBlock(events(200, n -> order(n, "{\"Ada's flat\":1}", "Lovelace")));

    assertThat(columnsOf(block) + new String(block, ISO_8859_1))
        .contains("\"ship_to\":null", "fragile")
        .doesNotContain("Ada", "flat", "Lovelace");
  }

  /** Only the total of a person's values shows, as it does in the record. */
  @Test
  void neitherTheShapeNorTheLengthOfEachPersonalValueShows() {
    List<Event> alike = events(50, n -> order(n, "\"0123456789\"", "0123456789"));
    List<Event> unlike =
        events(
            50,
            n ->
                n % 3 == 0
                    ? order(n, "{\"a\":[1,{\"b\":2}]}", "01234")
                    : order(n, "7", "x".repeat(21)));
    byte[] one = sealIntoBlock(alike);
    byte[] other = sealIntoBlock(unlike);

    assertThat(columnsOf(other)).isNotEmpty().isEqualTo(columnsOf(one));
    assertThat(other).hasSameSizeAs(one);
  }

  /** As when two replicas seal one range, and someone is erased between them. */
  @Test
  void sealingTheSameOffsetsAgainRepeatsNoNonce() {
    List<Event> events =
        events(
            40,
            n ->
                event(
                    n,
                    "order",
                    "k",
                    "{\"buyer\":%d,\"name\":\"Ada\",\"courier\":3,\"phone\":\"555\"}"
                        .formatted(n % 4)));
    var entropy = new Random(7);
    var nonces = new ArrayList<String>();
    for (String erased : List.of("nobody", "2")) {
      var sealed = new ArrayList<Event>();
      bench.erase(erased);
      sealed.addAll(bench.seal(events.subList(0, 25), Form.PRODUCED, entropy));
      sealed.addAll(bench.seal(events.subList(25, 40), Form.PRODUCED, entropy));
      List<Event> read = read(blockOf(sealed));
      assertThat(read).isEqualTo(sealed);
      read.forEach(event -> nonces.addAll(noncesOf(event)));
    }

    assertThat(nonces).hasSize(80 + 70);
    assertThat(new HashSet<>(nonces)).hasSameSizeAs(nonces);
  }

  /** For an order whose envelopes are short, and each under one key. */
  private static List<String> noncesOf(Event sealed) {
    var header = ByteBuffer.wrap(Objects.requireNonNull(sealed.headers().getLast().value()));
    int envelopes = header.get(2 + "order".length()) / 2;
    header.position(3 + "order".length() + envelopes * (2 + KeyId.SIZE));
    int fixed = header.getInt();
    long counter = header.getLong();
    return IntStream.range(0, envelopes).mapToObj(n -> fixed + ":" + (counter + n)).toList();
  }

  @Test
  void theKeyIdOfASealedIdIsStoredAndThatOfAClearIdIsNot() {
    List<Event> events =
        List.of(
            event(0, "review", "k", "{\"stars\":5,\"author\":\"ada-1815\",\"text\":\"Fine\"}"),
            event(1, "order", "k", "{\"buyer\":17,\"name\":\"A\",\"courier\":\"c9\",\"phone\":1}"),
            event(2, "keyed", "grace", "{\"name\":\"G\"}"));
    byte[] block = sealIntoBlock(events);

    assertThat(columnsOf(block) + new String(block, ISO_8859_1))
        .contains(bytesOf(Workbench.id("ada-1815")))
        .doesNotContain("ada-1815", bytesOf(Workbench.id("17")), bytesOf(Workbench.id("grace")))
        .doesNotContain(bytesOf(Workbench.id("courier:c9")));
    assertThat(bench.open(read(block), true)).isEqualTo(events);
  }

  @Test
  void crowdsOfAnySizeNeedNoKeyIdsAndFewPieces() {
    var random = new Random(3);
    List<Event> sealed =
        bench
            .erase("5", "700")
            .seal(events(4, n -> crowd(n, 1000 + 77 * n, random)), Form.PRODUCED);
    var split = new EventBatch();
    bench.plan.seal(random, split);
    int before = new BatchWriter(Compression.SPLIT).addAll(split).toArray().length;

    assertThat(blockOf(sealed).length).isLessThan(before - 4 * 1000 * KeyId.SIZE / 2);
    assertThat(columnsOf(blockOf(sealed)).split("says", -1).length)
        .as("a piece is added only around someone who is erased or named again")
        .isLessThan(4 * 1000 / 10);
  }

  private static Event crowd(int offset, int people, Random random) {
    return event(
        offset,
        "crowd",
        "k",
        IntStream.range(0, people)
            .mapToObj(_ -> "{\"id\":%d,\"says\":\"hello\"}".formatted(random.nextInt(20_000)))
            .collect(Collectors.joining(",", "{\"people\":[", "]}")));
  }

  @Test
  void valuesWithVeryManyScalarsOrNamesComeBack() {
    String names =
        IntStream.range(0, 6000)
            .mapToObj(n -> "\"n" + n + "\":" + n)
            .collect(Collectors.joining(","));
    List<Event> sealed =
        bench.seal(
            List.of(
                event(0, "open", "k", "[" + "1,".repeat(70_000) + "2]"),
                event(1, "open", "k", "{" + names + "}"),
                event(2, "open", "k", "{" + names + "}"),
                crowd(3, 35_000 / 4, new Random(1))),
            Form.PRODUCED);

    assertThat(read(blockOf(sealed))).isEqualTo(sealed);
  }

  /** The block must not care whether a value is JSON, nor whether its holes make sense. */
  @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
  void anyBytesInPlaceOfAValueComeBack(@ForAll long seed) {
    var random = new Random(seed);
    String[] scraps = {
      "\"",
      "\\",
      "\\\"",
      "{",
      "[",
      ":",
      ",",
      " ",
      "true",
      "false",
      "null",
      "tru",
      "-",
      ".",
      "0",
      "1767226100069",
      "12345678901234567890123456789012345",
      "\u00e9",
      "\"a\":",
      "\0"
    };
    List<Event> sealed = bench.seal(events(30, n -> order(n, "[1]", "Ada")), Form.PRODUCED);
    var mangled = new ArrayList<Event>();
    for (Event event : sealed) {
      var value = new StringBuilder(random.nextInt(4) == 0 ? "" : event.valueText());
      for (int edits = random.nextInt(random.nextBoolean() ? 3 : 40); edits > 0; edits--) {
        value.insert(random.nextInt(value.length() + 1), scraps[random.nextInt(scraps.length)]);
      }
      byte[] bytes = random.nextInt(20) == 0 ? null : value.toString().getBytes(UTF_8);
      mangled.add(new Event(event.offset(), 0, event.key(), bytes, event.headers()));
    }

    assertThat(read(blockOf(mangled))).isEqualTo(mangled);
  }

  @Test
  void aTimeIsFoundWithNoHasher() {
    long[] times = {50, -1, 70, 60, 90};
    List<Event> sealed = bench.seal(events(5, n -> order(2 * n, "1", "A")), Form.PRODUCED);
    var block =
        ByteBuffer.wrap(
            blockOf(
                events(
                    5,
                    n -> {
                      Event one = sealed.get(n);
                      return new Event(2L * n, times[n], one.key(), one.value(), one.headers());
                    })));

    assertThat(new BlockReader(block, _ -> false).firstAt(time -> time >= 55, 0))
        .isEqualTo(new BlockReader.Stamp(4, 70));
    assertThat(new BlockReader(block, _ -> false).firstAt(time -> time >= 55, 5))
        .isEqualTo(new BlockReader.Stamp(6, 60));
    assertThat(new BlockReader(block, _ -> false).firstAt(time -> time >= 91, 0)).isNull();
  }

  /** Checksums find damage first. Behind them, the reader must still stop cleanly. */
  @Test
  void aDamagedBlockIsRefusedOrReadButNeverCrashes() {
    byte[] block = sealIntoBlock(samples());
    int refused = 0;
    for (int at = 61; at < block.length; at++) {
      for (int bit : new int[] {1, 8, 128}) {
        byte[] damaged = block.clone();
        damaged[at] ^= (byte) bit;
        try {
          read(damaged);
        } catch (BadBatchException _) {
          refused++;
        }
      }
    }
    assertThat(refused).isPositive();
  }

  /** The fixture was written once, from {@link #samples}, and must never be written again. */
  @Test
  void aBlockOfVersionOneOpens() throws IOException {
    try (InputStream fixture = BlockTest.class.getResourceAsStream("block-1.bin")) {
      List<Event> sealed = read(Objects.requireNonNull(fixture).readAllBytes());

      assertThat(bench.open(sealed, true)).isEqualTo(samples());
    }
  }

  /** Every kind of piece, hole and key reference. */
  private static List<Event> samples() {
    var samples = new ArrayList<Event>();
    for (int n = 0; n < 3; n++) {
      Event one =
          event(
                  n,
                  "order",
                  "k" + n,
                  "{\"at\":%d, \"paid\":%b,\"note\":\"a \\\"b\\\"\",\"buyer\":%d,\"name\":\"Ada\",\"courier\":\"c1\",\"phone\":5}"
                      .formatted(1767226100069L + n, n == 1, n))
              .withHeader("device", "phone");
      samples.add(new Event(n, 1000 - n, one.key(), one.value(), one.headers()));
    }
    samples.add(event(7, "review", "r", "{\"stars\":5,\"author\":9,\"text\":\"Fine\"}"));
    samples.add(event(8, "keyed", "grace", "{\"inner\":\"{\\\"name\\\":\\\"G\\\"}\"}"));
    samples.add(event(9, "open", "k", "not JSON"));
    samples.add(event(10, "open", "k", "[12345678901234567890123,-1.5e3]"));
    samples.add(event(11, "order", "k", "{\"buyer\":1,\"name\":"));
    samples.add(event(12, "order", "k", "{\"buyer\":1,\"undeclared\":2}"));
    samples.add(event(13, "order", "k", "{\"buyer\":1,\"courier\":2,\"undeclared\":2}"));
    samples.add(crowd(14, 12, new Random(1)));
    samples.add(event(15, "blob", "k", "\0\1 nor this"));
    return samples;
  }
}
