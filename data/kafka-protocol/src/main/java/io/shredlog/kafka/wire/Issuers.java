package io.shredlog.kafka.wire;

import java.security.cert.X509Certificate;
import java.util.Optional;

/** Checks outside parties' certificates and tokens, from memory, on a connection's thread. */
public interface Issuers {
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

  /** Whom a bearer token logs in, if anyone. Refuses, retriably, while it can't tell. */
  default Optional<Peer.Login> byToken(String token) {
    return Optional.empty();
  }

  /** How long a login that these gave still lasts. */
  default long millisLeft(Peer.Vouched proof) {
    return 0;
  }
}
