package io.shredlog.kafka.logins;

import io.shredlog.envos.NodeTls;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Says which TLS handshakes fail. That is final, and leaves no turn for SASL. So it passes any
 * certificate, unless its client is known to have nothing else. Passing logs nobody in.
 */
final class HandshakeTrust extends X509ExtendedTrustManager {
  private final ClientTrust trust;
  private final Predicate<X509Certificate> mayRefuse;

  HandshakeTrust(ClientTrust trust, Predicate<X509Certificate> mayRefuse) {
    this.trust = trust;
    this.mayRefuse = mayRefuse;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    var ours =
        Stream.of(getAcceptedIssuers()).map(X509Certificate::getSubjectX500Principal).toList();
    if (Stream.of(chain).map(X509Certificate::getIssuerX500Principal).noneMatch(ours::contains)) {
      return;
    }
    try {
      trust.vouch(chain);
    } catch (CertificateException e) {
      if (mayRefuse.test(chain[0])) {
        throw e;
      }
      // A resumed session would not come here again.
      NodeTls.forbidResumption(engine);
    }
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return trust.acceptedIssuers();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unexpected();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw unexpected();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw unexpected();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    throw unexpected();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    throw unexpected();
  }

  private static CertificateException unexpected() {
    return new CertificateException("it judges only the Kafka port's clients");
  }
}
