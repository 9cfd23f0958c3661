package io.shredlog.keyshards;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyErasureEntriesTest {
  @Test
  void theErasedAndNobodyElseAreFoundWithAndWithoutTheFilter() {
    var registry = new Registry(1);
    for (int erased : List.of(500, 5000)) {
      registry.world.await(registry.erasing(1, Registry.people(0, erased)));
      assertThat(Registry.people(0, 10_000))
          .filteredOn(
              person -> {
                KeyId id = registry.idOf(person);
                return registry.keys(2).erasedAt(id.hi(), id.lo()) != 0;
              })
          .isEqualTo(Registry.people(0, erased));
    }
  }
}
