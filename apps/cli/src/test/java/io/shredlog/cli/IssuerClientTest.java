package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.shredlog.cluster.access.SignOn;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the command sends to an issuer, which here refuses the scope `refused`. */
class IssuerClientTest {
  private final List<Map<String, String>> forms = new CopyOnWriteArrayList<>();
  private final HttpServer issuer =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);

  IssuerClientTest() throws IOException {
    issuer.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            forms.add(
                Stream.of(body.split("&", -1))
                    .map(field -> field.split("=", 2))
                    .collect(Collectors.toMap(f -> f[0], f -> URLDecoder.decode(f[1], UTF_8))));
            String answer =
                body.contains("refused") ? "{\"error\": \"invalid_scope\"}" : "{\"interval\": 1}";
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
          }
        });
    issuer.start();
  }

  @AfterEach
  void stop() {
    issuer.stop(0);
  }

  @Test
  void aSignInProvesItsCode() throws NoSuchAlgorithmException {
    client("openid").signIn(_ -> {});

    assertThat(forms.getLast().get("code_verifier")).matches("\\w{43,128}");
    byte[] hash =
        MessageDigest.getInstance("SHA-256")
            .digest(forms.getLast().get("code_verifier").getBytes(UTF_8));
    assertThat(forms.getFirst())
        .containsEntry("code_challenge_method", "S256")
        .containsEntry(
            "code_challenge", Base64.getUrlEncoder().withoutPadding().encodeToString(hash));
  }

  @Test
  void aRenewalNamesItsScopesUnlessTheyAreRefused() {
    client("openid", "groups").refresh("r");
    client("openid", "refused").refresh("r");

    assertThat(forms)
        .map(form -> form.get("scope"))
        .containsExactly("openid groups", "openid refused", null);
  }

  private IssuerClient client(String... scopes) {
    String url = "http://127.0.0.1:" + issuer.getAddress().getPort();
    return new IssuerClient(new SignOn(url, "shredlog", List.of(scopes), null, url, null, url));
  }
}
