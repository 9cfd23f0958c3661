package io.shredlog.benchmark.crew;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Folders;
import io.shredlog.benchmark.operator.Profile;
import io.shredlog.benchmark.operator.Usage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentWorkerTest {
  private static final InetAddress HERE = InetAddress.getLoopbackAddress();

  @Test
  void aSilentWatcherCostsOnlyItsServersAndASilentClientFailsTheRun(@TempDir Path data)
      throws IOException {
    Folders.write(Folders.create(data.resolve("log-7")).resolve("pid"), "none");
    var profile = new Profile(data, "", List.of(), "token", "");
    try (var worker = new Worker(profile, new InetSocketAddress(HERE, 0), data, _ -> {});
        var deaf = new Socket()) {
      Background.start("worker", worker::serve);
      deaf.bind(new InetSocketAddress(HERE, 0));
      var heard = new InetSocketAddress(HERE, worker.port());
      var silent = new InetSocketAddress(HERE, deaf.getLocalPort());
      var team = new Team(List.of(silent, heard), "token", Duration.ZERO, (_, _) -> {});
      var machines = new RemoteMachines(team, Map.of(heard, 1, silent, 2));

      machines.startMeter();

      assertThat(machines.stopMeter().machines())
          .flatExtracting(Usage.Machine::nodes)
          .extracting(Usage.Node::name)
          .containsExactly("log-7");
      assertThat(machines.servers()).isEqualTo(1);
      assertThatThrownBy(() -> team.tell(new Order.Hello())).hasMessageContaining("didn't answer");
    }
  }
}
