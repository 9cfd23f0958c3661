package io.shredlog.sealing.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LetterCaseTest {
  private static final int[] AWKWARD =
      "ΣΣΣΣΣaΑ1.,' -_:\"$%&\n\r\u00ad\u200d\u0301\u0345İßǰΐ中あア\u3099\u0964\u2027\u02b0\u2160\u24b6\uffff\udc00x\ud801y𐐀😀𝟎𠀀\udb40\udc01"
          .codePoints()
          .toArray();

  @Test
  void itGivesWhatTheJdkGives() {
    var random = new SplittableRandom(1);
    for (int sample = 0; sample < 10_000; sample++) {
      var built = new StringBuilder();
      for (int left = random.nextInt(50, 150); left > 0; left--) {
        built.appendCodePoint(
            random.nextInt(10) == 0
                ? random.nextInt(0x21000)
                : AWKWARD[random.nextInt(AWKWARD.length)]);
      }
      String text = built.toString();

      assertThat(LetterCase.lower(text)).isEqualTo(text.toLowerCase(Locale.ROOT));
      assertThat(LetterCase.upper(text)).isEqualTo(text.toUpperCase(Locale.ROOT));
    }
  }

  /** The JDK would take hours over these. */
  @Test
  void aVeryLongIdIsHashed() {
    int letters = 500_000;
    var hasher = new PersonHasher(new byte[16]);

    assertThat(hasher.hashInLowerCase(new PersonId("Σ".repeat(letters))))
        .isEqualTo(hasher.hashInLowerCase(new PersonId("σ".repeat(letters - 1) + "ς")));
    assertThat(LetterCase.upper("ß".repeat(letters))).isEqualTo("SS".repeat(letters));
  }
}
