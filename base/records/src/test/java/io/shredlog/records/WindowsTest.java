package io.shredlog.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading a large batch a window at a time gives what reading it whole does. */
class WindowsTest {
  private static final int WINDOW = EventBatch.WINDOW_BYTES;

  /** Mostly tiny events, with gaps between their offsets. */
  private static List<Event> events(int count) {
    var random = new Random(count);
    var events = new ArrayList<Event>();
    for (int n = 0; n < count; n++) {
      String value = ("v" + n).repeat(random.nextInt(2000) == 0 ? 20_000 : 1);
      Event event = Event.of(100 + 2L * n, n % 3 == 0 ? null : "k", value);
      events.add(new Event(event.offset(), n % 17, event.key(), event.value(), List.of()));
    }
    return events;
  }

  private static ByteBuffer encode(String codec, List<Event> events) {
    if (!codec.equals("split") && !codec.equals("frames")) {
      return BatchesTest.fromKafka(codec, events);
    }
    var writer = new BatchWriter(codec.equals("split") ? Compression.SPLIT : Compression.ZSTD_TEXT);
    var one = new EventBatch();
    for (Event event : events) {
      one.clear().add(event);
      one.markOpaqueTail(one.bodyLength(0) / 2);
      writer.add(one, 0);
      if (codec.equals("frames") && event.offset() % 10_000 == 0) {
        writer.endFrame();
      }
    }
    return writer.buffer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd", "split", "frames"})
  void everyEventComesOnceAndNoWindowIsLarge(String codec) {
    for (int count : new int[] {50, 100_000}) {
      List<Event> events = events(count);
      ByteBuffer batch = encode(codec, events);
      assertThat(new EventBatch().read(batch.duplicate()).events()).isEqualTo(events);
      long to = events.get(count - 5).offset();
      var read = new ArrayList<Event>();
      var window = new EventBatch();
      for (long next = 105; next < to; ) {
        next = window.clear().readWindow(batch, next, to, WINDOW);
        assertThat(window.heldBytes()).isLessThan(WINDOW + 100);
        read.addAll(window.events());
      }
      assertThat(read).isEqualTo(events.subList(3, count - 5));
    }
  }

  @Test
  void aLargeEventIsDecodedOnlyWithRoomForIt() {
    List<Event> events =
        List.of(Event.of(0, "a", "1"), Event.of(1, "b", "x".repeat(WINDOW)), Event.of(2, "c", "3"));
    ByteBuffer batch = encode("zstd", events);
    var read = new EventBatch();

    assertThat(read.readWindow(batch, 0, 3, WINDOW)).isEqualTo(1);
    assertThatThrownBy(() -> read.readWindow(batch, 1, 3, WINDOW))
        .isInstanceOf(LargeEventException.class);
    assertThat(read.readWindow(batch, 1, 3, 2 * WINDOW)).isEqualTo(2);
    assertThat(read.readWindow(batch, 2, 3, WINDOW)).isEqualTo(3);
    assertThat(read.events()).isEqualTo(events);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4", "zstd", "split"})
  void damageUnderARightChecksumIsRefusedOrReadAsItIsWhole(String codec) {
    var random = new Random(5);
    ByteBuffer sound = encode(codec, events(20));
    for (int round = 0; round < 500; round++) {
      ByteBuffer batch = ByteBuffer.allocate(sound.remaining()).put(sound.duplicate()).flip();
      batch.put(random.nextInt(BatchHeader.SIZE, batch.limit()), (byte) random.nextInt());
      batch.putInt(BatchHeader.CRC_AT, BatchHeader.checksum(batch));
      var read = new EventBatch();
      try {
        read.readWindow(batch, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
      } catch (BadBatchException refused) {
        continue;
      }
      assertThat(read.events()).isEqualTo(new EventBatch().read(batch).events());
    }
  }

  private static ByteBuffer batchOf(int codec, int count, Bytes records) {
    var batch = ByteBuffer.allocate(BatchHeader.SIZE + records.size());
    batch.put(BatchHeader.SIZE, records.array(), 0, records.size());
    BatchHeader.write(
        batch, codec, new BatchHeader.Span(count, 0, count - 1, 0, 0), -1, (short) -1, -1);
    return batch;
  }

  private static void putRecord(int number, byte[] body, Bytes out) {
    out.putVarint(3L + body.length);
    out.put(new byte[2]);
    out.putVarint(number);
    out.put(body);
  }

  @ParameterizedTest
  @ValueSource(ints = {0x88, 0x89, 0xa8, 0xab})
  void aZstdFrameIsReadWhateverWindowItAsksFor(int window) {
    var body = EventBatch.of(List.of(Event.of(0, null, "x".repeat(100_000))));
    var frames = new Bytes();
    for (int n = 0; n < 30; n++) {
      var record = new Bytes();
      putRecord(n, Arrays.copyOf(body.bytes(), body.bodyLength(0)), record);
      // Each frame is one raw block, and only the last asks for the window.
      int block = record.size() << 3 | 1;
      frames.put(HexFormat.of().parseHex("28b52ffd00"));
      IntStream.of(n == 29 ? window : 0x50, block, block >> 8, block >> 16).forEach(frames::put);
      frames.put(record.array(), 0, record.size());
    }
    ByteBuffer batch = batchOf(Compression.ZSTD.codec, 30, frames);

    var read = new EventBatch();
    for (long next = 0; next < 30; ) {
      next = read.readWindow(batch, next, 30, WINDOW);
    }
    assertThat(read.count()).isEqualTo(30);
    assertThat(BatchHeader.isWellCompressed(batch)).isEqualTo(window == 0x88);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%02x", "8%x00", "8%x8080808000", "8%x808080808080808002"})
  void paddedLengthsAreReadAsTheShortest(String varint) {
    String one = varint.formatted(2);
    String nothing = varint.formatted(1);
    String body =
        one
            + "6b"
            + one
            + "76"
            + varint.formatted(4)
            + one
            + "61"
            + nothing
            + one
            + "62"
            + one
            + "63";
    var records = new Bytes();
    putRecord(0, HexFormat.of().parseHex(body), records);
    putRecord(1, HexFormat.of().parseHex(body), records);
    ByteBuffer batch = batchOf(Compression.NONE.codec, 2, records);

    EventBatch read = new EventBatch().read(batch);
    read.add(read.event(0));
    for (int event = 0; event < 3; event++) {
      int start = read.bodyStart(event);
      assertThat(HexFormat.of().formatHex(read.bytes(), start, start + read.bodyLength(event)))
          .isEqualTo("026b02760402610102620263");
      assertThat(read.event(event).headerText("b")).isEqualTo("c");
    }
  }
}
