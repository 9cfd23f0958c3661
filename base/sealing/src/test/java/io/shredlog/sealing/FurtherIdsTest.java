package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The short cuts that a long list of ids takes give what the long ways do. */
class FurtherIdsTest {
  private static final List<String> PIECES =
      List.of("0x", "0X", "?", ":", "\"", "s", "S", "k", "7", "00ff00FF", "-", "ß", "ſ", "é", "中");

  private final Random random = new Random(1);

  @Test
  void noIdThatCanHaveAKeyIsLeftOut() {
    PersonHasher hasher = Workbench.HASHER;
    for (int n = 0; n < 5000; n++) {
      PersonId person = anyone();
      var leftOut = new ArrayList<>(hasher.furtherIds(person));
      leftOut.removeAll(hasher.furtherIdsOfKeys(person));

      assertThat(leftOut).as(person.text()).isSubsetOf(hasher.meantExactly(person));
    }
  }

  @Test
  void anIdHasCaseIfItsUpperAndLowerDiffer() {
    for (int n = 0; n < 5000; n++) {
      String text = anyone().text();

      assertThat(new PersonId(text).hasCase())
          .as(text)
          .isEqualTo(!text.toLowerCase(Locale.ROOT).equals(text.toUpperCase(Locale.ROOT)));
    }
    assertThat(new PersonId("123e4567-e89b-12d3-a456-426614174000").hasCase()).isFalse();
  }

  private PersonId anyone() {
    return new PersonId(
        random
            .ints(1 + random.nextInt(4), 0, PIECES.size())
            .mapToObj(PIECES::get)
            .collect(Collectors.joining()));
  }
}
