package io.shredlog.migration.backfill;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.shredlog.migration.history.RangeFile;
import io.shredlog.partitions.StoredBatch;
import io.shredlog.partitions.StoredEvents;
import io.shredlog.partitions.StoredPage;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.Cuts;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
  private static final PersonHasher HASHER = new PersonHasher(new byte[16]);
  private static final StreamRules RULES =
      new StreamRules(
          Policy.parse("entities:\n  any:\n    clear: [key, $]\n"),
          HASHER,
          HASHER.quarantine("s", 0));
  private static final long FAR = 1L << 33;

  /** Two small events, a very large one, a small one, and one after a gap that no batch spans. */
  private static final List<Event> EVENTS =
      List.of(
          Event.of(0, "a", "[1]"),
          Event.of(1, "b", "[2]"),
          Event.of(2, "c", "[\"" + "x".repeat(1900 << 10) + "\"]"),
          Event.of(3, "d", "[3]"),
          Event.of(FAR, "e", "[4]"));

  /** Says of each block whether it is templated, once the events have been read back from them. */
  private static List<Boolean> encode(int format) {
    var plan = new SealPlan();
    plan.scan(RULES, EventBatch.of(EVENTS), Form.PRODUCED, new KeyBatch());
    var sealed = new EventBatch();
    plan.seal(new Random(1), sealed);
    var batches = new ArrayList<StoredBatch>();
    var encoder = new BlockEncoder();
    encoder.begin(
        format,
        RULES,
        block -> {
          ByteBuffer copy = ByteBuffer.allocate(block.remaining()).put(block).flip();
          BatchHeader.split(copy)
              .forEach(one -> batches.add(new StoredBatch(one, Form.SEALED, () -> HASHER)));
        });
    encoder.add(sealed, new Cuts());
    encoder.flush();

    var stored = new StoredEvents(new StoredPage(batches, FAR + 1), 0, FAR + 1, Integer.MAX_VALUE);
    var read = new EventBatch();
    while (stored.hasMore()) {
      stored.decode(read, 0);
    }
    assertEquals(sealed.events(), read.events());
    return batches.stream().map(batch -> BlockBatch.isBlock(batch.bytes())).toList();
  }

  @Test
  void formatTwoLeavesOnlyVeryLargeEventsInSplitBatches() {
    assertEquals(List.of(true, false, true, true), encode(RangeFile.TEMPLATED));
  }

  @Test
  void formatOneHasNoTemplatedBlock() {
    assertEquals(List.of(false, false, false), encode(RangeFile.SPLIT));
  }
}
