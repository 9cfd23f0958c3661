package io.shredlog.kafka.logins;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.netty.util.NetUtil;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Sha256;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.text.ParseException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the issuers' public keys in the metadata up to date: one node asks every minute, and any
 * asks when a token names a key that is new. Thread-safe.
 */
final class SigningKeys {
  private static final Duration PERIOD = Duration.ofMinutes(1);
  private static final Duration REST = Duration.ofSeconds(2);
  private static final int LIMIT_MILLIS = 3000;
  private static final int MOST_BYTES = 256 << 10;
  private static final int MOST_DOUBTS = 1000;

  private final NodeContext node;
  private final Loop loop;

  /** By issuer: its latest fetch, with the rest after it. */
  private final Map<String, CompletableFuture<?>> fetches = new HashMap<>();

  /** By issuer and key id: whether a fetch that began after it was first seen has been stored. */
  private final Map<List<String>, Boolean> doubts = new HashMap<>();

  SigningKeys(NodeContext node) {
    this.node = node;
    this.loop = node.env().threads().sharedLoop();
  }

  void start() {
    LogDuty.start(
        node,
        loop,
        () ->
            loop.every(
                PERIOD,
                () -> node.metadata().image().all(TokenIssuer.TABLE).forEach(this::refresh)));
  }

  /** Refuses, retriably, until the issuer has been asked for a key that verified no token here. */
  synchronized void requireAskedFor(TokenIssuer issuer, String keyId) {
    if (doubts.size() >= MOST_DOUBTS) {
      doubts.clear();
    }
    if (!doubts.computeIfAbsent(
        List.of(issuer.name(), Sha256.hex(keyId.getBytes(StandardCharsets.UTF_8))), _ -> false)) {
      refresh(issuer);
      throw Refusal.unavailable("This node is asking the issuer for a token's key.");
    }
  }

  private synchronized void refresh(TokenIssuer issuer) {
    if (!fetches.getOrDefault(issuer.name(), Futures.done()).isDone()) {
      return;
    }
    var settled =
        doubts.keySet().stream().filter(doubt -> doubt.getFirst().equals(issuer.name())).toList();
    CompletableFuture<?> stored =
        fetch(issuer.url(), issuer.ca())
            .thenCompose(keys -> store(issuer, keys))
            .thenRun(() -> settle(settled));
    fetches.put(
        issuer.name(),
        node.alarms()
            .watch("fetch the keys of " + issuer.url(), stored)
            .handle((_, _) -> loop.sleep(REST))
            .thenCompose(rest -> rest));
  }

  private synchronized void settle(List<List<String>> asked) {
    asked.forEach(doubt -> doubts.put(doubt, true));
  }

  /** Another node's fetch, if it was stored meanwhile, may be the later one. */
  private CompletableFuture<Void> store(TokenIssuer asked, SortedMap<String, String> keys) {
    if (keys.equals(asked.keys())) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx -> {
              TokenIssuer now = tx.get(TokenIssuer.TABLE, asked.name());
              if (asked.equals(now)) {
                tx.put(TokenIssuer.TABLE, asked.name(), asked.withKeys(keys));
              } else if (now != null && !now.keys().equals(keys)) {
                throw Refusal.unavailable("The issuer's keys changed while they were fetched.");
              }
            });
  }

  /** The keys that an issuer publishes, by thumbprint and id. */
  CompletableFuture<SortedMap<String, String>> fetch(String issuer, @Nullable String ca) {
    return node.env()
        .threads()
        .disk()
        .submit(
            () -> {
              try {
                return download(issuer, ca);
              } catch (IOException
                  | ParseException
                  | JOSEException
                  | GeneralSecurityException
                  | RuntimeException e) {
                // Whatever another server sends must not stop this node.
                throw e instanceof Refusal refusal
                    ? refusal
                    : Refusal.invalid(
                        "%s can't get the keys of %s (%s). Check the URL, and --ca."
                            .formatted(node.self().name(), issuer, e));
              }
            });
  }

  private static SortedMap<String, String> download(String issuer, @Nullable String ca)
      throws IOException, ParseException, JOSEException, GeneralSecurityException {
    var tls = SSLContext.getInstance("TLS");
    tls.init(
        null,
        ca == null ? null : new TrustManager[] {Certificates.trusting(Certificates.parse(ca))},
        null);
    var web =
        new DefaultResourceRetriever(
            LIMIT_MILLIS, LIMIT_MILLIS, MOST_BYTES, true, tls.getSocketFactory());
    URI discovery = URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    var about =
        JSONObjectUtils.parse(web.retrieveResource(safe(discovery, discovery)).getContent());
    if (!issuer.equals(about.get("issuer"))) {
      throw Refusal.invalid(
          "That issuer calls itself %s. Give that URL.".formatted(about.get("issuer")));
    }
    URI published = URI.create(String.valueOf(about.get("jwks_uri")));
    var keys = new TreeMap<String, String>();
    for (JWK key :
        JWKSet.parse(web.retrieveResource(safe(published, discovery)).getContent())
            .toPublicJWKSet()
            .getKeys()) {
      keys.put(
          key.computeThumbprint() + "/" + key.getKeyID(),
          JSONObjectUtils.toJSONString(new TreeMap<>(key.toJSONObject())));
    }
    if (keys.isEmpty()) {
      throw Refusal.invalid(issuer + " publishes no public key. Have it sign with RSA or ECDSA.");
    }
    return keys;
  }

  private static URL safe(URI address, URI issuer) throws IOException {
    InetAddress literal =
        NetUtil.createInetAddressFromIpAddressString(String.valueOf(issuer.getHost()));
    boolean local =
        literal != null
            && literal.isLoopbackAddress()
            && issuer.getHost().equals(address.getHost());
    if (!"https".equals(address.getScheme()) && !(local && "http".equals(address.getScheme()))) {
      throw Refusal.invalid("An issuer and its keys need https:// addresses, except on loopback.");
    }
    return address.toURL();
  }
}
