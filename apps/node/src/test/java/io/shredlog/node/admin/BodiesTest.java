package io.shredlog.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shredlog.backup.api.BackupRoutes;
import io.shredlog.backup.api.BackupRoutes.Events;
import io.shredlog.backup.api.BackupRoutes.EventsFrom;
import io.shredlog.backup.api.BackupRoutes.Place;
import io.shredlog.backup.api.Manifest.SavedStream;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Budget;
import io.shredlog.env.NodeMemory;
import io.shredlog.env.Refusal;
import io.shredlog.env.RefusalReason;
import io.shredlog.env.Room;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.migration.api.ExportRoutes;
import io.shredlog.node.Documents;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BodiesTest {
  private static final byte[] BODY = ("{}" + " ".repeat(100_000)).getBytes(UTF_8);

  @Test
  void aLargeRequestOfUndeclaredLengthHoldsItsOwnSizeUntilItIsAnswered() throws Exception {
    assertHolds(BackupRoutes.LIST, BODY, Budget.ADMIN_REQUESTS, BODY.length);
  }

  @Test
  void aListIsCountedBeforeItIsRead() throws Exception {
    Function<Integer, byte[]> listOf =
        ids -> ("{\"ids\":[" + "7,".repeat(ids - 1) + "7]}").getBytes(UTF_8);
    byte[] longest = listOf.apply(ErasureRoutes.MOST_IDS);
    assertHolds(ErasureRoutes.ERASE, longest, Budget.ADMIN_REQUESTS, longest.length);

    assertThatThrownBy(
            () -> assertHolds(ErasureRoutes.ERASE, listOf.apply(300_000), Budget.ADMIN_REQUESTS, 0))
        .hasMessageContaining("at most 300,000 values");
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
    assertHolds(
        ExportRoutes.EXPORT,
        search.replace("END", "9").replace("7", "7".repeat(100_000)).getBytes(UTF_8),
        Budget.ADMIN_ANSWERS,
        4 << 20);
  }

  @Test
  void aChunkThatIsRefusedAsTooLargeIsAskedForAgainWithMoreRoom() throws Exception {
    var memory = NodeMemory.usual();
    Room room = memory.room(Budget.ADMIN_ANSWERS);
    var stream =
        new StreamInfo(
            "s", "id", 1, Contents.PLAINTEXT, null, null, 0, 0, 0, 0, false, Map.of(), List.of());
    var place = new Place("b", new SavedStream(stream, new byte[0], false, null, null, null), 0);
    var chunk = new Events(0, 1, new byte[] {1, 2, 3});
    List<Long> held = new ArrayList<>();
    Function<EventsFrom, Object> leader =
        asked -> {
          assertThat(asked.roomBytes()).isEqualTo((int) room.usedBytes());
          held.add(room.usedBytes() >> 20);
          if (!asked.hasRoomFor(60 << 20)) {
            throw Refusal.because(Refusal.Kind.CONFLICT, "It", RefusalReason.LARGER_ANSWER);
          }
          return chunk;
        };
    withExchange(
        Documents.JSON.writeValueAsBytes(new EventsFrom(place, 0, null)),
        (exchange, response) -> {
          try (var body = new Bodies(memory).read(exchange, "ada", BackupRoutes.EVENTS)) {
            body.respond(exchange, body.ask(leader));
          }
          exchange.close();
          assertThat(response.get(1, TimeUnit.MINUTES).body())
              .hasBinaryContent(Documents.JSON.writeValueAsBytes(chunk));
        });
    assertThat(held).containsExactly(4L, 16L, 48L);
    assertThat(room.usedBytes()).isZero();
  }

  @Test
  void theServerIsNeverGivenMuchOfAnAnswerAtOnce() throws Exception {
    var longest = new AtomicInteger();
    var sink =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            longest.accumulateAndGet(length, Math::max);
          }
        };
    withExchange(
        BODY,
        (exchange, _) -> {
          exchange.setStreams(null, sink);
          AdminServer.respond(exchange, 200, "text/plain", new byte[1 << 20]);
        });
    assertThat(longest).hasValue(64 << 10);
  }

  @Test
  @Timeout(120)
  void aCallerThatTakesNoneOfItsAnswerLosesItsRoomToOneThatWaits() throws Exception {
    var bodies = new Bodies(NodeMemory.usual(), Duration.ofMillis(100));
    byte[] search =
        "{\"id\":\"7\",\"from\":{\"stream\":\"s\",\"partition\":0,\"offset\":1,\"end_offset\":2}}"
            .getBytes(UTF_8);
    withExchange(
        search,
        (paused, _) ->
            withExchange(
                search,
                (next, _) -> {
                  var waiter =
                      new FutureTask<>(() -> bodies.read(next, "ada", ExportRoutes.EXPORT));
                  try (var body = bodies.read(paused, "ada", ExportRoutes.EXPORT)) {
                    Thread.ofPlatform().daemon().start(waiter);
                    List<String> endless = Collections.nCopies(1024, "x".repeat(64 << 10));
                    assertThatThrownBy(() -> body.respond(paused, endless))
                        .isInstanceOf(IOException.class);
                  }
                  assertThat(Thread.interrupted()).isFalse();
                  waiter.get().close();
                }));
  }

  private static void assertHolds(Route<?, ?> route, byte[] body, Budget budget, int bytes)
      throws Exception {
    var memory = NodeMemory.usual();
    var bodies = new Bodies(memory);
    Room room = memory.room(budget);
    withExchange(
        body,
        (exchange, _) -> {
          var held = bodies.read(exchange, "ada", route);
          assertThat(room.usedBytes()).isEqualTo(bytes);
          held.close();
          assertThat(room.usedBytes()).isZero();
        });
  }

  private interface Scene {
    void play(HttpExchange exchange, CompletableFuture<HttpResponse<InputStream>> response)
        throws Exception;
  }

  /** The client reads only as much of the answer as the scene does. */
  private static void withExchange(byte[] body, Scene scene) throws Exception {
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
      var response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      scene.play(arrived.get(1, TimeUnit.MINUTES), response);
    } finally {
      client.shutdownNow();
      server.stop(0);
    }
  }
}
