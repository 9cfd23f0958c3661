package io.shredlog.envos;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HomeCoresTest {
  private final BitSet allowed = HomeCores.allowed();

  @Test
  void eachWayLeadsToAnotherCoreAndLeavesTheThreadFree() {
    List<Runnable> ways = HomeCores.waysHome(allowed.cardinality() + 3);
    int[] cores = allowed.stream().toArray();
    assertEquals(cores.length, ways.size());

    for (int nth = 0; nth < cores.length; nth++) {
      Runnable way = ways.get(nth);
      int home = cores[nth];
      // It may be moved again at once.
      assertTrue(IntStream.range(0, 100).anyMatch(_ -> coreAfter(way) == home));
      assertEquals(allowed, HomeCores.allowed());
    }
  }

  @Test
  void aNodeWithFewerCoresThanItMayRunOnStillHasAThreadForEach() {
    assertEquals(1, HomeCores.waysHome(1).size());
  }

  private static int coreAfter(Runnable way) {
    way.run();
    return HomeCores.current();
  }
}
