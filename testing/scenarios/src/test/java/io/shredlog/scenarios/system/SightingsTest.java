package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.marks.LostOffsets;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.Compression;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.PersonHasher;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SightingsTest {
  /** Offsets skip at a recovery. */
  @ParameterizedTest
  @ValueSource(longs = {0, LostOffsets.SKIP, 1000 * LostOffsets.SKIP})
  void seesValuesThatWereLeftClearInABlockOrACompressedBatch(long firstOffset) {
    var hasher = new PersonHasher(new byte[16]);
    Policy careless = Policy.parse("entities:\n  any:\n    clear: [key, $]\n");
    var rules = new StreamRules(careless, hasher, hasher.quarantine("orders", 0));
    var events =
        EventBatch.of(
            IntStream.range(0, 200)
                .filter(n -> !Orders.hasForgedEnvelope(n))
                .mapToObj(n -> Orders.event(n, firstOffset + n))
                .toList());
    var plan = new SealPlan();
    plan.scan(rules, events, Form.PRODUCED, new KeyBatch());
    var sealed = new EventBatch();
    plan.seal(new Random(1), sealed);
    var writer = new BlockWriter().begin(rules);
    IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event));

    byte[] compressed = new BatchWriter(Compression.ZSTD).addAll(events).toArray();

    for (ByteBuffer batch : List.of(writer.finish(), ByteBuffer.wrap(compressed))) {
      assertThat(new Sightings().inFile("before" + ISO_8859_1.decode(batch) + "after"))
          .hasSizeGreaterThanOrEqualTo(events.count());
    }
  }
}
