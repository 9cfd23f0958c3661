package io.shredlog.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class PrefixTreeTest {
  @Property(tries = 200, seed = "94000000", shrinking = ShrinkingMode.OFF)
  void itAnswersAsASortedSetDoes(@ForAll long seed) {
    var random = new Random(seed);
    var tree = new PrefixTree();
    var model = new TreeSet<String>();
    for (int n = 0; n < 60; n++) {
      String text = Integer.toString(random.nextInt(500), 3).substring(1);
      assertThat(tree.contains(text)).isEqualTo(model.contains(text));
      assertThat(tree.hasPrefix(text)).isEqualTo(model.stream().anyMatch(s -> s.startsWith(text)));
      assertThat(tree.add(text)).isEqualTo(model.add(text));
    }
    var listed = new ArrayList<String>();
    tree.forEach(
        (text, shared) -> {
          char[] before = listed.isEmpty() ? new char[0] : listed.getLast().toCharArray();
          listed.add(text.toString());
          assertThat(shared)
              .isEqualTo(Math.max(0, Arrays.mismatch(before, listed.getLast().toCharArray())));
        });
    assertThat(listed).containsExactlyElementsOf(model);
  }
}
