package io.shredlog.envos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class OwnSocketsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConnectionIsSeenToCloseThoughItsLastBytesAreUnread(boolean reset) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new Socket(server.getInetAddress(), server.getLocalPort());
      try (Socket accepted = server.accept()) {
        client.getOutputStream().write(1);
        BooleanSupplier closed = whetherClosed(accepted);
        assertThat(closed.getAsBoolean()).isFalse();

        client.setSoLinger(reset, 0);
        client.close();

        long deadline = System.nanoTime() + 10_000_000_000L;
        while (!closed.getAsBoolean() && System.nanoTime() - deadline < 0) {
          Thread.onSpinWait();
        }
        assertThat(closed.getAsBoolean()).isTrue();
        assertThat(whetherClosed(accepted).getAsBoolean()).isTrue();
      }
    }
  }

  private static BooleanSupplier whetherClosed(Socket socket) {
    return OwnSockets.find(
            (InetSocketAddress) socket.getLocalSocketAddress(),
            (InetSocketAddress) socket.getRemoteSocketAddress())
        .closed();
  }
}
