package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.access.SignOn;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import io.shredlog.envos.SystemEntropy;
import io.shredlog.node.Documents;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Gets an operator's tokens from an OpenID Connect issuer, as a client that has no secret. */
record IssuerClient(SignOn issuer) {
  private static final Duration LIMIT = Duration.ofSeconds(20);

  /** RFC 8628's pause between questions, and the step by which it grows. */
  private static final int PAUSE_SECONDS = 5;

  /** Has the operator confirm a code in a browser on any machine, and waits for that. */
  JsonNode signIn(Consumer<String> tell) {
    if (issuer.deviceUrl() == null) {
      throw Refusal.conflict(
          "%s offers no sign-in for devices (RFC 8628). Turn that on, and add the issuer again."
              .formatted(issuer.issuer()));
    }
    // Keycloak demands PKCE here too, of a client that is set to use it. Others ignore it.
    String verifier = new SystemEntropy().hex(32);
    String challenge =
        Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(HexFormat.of().parseHex(Sha256.hex(verifier.getBytes(UTF_8))));
    JsonNode code =
        granted(
            post(
                issuer.deviceUrl(),
                Map.of(
                    "scope",
                    scope(),
                    "code_challenge",
                    challenge,
                    "code_challenge_method",
                    "S256")));
    String page =
        code.path("verification_uri_complete").asString(code.path("verification_uri").asString(""));
    tell.accept(
        "Open %s and confirm the code %s".formatted(page, code.path("user_code").asString("")));
    long deadline = System.nanoTime() + code.path("expires_in").asInt(600) * 1_000_000_000L;
    int pause = Math.max(1, code.path("interval").asInt(PAUSE_SECONDS));
    while (System.nanoTime() - deadline < 0) {
      Waiting.pause(Duration.ofSeconds(pause));
      JsonNode answer =
          post(
              issuer.tokenUrl(),
              Map.of(
                  "grant_type",
                  "urn:ietf:params:oauth:grant-type:device_code",
                  "device_code",
                  code.path("device_code").asString(""),
                  "code_verifier",
                  verifier));
      switch (answer.path("error").asString("")) {
        case "authorization_pending" -> {}
        case "slow_down" -> pause += PAUSE_SECONDS;
        default -> {
          return granted(answer);
        }
      }
    }
    throw Refusal.denied("The code has expired. Run `shredlog login` again.");
  }

  /** Some issuers renew only the scopes that are named. One that granted fewer refuses them all. */
  JsonNode refresh(String refreshToken) {
    var fields =
        new HashMap<>(
            Map.of("grant_type", "refresh_token", "refresh_token", refreshToken, "scope", scope()));
    JsonNode answer = post(issuer.tokenUrl(), fields);
    if (answer.path("error").asString("").equals("invalid_scope")) {
      fields.remove("scope");
      answer = post(issuer.tokenUrl(), fields);
    }
    return granted(answer);
  }

  private String scope() {
    return String.join(" ", issuer.scopes());
  }

  private JsonNode granted(JsonNode answer) {
    if (answer.has("error")) {
      throw Refusal.denied(
          "%s refused the client '%s' (%s: %s)."
              .formatted(
                  issuer.issuer(),
                  issuer.clientId(),
                  answer.path("error").asString(""),
                  answer.path("error_description").asString("")));
    }
    return answer;
  }

  private JsonNode post(String url, Map<String, String> fields) {
    String form =
        fields.entrySet().stream()
            .map(field -> "&" + field.getKey() + "=" + URLEncoder.encode(field.getValue(), UTF_8))
            .collect(Collectors.joining());
    var request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(LIMIT)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .header("Accept", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "client_id=" + URLEncoder.encode(issuer.clientId(), UTF_8) + form));
    try (HttpClient http = client()) {
      var answer = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      if (answer.statusCode() >= 500) {
        throw new IOException("status " + answer.statusCode());
      }
      return Documents.JSON.readTree(answer.body());
    } catch (IOException | GeneralSecurityException e) {
      throw Refusal.unavailable("%s does not answer (%s). Try again.".formatted(url, e));
    } catch (JacksonException _) {
      throw Refusal.unavailable(url + " does not answer in JSON. Check this machine's network.");
    } catch (InterruptedException _) {
      throw Waiting.interrupted();
    }
  }

  private HttpClient client() throws IOException, GeneralSecurityException {
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return issuer.ca() == null
        ? builder.build()
        : builder.sslContext(AdminSockets.trusting(issuer.ca())).build();
  }
}
