package io.shredlog.kafka.logins;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.netty.util.NetUtil;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.access.SignOn;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.kafka.wire.Issuers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URL;
import java.security.GeneralSecurityException;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the issuers' public keys in the metadata up to date: one node asks every minute, and any
 * asks when none of them has signed a token. A node that has been shown an issuer's tokens asks
 * every minute too, and goes by its own answer until that is stored, which takes the controller.
 * Thread-safe.
 */
final class SigningKeys {
  private static final Duration PERIOD = Duration.ofMinutes(1);

  /** Soon enough for the failures to count as one streak, and so to raise an alarm. */
  private static final Duration RETRY = Duration.ofSeconds(10);

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(8);
  private static final Duration REST = Duration.ofSeconds(2);
  private static final int LIMIT_MILLIS = 3000;
  private static final int MOST_BYTES = 256 << 10;

  private static final List<String> USUAL_SCOPES =
      List.of("profile", "email", "groups", "offline_access");
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

  /** Keys that were fetched, and the issuer's row at that time. */
  private record Unstored(TokenIssuer row, SortedMap<String, String> keys) {}

  private final NodeContext node;
  private final Loop loop;

  /** By issuer: its latest fetch, with the rest after it. */
  private final Map<String, CompletableFuture<?>> fetches = new HashMap<>();

  /** By issuer: the end of this node's first fetch, whatever came of it. */
  private final Map<String, CompletableFuture<?>> firstTries = new HashMap<>();

  /** The issuers whose latest fetch failed. */
  private final Set<String> failing = new HashSet<>();

  /** By issuer. Each request of a client reads it. */
  private final Map<String, Unstored> unstored = new ConcurrentHashMap<>();

  /** By issuer: when the latest fetch that was answered began. */
  private final Map<String, Long> answeredFromNanos = new HashMap<>();

  /** By issuer: the outcome of the next fetch to begin, if any login waits for it. */
  private final Map<String, CompletableFuture<Void>> wanted = new HashMap<>();

  SigningKeys(NodeContext node) {
    this.node = node;
    this.loop = node.env().threads().sharedLoop();
  }

  void start() {
    LogDuty.start(
        node,
        loop,
        () -> {
          refreshEach(_ -> true);
          return loop.every(PERIOD, () -> refreshEach(_ -> true));
        });
    loop.every(PERIOD, () -> refreshEach(firstTries::containsKey));
    loop.every(RETRY, () -> refreshEach(failing::contains));
  }

  /** An issuer's row, with the latest keys that this node knows of. */
  TokenIssuer latest(TokenIssuer row) {
    Unstored own = unstored.get(row.name());
    if (own == null) {
      return row;
    }
    if (!row.hasKeysOf(own.row)) {
      unstored.remove(row.name(), own);
      return row;
    }
    return row.with(own.keys, row.unreachableSinceMillis());
  }

  /**
   * Is undecided until these issuers, whose keys did not sign a token, have been asked for newer
   * since it came.
   */
  synchronized void requireAskedFor(List<TokenIssuer> issuers, long cameAtNanos) {
    var awaited = new ArrayList<CompletableFuture<Void>>();
    for (TokenIssuer issuer : issuers) {
      Long asked = answeredFromNanos.get(issuer.name());
      if (asked == null || asked - cameAtNanos < 0) {
        awaited.add(wanted.computeIfAbsent(issuer.name(), _ -> new CompletableFuture<>()));
        refresh(issuer);
      }
    }
    if (!awaited.isEmpty()) {
      throw new Issuers.Undecided(
          loop.within(LONGEST_HOLD, Futures.all(awaited), "The issuer is slow."));
    }
  }

  /**
   * Is undecided until this node has tried to ask: after a restart, stored keys can be of any age.
   */
  synchronized void requireTried(TokenIssuer issuer) {
    if (!firstTries.containsKey(issuer.name())) {
      refresh(issuer);
    }
    CompletableFuture<?> tried = Objects.requireNonNull(firstTries.get(issuer.name()));
    if (!tried.isDone()) {
      throw new Issuers.Undecided(tried);
    }
  }

  private synchronized void refreshEach(Predicate<String> names) {
    node.metadata().image().all(TokenIssuer.TABLE).stream()
        .filter(issuer -> names.test(issuer.name()))
        .forEach(this::refresh);
  }

  private synchronized void refresh(TokenIssuer known) {
    String name = known.name();
    TokenIssuer issuer =
        Objects.requireNonNullElse(node.metadata().image().get(TokenIssuer.TABLE, name), known);
    if (!fetches.getOrDefault(name, Futures.done()).isDone()) {
      return;
    }
    long beganNanos = System.nanoTime();
    CompletableFuture<Void> promised = wanted.remove(name);
    CompletableFuture<SortedMap<String, String>> answered =
        (issuer.keysGiven()
                ? CompletableFuture.completedFuture(issuer.keys())
                : fetch(issuer.url(), issuer.keysUrl(), issuer.ca())
                    .whenComplete(
                        (keys, _) -> {
                          if (keys == null) {
                            noteUnreachable(issuer);
                          }
                        }))
            .thenApply(keys -> take(issuer, keys, beganNanos));
    CompletableFuture<Void> stored =
        answered
            .thenCompose(keys -> store(issuer, keys))
            .whenComplete((_, failure) -> settle(name, failure));
    var rested =
        node.alarms()
            .watch("fetch the keys of " + issuer.url(), stored)
            .handle((_, _) -> loop.sleep(REST))
            .thenCompose(rest -> rest);
    fetches.put(name, rested);
    firstTries.computeIfAbsent(
        name, _ -> loop.within(REST, answered, "The issuer is slow.").handle((_, _) -> null));
    var _ = rested.thenRun(() -> refreshEach(wanted::containsKey));
    if (promised != null) {
      Futures.forward(answered.thenAccept(_ -> {}), promised);
    }
  }

  private synchronized SortedMap<String, String> take(
      TokenIssuer asked, SortedMap<String, String> keys, long beganNanos) {
    answeredFromNanos.put(asked.name(), beganNanos);
    if (keys.equals(asked.keys())) {
      unstored.remove(asked.name());
    } else {
      unstored.put(asked.name(), new Unstored(asked, keys));
    }
    return keys;
  }

  private synchronized void settle(String issuer, @Nullable Throwable failure) {
    if (failure == null) {
      failing.remove(issuer);
      unstored.remove(issuer);
    } else {
      failing.add(issuer);
    }
  }

  /** It is stored, so that no restart gives the keys another day. The next failure tries again. */
  private void noteUnreachable(TokenIssuer asked) {
    if (asked.unreachableSinceMillis() == null
        && Releases.allows(node.metadata().image(), Release.V0_7)) {
      TokenIssuer marked = asked.unreachableSince(node.time().bestGuess());
      var _ =
          node.metadata()
              .update(
                  tx -> {
                    if (asked.equals(tx.get(TokenIssuer.TABLE, asked.name()))) {
                      marked.saveIn(tx);
                    }
                  });
    }
  }

  /** Another node's fetch, if it was stored meanwhile, may be the later one. */
  private CompletableFuture<Void> store(TokenIssuer asked, SortedMap<String, String> keys) {
    if (asked.withKeys(keys).equals(asked)) {
      return Futures.done();
    }
    return node.metadata()
        .update(
            tx -> {
              TokenIssuer now = tx.get(TokenIssuer.TABLE, asked.name());
              if (asked.equals(now)) {
                asked.withKeys(keys).saveIn(tx);
              } else if (now != null && !now.keys().equals(keys)) {
                throw Refusal.unavailable("The issuer's keys changed while they were fetched.");
              }
            });
  }

  /** The keys that an issuer publishes, by thumbprint and id. */
  CompletableFuture<SortedMap<String, String>> fetch(
      String issuer, @Nullable String keysUrl, @Nullable String ca) {
    return ask(issuer, () -> download(issuer, keysUrl, ca));
  }

  /** How operators get an issuer's tokens, if it publishes that. */
  CompletableFuture<Optional<SignOn>> discoverSignOn(
      String issuer, String clientId, @Nullable List<String> scopes, @Nullable String ca) {
    return ask(
        issuer,
        () -> {
          Map<String, Object> about = about(issuer, web(ca));
          String tokenUrl = endpoint(about, "token_endpoint", issuer);
          List<?> offered = about.get("scopes_supported") instanceof List<?> all ? all : List.of();
          Stream<String> wanted =
              scopes != null ? scopes.stream() : USUAL_SCOPES.stream().filter(offered::contains);
          return tokenUrl == null
              ? Optional.empty()
              : Optional.of(
                  new SignOn(
                      issuer,
                      clientId,
                      Stream.concat(Stream.of("openid"), wanted).distinct().toList(),
                      ca == null ? null : certificatesOnly(ca),
                      tokenUrl,
                      endpoint(about, "authorization_endpoint", issuer),
                      endpoint(about, "device_authorization_endpoint", issuer)));
        });
  }

  /** Anyone will see it, and the operator's file may have had a key in it too. */
  private static String certificatesOnly(String pem) {
    return String.join("\n", CERTIFICATE.matcher(pem).results().map(MatchResult::group).toList());
  }

  private static @Nullable String endpoint(Map<String, Object> about, String name, String issuer)
      throws IOException {
    return about.get(name) instanceof String url
        ? safe(URI.create(url), URI.create(issuer)).toString()
        : null;
  }

  private <T> CompletableFuture<T> ask(String issuer, Callable<T> question) {
    return node.env()
        .threads()
        .disk()
        .submit(
            () -> {
              try {
                return question.call();
              } catch (IOException
                  | ParseException
                  | GeneralSecurityException
                  | RuntimeException e) {
                // Whatever another server sends must not stop this node.
                throw e instanceof Refusal refusal
                    ? refusal
                    : Refusal.invalid(
                        "%s can't get the keys of %s (%s). Check the URL, and --ca. If it shows them only after a login, give --keys-url or --keys-file."
                            .formatted(node.self().name(), issuer, e));
              }
            });
  }

  /** The keys in an operator's file. */
  static SortedMap<String, String> given(String set) {
    SortedMap<String, String> keys;
    try {
      keys = set.length() > MOST_BYTES ? new TreeMap<>() : keysIn(set);
    } catch (ParseException _) {
      keys = new TreeMap<>();
    }
    if (keys.isEmpty()) {
      throw Refusal.invalid(
          "That file is not a JWK set of up to 256 KiB with a public key in it. Save what the issuer has at its jwks_uri: for Kubernetes, `kubectl get --raw /openid/v1/jwks`.");
    }
    return keys;
  }

  private static DefaultResourceRetriever web(@Nullable String ca)
      throws IOException, GeneralSecurityException {
    var tls = SSLContext.getInstance("TLS");
    tls.init(
        null,
        ca == null ? null : new TrustManager[] {Certificates.trusting(Certificates.parse(ca))},
        null);
    return new DefaultResourceRetriever(
        LIMIT_MILLIS, LIMIT_MILLIS, MOST_BYTES, true, tls.getSocketFactory());
  }

  private static SortedMap<String, String> download(
      String issuer, @Nullable String keysUrl, @Nullable String ca)
      throws IOException, ParseException, GeneralSecurityException {
    var web = web(ca);
    if (keysUrl != null) {
      URI given = URI.create(keysUrl);
      return keysIn(web.retrieveResource(safe(given, given)).getContent());
    }
    URI published = URI.create(String.valueOf(about(issuer, web).get("jwks_uri")));
    return keysIn(web.retrieveResource(safe(published, URI.create(issuer))).getContent());
  }

  private static Map<String, Object> about(String issuer, DefaultResourceRetriever web)
      throws IOException, ParseException {
    URI discovery = URI.create(issuer.replaceFirst("/$", "") + "/.well-known/openid-configuration");
    var about =
        JSONObjectUtils.parse(web.retrieveResource(safe(discovery, discovery)).getContent());
    if (!issuer.equals(about.get("issuer"))) {
      throw Refusal.invalid(
          "That issuer calls itself %s. Give that URL.".formatted(about.get("issuer")));
    }
    return about;
  }

  /**
   * There may be none. One that can't be read is passed over, or it would keep withdrawn ones
   * valid.
   */
  private static SortedMap<String, String> keysIn(String set) throws ParseException {
    List<Object> listed = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(set), "keys");
    if (listed == null) {
      throw new ParseException("it has no list of keys", 0);
    }
    var keys = new TreeMap<String, String>();
    for (Object entry : listed) {
      try {
        for (JWK key : JWKSet.parse(Map.of("keys", List.of(entry))).toPublicJWKSet().getKeys()) {
          keys.put(
              key.computeThumbprint() + "/" + key.getKeyID(),
              JSONObjectUtils.toJSONString(new TreeMap<>(key.toJSONObject())));
        }
      } catch (ParseException | JOSEException | RuntimeException _) {
        // RFC 7517, section 5.
      }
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
