package io.shredlog.kafka.wire;

import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks outside parties' certificates and tokens, from memory, on a connection's thread. */
public interface Issuers {
  /** A token can't be judged before its issuer has answered. */
  final class Undecided extends RuntimeException {
    private final transient CompletableFuture<?> answered;

    public Undecided(CompletableFuture<?> answered) {
      super("This node is asking the issuer for a token's key.", null, false, false);
      this.answered = answered;
    }

    public CompletableFuture<?> answered() {
      return answered;
    }
  }

  default boolean takesCertificates() {
    return false;
  }

  default boolean takesTokens() {
    return false;
  }

  /** Whom a client's chain of certificates logs in, if anyone. */
  default Optional<Peer.Login> byCertificate(X509Certificate[] chain) {
    return Optional.empty();
  }

  /** Learns whether a client that showed a certificate went on to SASL, or relied on it in vain. */
  default void noteUse(X509Certificate certificate, boolean besideSasl) {}

  /** Whom a bearer token logs in, if anyone. Throws {@link Undecided} while it can't tell. */
  default Optional<Peer.Login> byToken(String token, long cameAtNanos) {
    return Optional.empty();
  }

  /** How long a login that these gave still lasts. */
  default long millisLeft(Peer.Vouched proof) {
    return 0;
  }
}
