package io.shredlog.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Room;
import io.shredlog.migration.api.ExportRoutes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BodiesTest {
  private static final byte[] BODY = ("{}" + " ".repeat(100_000)).getBytes(UTF_8);

  @Test
  void aLargeRequestOfUndeclaredLengthHoldsItsOwnSizeUntilItIsAnswered() throws Exception {
    assertHolds(BackupRoutes.LIST, BODY, Budget.ADMIN_REQUESTS, BODY.length);
  }

  @Test
  void anExportHoldsRoomForItsAnswer() throws Exception {
    String search =
        "{\"id\":\"7\",\"from\":{\"stream\":\"s\",\"partition\":0,\"offset\":1,\"end_offset\":END}}";
    assertHolds(
        ExportRoutes.EXPORT,
        search.replace("END", "9").getBytes(UTF_8),
        Budget.ADMIN_ANSWERS,
        4 << 20);
    assertHolds(
        ExportRoutes.EXPORT,
        search.replace("END", "2").getBytes(UTF_8),
        Budget.ADMIN_ANSWERS,
        48 << 20);
  }

  private static void assertHolds(Route<?, ?> route, byte[] body, Budget budget, int bytes)
      throws Exception {
    var memory = NodeMemory.usual();
    var bodies = new Bodies(memory);
    Room room = memory.room(budget);
    var arrived = new CompletableFuture<HttpExchange>();
    var server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, "/", arrived::complete);
    server.start();
    var client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
    try {
      var request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
              .POST(HttpRequest.BodyPublishers.ofByteArrays(List.of(body)));
      var _ = client.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding());

      var held = bodies.read(arrived.get(1, TimeUnit.MINUTES), "ada", route);

      assertThat(room.usedBytes()).isEqualTo(bytes);
      held.close();
      assertThat(room.usedBytes()).isZero();
    } finally {
      client.shutdownNow();
      server.stop(0);
    }
  }
}
