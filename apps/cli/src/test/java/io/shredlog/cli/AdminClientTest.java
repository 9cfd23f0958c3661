package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.node.Documents;
import io.shredlog.node.admin.AdminServer;
import io.shredlog.node.admin.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which node a command goes to, when some are cut off. */
@Timeout(30)
class AdminClientTest {
  private static final Route<Nothing, String> WHO =
      Route.query("who", "Name the node.", Grant.ADMIN, Nothing.class, String.class);
  private static final Route<Nothing, String> ACT =
      Route.action("act", "Change something.", Grant.ADMIN, Nothing.class, String.class);

  private enum Kind {
    WELL,
    SILENT,
    WITHOUT_LEASE,
    SILENT_ONCE_CALLED,
    SLOW_TO_FINISH,
    JUST_CUT_OFF,
    UNSURE
  }

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void commandGoesToTheNodeThatHoldsItsLease() {
    assertThat(call(ACT, Kind.WITHOUT_LEASE, Kind.SILENT, Kind.WELL)).isEqualTo("WELL");
  }

  @Test
  void nodeWithoutLeaseWillDoIfNoneHasOne() {
    assertThat(call(ACT, Kind.SILENT, Kind.WITHOUT_LEASE)).isEqualTo("WITHOUT_LEASE");
  }

  @Test
  void queryMovesOnFromNodeThatFallsSilent() {
    assertThat(call(WHO, Kind.SILENT_ONCE_CALLED, Kind.WELL)).isEqualTo("WELL");
  }

  @Test
  void actionIsNotSentTwice() {
    assertThatThrownBy(() -> call(ACT, Kind.SILENT_ONCE_CALLED, Kind.WELL))
        .hasMessageContaining("may or may not have run");
  }

  @Test
  void longCallToWorkingNodeIsAwaited() {
    assertThat(call(ACT, Kind.SLOW_TO_FINISH)).isEqualTo("SLOW_TO_FINISH");
  }

  @Test
  void whatANodeThatWasJustCutOffHasNotDoneGoesToTheNext() {
    assertThat(call(WHO, Kind.JUST_CUT_OFF, Kind.WELL)).isEqualTo("WELL");
    assertThat(call(WHO, Kind.UNSURE, Kind.WELL)).isEqualTo("WELL");
    assertThat(call(ACT, Kind.JUST_CUT_OFF, Kind.JUST_CUT_OFF, Kind.WELL)).isEqualTo("WELL");
  }

  @Test
  void outageIsReportedInTheNodesWords() {
    assertThatThrownBy(() -> call(ACT, Kind.JUST_CUT_OFF, Kind.WITHOUT_LEASE, Kind.SILENT))
        .hasMessage("JUST_CUT_OFF");
  }

  @Test
  void actionThatMayHaveBeenDoneGoesNoFurther() {
    assertThatThrownBy(() -> call(ACT, Kind.UNSURE, Kind.WELL)).hasMessage("UNSURE");
  }

  private String call(Route<Nothing, String> route, Kind... kinds) {
    List<String> urls = Stream.of(kinds).map(kind -> new FakeNode(kind).start()).toList();
    var client = new AdminClient(new Profile("test", urls, "", "token", null, null, null));
    // A first call loads classes, which could pass for a slow node.
    client.isReady(urls.getLast());
    return client.call(route, Nothing.NOTHING);
  }

  private final class FakeNode {
    private final Kind kind;
    private volatile boolean silent;

    FakeNode(Kind kind) {
      this.kind = kind;
      silent = kind == Kind.SILENT;
    }

    String start() {
      try {
        var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
        HttpServer server = HttpServer.create(address, 0, "/", this::answer);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
        return "http://127.0.0.1:" + server.getAddress().getPort();
      } catch (IOException e) {
        throw new AssertionError(e);
      }
    }

    private void answer(HttpExchange exchange) throws IOException {
      boolean isCall = exchange.getRequestMethod().equals("POST");
      if (isCall && kind == Kind.SILENT_ONCE_CALLED) {
        silent = true;
      }
      if (silent) {
        return;
      }
      if (isCall && kind == Kind.SLOW_TO_FINISH) {
        Waiting.pause(Duration.ofSeconds(2));
      }
      if (isCall && (kind == Kind.JUST_CUT_OFF || kind == Kind.UNSURE)) {
        boolean unsure = kind == Kind.UNSURE;
        var problem =
            new Problem(unsure ? Refusal.Kind.TIMED_OUT : Refusal.Kind.UNAVAILABLE, kind.name());
        AdminServer.respond(
            exchange,
            unsure ? 504 : 503,
            "application/json",
            Documents.JSON.writeValueAsBytes(problem));
        exchange.close();
        return;
      }
      boolean unready =
          kind == Kind.WITHOUT_LEASE && exchange.getRequestURI().getPath().equals("/ready");
      byte[] body = isCall ? ('"' + kind.name() + '"').getBytes(UTF_8) : new byte[0];
      AdminServer.respond(exchange, unready ? 503 : 200, "application/json", body);
      exchange.close();
    }
  }
}
