package io.shredlog.node;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeContext;
import io.shredlog.env.Refusal;
import io.shredlog.envos.NodeTls;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Takes up renewed certificates, and raises alarms about those that are wrong or will expire. */
record CertificateWatch(NodeContext node, NodeTls tls) {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration ALARM_LASTS = Duration.ofSeconds(3);
  private static final Duration EXPIRY_WARNING = Duration.ofDays(30);

  /**
   * A company's certificate may last only a day, and is usually renewed with a third of it left.
   */
  private static final int WARNING_PARTS_OF_LIFE = 6;

  void start() {
    var threads = node.env().threads();
    threads.controlLoop().every(EVERY, () -> threads.disk().execute(this::look));
  }

  private void look() {
    String name = node.self().name();
    tls.refresh();
    if (Instant.now().plus(EXPIRY_WARNING).isAfter(tls.expires())) {
      raise(
          "certificate-expiring",
          name,
          "The certificate of %s expires at %s. Use `shredlog cluster renew`."
              .formatted(name, tls.expires()));
    }
    try {
      tls.refreshCompanyCertificate();
    } catch (Refusal wrong) {
      raise(
          "certificate-refused",
          name,
          "%s goes on with its last certificate, and can't restart. %s"
              .formatted(name, wrong.getMessage()));
    }
    tls.companyCertificates().stream()
        .filter(CertificateWatch::endsSoon)
        .min(Comparator.comparing(X509Certificate::getNotAfter))
        .ifPresent(certificate -> warnOfExpiry(name, certificate));
  }

  private static boolean endsSoon(X509Certificate certificate) {
    Instant end = certificate.getNotAfter().toInstant();
    Duration life = Duration.between(certificate.getNotBefore().toInstant(), end);
    Duration warning =
        Collections.min(List.of(EXPIRY_WARNING, life.dividedBy(WARNING_PARTS_OF_LIFE)));
    return Instant.now().plus(warning).isAfter(end);
  }

  private void warnOfExpiry(String name, X509Certificate certificate) {
    raise(
        "certificate-expiring",
        name + " for clients",
        "The `client_tls` certificate of %s expires at %s, when %s does. Replace its files."
            .formatted(
                name,
                certificate.getNotAfter().toInstant(),
                certificate.getSubjectX500Principal()));
  }

  private void raise(String kind, String subject, String message) {
    node.alarms().raise(Alarm.of(kind, message).about(subject), ALARM_LASTS);
  }
}
