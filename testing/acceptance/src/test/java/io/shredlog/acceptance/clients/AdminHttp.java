package io.shredlog.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.operator.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One try at a time at the first node's admin API, with any token and any body. */
final class AdminHttp {
  private final String url;
  private final String adminToken;
  private final HttpClient client;

  AdminHttp(LocalCluster cluster, SSLContext tls) {
    this(cluster, tls, 0);
  }

  /** The same at the numbered node. */
  AdminHttp(LocalCluster cluster, SSLContext tls, int node) {
    url = cluster.profile().adminUrls().get(node);
    adminToken = cluster.profile().token();
    client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).sslContext(tls).build();
  }

  /** TLS that trusts this certificate alone. */
  static SSLContext trusting(Path authority) throws IOException, GeneralSecurityException {
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    try (InputStream in = Files.newInputStream(authority)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return tls;
  }

  /** Posts with no token if it is null. */
  HttpResponse<String> post(String token, String path, String body) throws Exception {
    return send(token, request(path).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /** Sends the headers, and the body only once {@code meanwhile} has run. Gives the status line. */
  String postSlowly(String token, String path, String body, Runnable meanwhile) throws IOException {
    URI node = URI.create(url);
    try (var socket =
        client.sslContext().getSocketFactory().createSocket(node.getHost(), node.getPort())) {
      String headers =
          "POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
              .formatted(path, token, body.length());
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      meanwhile.run();
      socket.getOutputStream().write(body.getBytes(UTF_8));
      return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
    }
  }

  HttpResponse<String> postAsAdmin(String path, String body) throws Exception {
    return post(adminToken, path, body);
  }

  String get(String token, String path) throws Exception {
    return send(token, request(path)).body();
  }

  JsonNode openApi() throws Exception {
    return JsonMapper.shared().readTree(send(adminToken, request("/v1/openapi")).body());
  }

  /** Each operation's description, by path. */
  Map<String, JsonNode> operations() throws Exception {
    Map<String, JsonNode> operations = new TreeMap<>();
    openApi().path("paths").forEachEntry((path, item) -> operations.put(path, item.path("post")));
    return operations;
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(url + path)).timeout(Duration.ofSeconds(90));
  }

  private HttpResponse<String> send(String token, HttpRequest.Builder request) throws Exception {
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
