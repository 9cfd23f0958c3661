package io.shredlog.benchmark.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;

class MachineListTest {
  @Test
  void aMachinesNodesShareItsZoneAndNoPort() {
    var lines =
        List.of("x log 2 1024 1", "", "y log 1 1024", "y keeper 1 512", "z controller 1 512");

    assertThat(MachineList.nodes(lines))
        .extracting("name", "host", "zone", "port")
        .containsExactly(
            tuple("log-0", "x", "a", 10_000),
            tuple("log-1", "x", "a", 10_003),
            tuple("log-2", "y", "b", 10_000),
            tuple("keeper-0", "y", "b", 10_003),
            tuple("controller-0", "z", "a", 10_000));
  }

  @Test
  void storesAreLogNodesThatDoNotLeadAndAreDealtRoundTheZonesByThemselves() {
    assertThat(MachineList.nodes(List.of("x log 1 1024", "y store 1 1024")))
        .extracting(
            n -> n.get("name"), n -> n.get("zone"), n -> n.get("roles"), n -> n.get("leads"))
        .containsExactly(
            tuple("log-0", "a", List.of("log"), null),
            tuple("store-0", "a", List.of("log"), false));
  }

  @Test
  void aLineThatIsCutShortIsNamed() {
    assertThatThrownBy(() -> MachineList.nodes(List.of("x log"))).hasMessageContaining("`x log`");
  }
}
