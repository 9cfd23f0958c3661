package io.shredlog.partitions;

import static io.shredlog.cluster.readers.ConsumerInfo.Reads.OPEN;
import static io.shredlog.cluster.readers.ConsumerInfo.Reads.SEALED;
import static io.shredlog.partitions.LogWorld.event;
import static io.shredlog.partitions.LogWorld.nameless;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.BlockBatch;
import io.shredlog.records.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A large batch is stored as a templated block, and reads as any other does. */
class LiveBlocksTest {
  private final LogWorld log = LogWorld.quarantining();
  private final List<Event> sent = new ArrayList<>();
  private final Random random = new Random(9);

  @Test
  void onlyLargeBatchesOfFamiliarEventsAreBlocks() {
    append(200);
    long small = append(11);
    long large = append(40);
    long vast = append(9000);

    assertThat(isBlock(small)).isFalse();
    assertThat(isBlock(large)).isTrue();
    assertThat(isBlock(vast)).isFalse();
  }

  @Test
  void readersGetWhatWasSentFromAnyOffset() {
    log.declare("refunds", OPEN, 1, "refund");
    appendBlocks();

    assertThat(log.read("reader", 0)).isEqualTo(sent);
    assertThat(log.read("reader", sent.size() - 7))
        .isEqualTo(sent.subList(sent.size() - 7, sent.size()));
    assertThat(log.read("refunds", 0))
        .isEqualTo(sent.stream().filter(event -> text(event).contains("refund")).toList());
  }

  @Test
  void anErasureTakesOnlyItsPersonsValuesFromBlocksBeforeAndAfterIt() {
    appendBlocks();
    log.erase("p3");
    appendBlocks();

    assertThat(log.values("reader"))
        .isEqualTo(
            sent.stream()
                .map(LiveBlocksTest::text)
                .map(text -> text.contains("\"p3\"") ? nameless(text) : text)
                .toList());
  }

  @Test
  void anEventInABlockIsFoundByItsTime() {
    appendBlocks();
    Event wanted = sent.get(sent.size() - 5);

    var found =
        log.world.await(
            log.partitions(log.leader()).offsetAt(LogWorld.ORDERS, wanted.timestamp(), false));

    assertThat(found.offset()).isEqualTo(wanted.offset());
  }

  @Test
  void aLeaderThatStartedWhileTheKeepersWereAwayServesBlocksSealed() {
    log.declare("archive", SEALED, 1);
    appendBlocks();
    List<Event> before = log.read("archive", 0);

    log.stopKeepers();
    for (int node : LogWorld.NODES) {
      log.cluster.machine(node).kill();
      log.cluster.start(node);
      log.world.runFor(Duration.ofSeconds(5));
    }

    assertThat(log.read("archive", 0)).hasSameSizeAs(sent).isEqualTo(before);
  }

  private void appendBlocks() {
    append(200);
    for (int batches = 0; batches < 5; batches++) {
      assertThat(isBlock(append(30 + random.nextInt(60)))).isTrue();
    }
    log.world.runFor(Duration.ofSeconds(5));
  }

  /** Returns the batch's first offset. */
  private long append(int count) {
    int first = sent.size();
    Event[] events =
        IntStream.range(first, first + count).mapToObj(this::any).toArray(Event[]::new);
    assertThat(log.offer(LogWorld.batchOf(events)).outcome()).isEqualTo(Outcome.OK);
    sent.addAll(List.of(events));
    return first;
  }

  /** Most have one of two shapes. */
  private Event any(int offset) {
    String value = event(random.nextBoolean() ? "order" : "refund", "p" + random.nextInt(40));
    return new Event(
        offset,
        1000L + offset,
        random.nextInt(20) == 0 ? null : new byte[] {(byte) offset},
        (random.nextInt(10) == 0 ? " ".repeat(random.nextInt(50)) + value : value).getBytes(UTF_8),
        List.of());
  }

  private boolean isBlock(long offset) {
    StoredPage page =
        log.world.await(log.replica(log.leader()).readStored(1, offset, 1, Integer.MAX_VALUE));
    return BlockBatch.isBlock(page.batches().getFirst().bytes());
  }

  private static String text(Event event) {
    return String.valueOf(event.valueText());
  }
}
