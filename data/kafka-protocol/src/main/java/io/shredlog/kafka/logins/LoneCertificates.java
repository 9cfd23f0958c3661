package io.shredlog.kafka.logins;

import io.shredlog.env.Clock;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The certificates that have just come with no other login, and logged nobody in. Only a handshake
 * can tell a client so, and that is over before it shows whether it has a password. So it is told
 * when it comes back. Thread-safe.
 */
final class LoneCertificates {
  private static final int MOST = 1024;

  /** Clients come back sooner than this. */
  private static final long KEPT_NANOS = Duration.ofSeconds(3).toNanos();

  private record Use(boolean besideSasl, long atNanos) {}

  private final Clock clock;

  /** By key, which only its owner can show. */
  private final SequencedMap<String, Use> uses = new LinkedHashMap<>();

  LoneCertificates(Clock clock) {
    this.clock = clock;
  }

  /** One that has come beside SASL never counts as lone again, since a host's may serve many. */
  synchronized void note(X509Certificate certificate, boolean besideSasl) {
    String key = Certificates.keyOf(certificate);
    Use last = uses.get(key);
    uses.putLast(key, new Use(besideSasl || (last != null && last.besideSasl), clock.nanos()));
    if (uses.size() > MOST) {
      uses.pollFirstEntry();
    }
  }

  synchronized boolean has(X509Certificate certificate) {
    Use last = uses.get(Certificates.keyOf(certificate));
    return last != null && !last.besideSasl && clock.nanos() - last.atNanos < KEPT_NANOS;
  }
}
