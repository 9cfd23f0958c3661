package io.shredlog.sealing.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NormalFormsTest {
  /** A key is named by the folded id, so a difference would part a person from their key. */
  @Test
  void longTextsGetTheFormsThatTheJdkGivesThem() {
    int[] odd =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT).filter(NormalFormsTest::isOdd).toArray();
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      var text = new StringBuilder();
      random.ints(300, 0, odd.length).forEach(at -> text.appendCodePoint(odd[at]));
      assertThat(NormalForms.decomposed(text.toString()))
          .isEqualTo(Normalizer.normalize(text, Form.NFD));
      assertThat(NormalForms.composed(text.toString()))
          .isEqualTo(Normalizer.normalize(text, Form.NFC));
    }
  }

  @Test
  void anIdOfMarksThatAreOutOfOrderIsFoldedQuickly() {
    String above = "\u0301".repeat(240_000);
    String below = "\u0316".repeat(240_000);

    var spellings =
        assertTimeoutPreemptively(
            Duration.ofSeconds(60), () -> CaseFolding.spellings("X" + above + below));

    assertThat(spellings.contains("x" + below + above)).isTrue();
  }

  /** Marks, letters that decompose, and a sample of Hangul and of surrogates. */
  private static boolean isOdd(int point) {
    if (point >= 0xac00 && point <= 0xdfff) {
      return point % 97 == 0;
    }
    return point < 0x80
        || Character.getType(point) == Character.NON_SPACING_MARK
        || Character.getType(point) == Character.COMBINING_SPACING_MARK
        || !Normalizer.isNormalized(Character.toString(point), Form.NFD);
  }
}
