package io.shredlog.partitions;

import static io.shredlog.partitions.LogWorld.batchOf;
import static io.shredlog.partitions.LogWorld.order;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.records.Event;
import org.junit.jupiter.api.Test;

class ErasedHeadersTest {
  private static final String POLICY =
      """
      entities:
        order:
          clear: [key, "header:flag", $.type, $.buyer, $.city]
          people: [{id: $.buyer, owns: [$.name, "header:ip"]}]
      """;

  private static void append(LogWorld log) {
    log.offer(
        batchOf(Event.of(0, null, order("ada")).withHeader("ip", "1").withHeader("flag", null)));
  }

  private static void assertServedEmpty(LogWorld log, int events) {
    assertThat(log.read("reader", 0))
        .hasSize(events)
        .allSatisfy(
            event ->
                assertThat(event.headers())
                    .startsWith(
                        new Event.Header("ip", new byte[0]), new Event.Header("flag", null)));
  }

  @Test
  void anOpenReaderGetsThemEmptyAndASealedReaderNull() {
    var log = LogWorld.sealedBy(POLICY);
    append(log);
    log.erase("ada");
    append(log);
    log.declare("archive", ConsumerInfo.Reads.SEALED, 1);

    assertServedEmpty(log, 2);
    assertThat(log.read("archive", 0)).hasSize(2).allMatch(e -> e.headerText("ip") == null);
  }

  @Test
  void soDoesAReaderOfMaskedPlaintext() {
    var log = LogWorld.plaintext(1);
    append(log);
    log.attach(1, POLICY);
    log.erase("ada");

    assertServedEmpty(log, 1);
  }
}
