package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Opening what was sealed under a key that the registry has since given up. */
class LostKeysTest {
  private static final String ORDER =
      """
      {"type":"order","buyer":{"id":1,"name":"Ada"},"seller":{"id":2,"name":"Ben"}}""";

  private final Workbench bench = new Workbench(SealingTest.POLICY);
  private final Event sealed = bench.seal(Event.of(7, "k", ORDER));

  @Test
  void aValueIsMarkedAsLostWhetherItsPersonHasNoKeyOrANewOne() {
    for (Consumer<KeyBatch> loss : losses()) {
      Event opened = open(sealed, loss, true);
      assertThat(opened.valueText()).isEqualTo(ORDER.replace("\"Ada\"", "null"));
      assertThat(opened.headerText("shredlog-lost")).isEqualTo("[\"$.buyer.name\"]");
      assertThat(opened.headerText("shredlog-erased")).isNull();
    }
  }

  @Test
  void nothingPassesForLostInARegistryThatHasLostNoKey() {
    for (Consumer<KeyBatch> loss : losses()) {
      assertThatThrownBy(() -> open(sealed, loss, false)).isInstanceOf(UnopenableException.class);
    }
  }

  @Test
  void noValueUnderAPersonsFirstKeyPassesForLost() {
    Consumer<KeyBatch> first = keys -> keys.setFirstKey(keys.add(Workbench.id("1")));
    assertThatThrownBy(() -> open(sealed, losses().getLast().andThen(first), true))
        .isInstanceOf(UnopenableException.class);
  }

  @Test
  void aRecordSealedAfterALossIsLostOnlyIfNoBitOfItWasChanged() {
    bench.keysWereLost = true;
    Event later = bench.seal(Event.of(7, "k", ORDER));
    assertThat(bench.open(later).valueText()).isEqualTo(ORDER);
    for (Consumer<KeyBatch> loss : losses()) {
      assertThat(open(later, loss, true).headerText("shredlog-lost")).isNotNull();
      for (byte[] part : List.of(later.value(), later.headers().getLast().value())) {
        for (int bit = 0; bit < part.length * Byte.SIZE; bit++) {
          part[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
          assertThatThrownBy(() -> open(later, loss, true), "bit %d", bit)
              .isInstanceOf(UnopenableException.class);
          part[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        }
      }
    }
  }

  @Test
  void theMarkOutlivesSealingAgainAndAnotherPersonsErasure() {
    Event again = bench.seal(open(sealed, losses().getFirst(), true), Form.MASKED);
    Event opened = bench.erase("2").open(again);
    assertThat(opened.headerText("shredlog-lost")).isEqualTo("[\"$.buyer.name\"]");
    assertThat(opened.headerText("shredlog-erased")).isEqualTo("[\"$.seller.name\"]");
  }

  @Test
  void aProducerCannotImitateTheMark() {
    var header = new Event.Header("shredlog-lost", new byte[] {'[', ']'});
    Event plain = Event.of(7, "k", ORDER);
    var forged = new Event(7, 0, plain.key(), plain.value(), List.of(header));
    assertThat(bench.open(bench.seal(forged)).headers())
        .extracting(Event.Header::name)
        .containsExactly("copied-shredlog-lost");
  }

  private static List<Consumer<KeyBatch>> losses() {
    KeyId ada = Workbench.id("1");
    return List.of(
        keys -> keys.setUnknown(keys.add(ada)),
        keys -> keys.setLive(keys.add(ada), new byte[KeyBatch.KEY_SIZE], 0));
  }

  private Event open(Event event, Consumer<KeyBatch> loss, boolean keysWereLost) {
    var opening = new Opening();
    var keys = new KeyBatch();
    var out = new EventBatch();
    opening.collect(EventBatch.of(List.of(event)), keys);
    bench.resolve(keys);
    keys.setKeysWereLost(keysWereLost);
    loss.accept(keys);
    opening.open(true, out);
    return out.event(0);
  }
}
