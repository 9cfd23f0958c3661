package io.shredlog.kafka.wire;

import io.netty.handler.ssl.SslHandler;
import io.shredlog.env.Refusal;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Who one connection's client is: whom it proves by SASL or, if it tries none, whom its certificate
 * names. It gets one try, and then may renew a token before that expires.
 */
final class LoginState {
  private static final Logger LOG = LoggerFactory.getLogger(LoginState.class);
  private static final String PLAIN = "PLAIN";
  private static final String BEARER = "OAUTHBEARER";

  /** The answer to a client's token, and whom it logs in if it was the last. */
  record Step(byte[] answer, Peer.@Nullable Login login) {}

  /** One run of a mechanism. It gives nothing if the login has failed. */
  @FunctionalInterface
  interface Exchange {
    Optional<Step> take(byte[] token) throws SaslException, GeneralSecurityException;
  }

  private final Passwords passwords;
  private String mechanism = "";
  private @Nullable Exchange exchange;
  private volatile Peer.@Nullable Login proven;
  private boolean bareTokens;
  private boolean doubtful;
  private long tokenCameAtNanos;
  private @Nullable X509Certificate shown;

  LoginState(Passwords passwords) {
    this.passwords = passwords;
  }

  /** Who has logged in, if anyone has. */
  Peer.@Nullable Login proven() {
    return proven;
  }

  /**
   * Asks the client for a certificate, if any could log it in. Call it before the TLS handshake.
   */
  void takeCertificateFrom(SslHandler tls) {
    if (passwords.issuers().takesCertificates()) {
      tls.engine().setWantClientAuth(true);
      tls.handshakeFuture()
          .addListener(
              done -> {
                if (done.isSuccess()) {
                  certify(tls.engine().getSession());
                }
              });
    }
  }

  private void certify(SSLSession session) {
    try {
      var chain = session.getPeerCertificates();
      shown = (X509Certificate) chain[0];
      proven =
          passwords
              .issuers()
              .byCertificate(Arrays.copyOf(chain, chain.length, X509Certificate[].class))
              .orElse(null);
    } catch (SSLPeerUnverifiedException _) {
      // It has none, and may use SASL.
    }
  }

  /** Call it when the client sends what needs a login, though it has none. */
  void wasSkipped() {
    noteUseOfCertificate();
  }

  private void noteUseOfCertificate() {
    if (shown != null) {
      passwords.issuers().noteUse(shown, !mechanism.isEmpty());
    }
  }

  /** Whether the next frame is a token with no Kafka header, as after a version 0 handshake. */
  boolean expectsBareToken() {
    return bareTokens && proven == null;
  }

  Reply handshake(SaslHandshakeRequestData request, short version) {
    var offered = new ArrayList<>(List.of("SCRAM-SHA-256", "SCRAM-SHA-512", PLAIN));
    if (passwords.issuers().takesTokens() || !passwords.isCurrent()) {
      offered.add(BEARER);
    }
    var response = new SaslHandshakeResponseData().setMechanisms(offered);
    boolean renews =
        mechanism.equals(BEARER)
            && request.mechanism().equals(BEARER)
            && exchange == null
            && version > 0;
    if (!mechanism.isEmpty() && !renews) {
      return new Reply.Last(response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
    }
    if (!offered.contains(request.mechanism())) {
      return new Reply.Last(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
    }
    if (!passwords.isInTouch()) {
      // kafkajs tries another node after this, but not after a failure inside the exchange.
      throw Refusal.unavailable("This node is out of touch with its cluster.");
    }
    mechanism = request.mechanism();
    noteUseOfCertificate();
    exchange =
        switch (mechanism) {
          case PLAIN -> new OneRound(passwords)::plain;
          case BEARER -> token -> new OneRound(passwords).bearer(token, tokenCameAtNanos);
          default -> new ScramExchange(passwords, ScramMechanism.forMechanismName(mechanism));
        };
    proven = renews ? proven : null;
    bareTokens = version == 0;
    doubtful = false;
    return Reply.of(response);
  }

  CompletableFuture<Reply> authenticate(SaslAuthenticateRequestData request) {
    tokenCameAtNanos = System.nanoTime();
    return awaitAnswer(request.authBytes()).thenApply(this::replyWith);
  }

  /** The same for a bare token, whose failure has no answer. */
  CompletableFuture<Reply> authenticate(byte[] token) {
    tokenCameAtNanos = System.nanoTime();
    return awaitAnswer(token)
        .thenApply(answer -> answer.<Reply>map(Reply.Bare::new).orElseGet(Reply.HangUp::new));
  }

  /**
   * The answer may wait for an issuer, since kafkajs takes a closed connection for a failed login.
   * The connection reads no request meanwhile.
   */
  private CompletableFuture<Optional<byte[]>> awaitAnswer(byte[] token) {
    try {
      return CompletableFuture.completedFuture(challenge(token));
    } catch (Issuers.Undecided undecided) {
      return undecided
          .answered()
          .exceptionally(
              _ -> {
                throw Refusal.unavailable("This node can't ask the issuer for a token's key.");
              })
          .thenCompose(_ -> awaitAnswer(token));
    }
  }

  private Reply replyWith(Optional<byte[]> answer) {
    var response = new SaslAuthenticateResponseData();
    String wrong =
        mechanism.equals(BEARER)
            ? "The token is not accepted. The node's log says why."
            : "Wrong user name or password.";
    return answer
        .map(token -> Reply.of(response.setAuthBytes(token).setSessionLifetimeMs(lifeMillis())))
        .orElseGet(
            () ->
                new Reply.Last(
                    response
                        .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                        .setErrorMessage(wrong)));
  }

  /** How soon the client must renew its login, or 0 for never. */
  private long lifeMillis() {
    return proven != null && proven.proof() instanceof Peer.Vouched vouched
        ? Math.max(1, passwords.issuers().millisLeft(vouched))
        : 0;
  }

  /** The answer to a client's token, or nothing if the login has failed. */
  Optional<byte[]> challenge(byte[] token) {
    // Asked first: a node may catch up between a look-up that missed and the answer.
    doubtful |= !passwords.isCurrent();
    Optional<byte[]> answer = answer(token);
    if (answer.isEmpty() && doubtful) {
      // Clients give up on a failed login, and come back after a closed connection.
      throw Refusal.unavailable("This node may not have heard of that user or password yet.");
    }
    return answer;
  }

  private Optional<byte[]> answer(byte[] token) {
    if (exchange == null) {
      return refuse("it came out of turn");
    }
    try {
      return exchange.take(token).flatMap(this::advance);
    } catch (SaslException | IllegalArgumentException e) {
      return refuse("a token is malformed (" + e.getClass().getSimpleName() + ")");
    } catch (GeneralSecurityException e) {
      LOG.error("A login could not be checked", e);
      throw Refusal.unavailable("This node could not check the password.");
    }
  }

  private Optional<byte[]> advance(Step step) {
    Peer.Login login = step.login;
    if (login != null) {
      if (proven != null && !proven.user().equals(login.user())) {
        return refuse("a renewed token names another user");
      }
      proven = login;
      exchange = null;
    }
    return Optional.of(step.answer);
  }

  static <T> Optional<T> refuse(String why) {
    LOG.info("A login failed: {}.", why);
    return Optional.empty();
  }
}
