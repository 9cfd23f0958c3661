package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.records.Bytes;
import io.shredlog.records.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link Workbench} holds it to the general path for every sound event that any test opens. */
class OnePassOpenerTest {
  private final Workbench bench =
      new Workbench(
          """
          entities: {e: {clear: [$, 'header:b'], people: [
            {id: $.id, owns: [key, $.name, 'header:a']}, {id: $.to, owns: [$.note]}]}}
          """);

  @ParameterizedTest
  @ValueSource(strings = {"9", "1", "2", "1 2"})
  void takesWhatWasSealedAfterAnErasureButNotWhatWasSealedBefore(String erased) {
    Event sealed = sealedWithout(erased);
    bench.open(sealed);
    assertThat(bench.opening.openInOnePass(0, new Bytes())).isTrue();

    bench.erase("2").open(sealed);
    assertThat(bench.opening.openInOnePass(0, new Bytes())).isEqualTo(erased.contains("2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"9", "1", "1 2"})
  void anyDamageToTheHeaderHasTheGeneralPathsOutcome(String erased) {
    Event sealed = sealedWithout(erased);
    byte[] sound = sealed.headers().getLast().value();
    for (int at = 0; at < sound.length; at++) {
      assertAgree(sealed, Arrays.copyOf(sound, at));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] damaged = sound.clone();
        damaged[at] ^= (byte) (1 << bit);
        assertAgree(sealed, damaged);
      }
    }
    assertAgree(sealed, Arrays.copyOf(sound, sound.length + 4));
  }

  private Event sealedWithout(String erased) {
    String value = "{\"id\":1,\"name\":\"Ada\",\"to\":2,\"note\":[1]}";
    return bench
        .erase(erased.split(" ", -1))
        .seal(Event.of(0, "k", value).withHeader("a", "x").withHeader("b", "y"));
  }

  private void assertAgree(Event sealed, byte[] header) {
    var headers = new ArrayList<>(sealed.headers());
    headers.add(new Event.Header(headers.removeLast().name(), header));
    var damaged = new Event(0, 0, sealed.key(), sealed.value(), headers);
    assertThat(outcome(bench.opening, damaged)).isEqualTo(outcome(bench.general, damaged));
  }

  private Object outcome(Opening opener, Event sealed) {
    try {
      return bench.openBy(opener, List.of(sealed), true);
    } catch (UnopenableException e) {
      return e.getMessage();
    }
  }
}
