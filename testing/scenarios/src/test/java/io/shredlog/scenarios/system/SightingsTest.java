package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import io.shredlog.sealing.block.BlockWriter;
import io.shredlog.sealing.ids.PersonHasher;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SightingsTest {
  @Test
  void seesValuesThatWereLeftClearInABlock() {
    var hasher = new PersonHasher(new byte[16]);
    Policy careless = Policy.parse("entities:\n  any:\n    clear: [key, $]\n");
    var rules = new StreamRules(careless, hasher, hasher.quarantine("orders", 0));
    var events =
        EventBatch.of(
            IntStream.range(0, 200)
                .filter(n -> !Orders.hasForgedEnvelope(n))
                .mapToObj(n -> Orders.event(n, n))
                .toList());
    var plan = new SealPlan();
    plan.scan(rules, events, Form.PRODUCED, new KeyBatch());
    var sealed = new EventBatch();
    plan.seal(new Random(1), sealed);
    var writer = new BlockWriter().begin(rules);
    IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event));

    assertThat(new Sightings().inFile(ISO_8859_1.decode(writer.finish()).toString()))
        .hasSizeGreaterThanOrEqualTo(events.count());
  }
}
