package io.shredlog.erasureapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PaddingTest {
  private static final List<String> PIECES =
      List.of("0", "0", "7", "a", " ", "\t", "\n", "\u00a0", "\u200b", "é", "😀", "\udb40\udc01");

  @Test
  void itRemovesBlanksAtTheEndsAndANumbersLeadingZeros() {
    var random = new SplittableRandom(1);
    for (int sample = 0; sample < 20_000; sample++) {
      String id =
          String.join(
              "", random.ints(random.nextInt(6), 0, PIECES.size()).mapToObj(PIECES::get).toList());
      String bare = id.replaceAll("^[\\h\\v\\p{Cf}]+|[\\h\\v\\p{Cf}]+$", "");

      assertThat(Padding.removed(id))
          .isEqualTo(
              Stream.of(bare, bare.replaceFirst("^0+(?=\\d+$)", ""))
                  .filter(form -> !form.isEmpty())
                  .toList());
    }
  }

  /** Those patterns would take hours over these. */
  @Test
  void longRunsWithinAnIdStay() {
    String spaced = "17" + " ".repeat(2_000_000) + "18";
    String zeros = "0".repeat(2_000_000) + "x";

    assertThat(Padding.removed(spaced + " ")).containsOnly(spaced);
    assertThat(Padding.removed(zeros)).containsOnly(zeros);
  }
}
