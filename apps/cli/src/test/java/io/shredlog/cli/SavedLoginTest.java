package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.shredlog.cluster.access.SignOn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedLoginTest {
  @Test
  void aRenewalThatIsUnderWayDoesNotUndoASignOut(@TempDir Path home) throws IOException {
    Path file = home.resolve("state/login.yaml");
    var signedOut = new CompletableFuture<Boolean>();
    var issuer = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    issuer.createContext(
        "/",
        exchange -> {
          CompletableFuture.runAsync(() -> SavedLogin.forget(file))
              .thenRun(() -> signedOut.complete(true));
          signedOut.copy().completeOnTimeout(false, 500, TimeUnit.MILLISECONDS).join();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{\"id_token\": \"e30.e30.new\"}".getBytes(UTF_8));
          exchange.close();
        });
    issuer.start();
    try {
      String url = "http://127.0.0.1:" + issuer.getAddress().getPort();
      new SavedLogin(new SignOn(url, "shredlog", List.of(), null, url, null, null), "old", 0, "r")
          .save(file);

      assertThat(SavedLogin.tokenIn(file)).endsWith("new");
      signedOut.join();

      assertThat(file).doesNotExist();
      assertThatThrownBy(() -> SavedLogin.tokenIn(file)).hasMessageContaining("signed out");
    } finally {
      issuer.stop(0);
    }
  }
}
