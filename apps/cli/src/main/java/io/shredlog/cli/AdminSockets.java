package io.shredlog.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.shredlog.env.Refusal;
import io.shredlog.envos.AdminKeys;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/**
 * Sockets that trust a profile's authority, and ask a node for the certificate which that signed.
 */
final class AdminSockets extends SSLSocketFactory {
  private final SSLSocketFactory plain;

  AdminSockets(String authority) {
    try {
      plain = trusting(authority).getSocketFactory();
    } catch (GeneralSecurityException | IOException _) {
      throw Refusal.invalid("The profile's `authority` is not a certificate. Get a new profile.");
    }
  }

  /** TLS that trusts only these certificates. */
  static SSLContext trusting(String pem) throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    var in = new ByteArrayInputStream(pem.getBytes(US_ASCII));
    for (Certificate one : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
      store.setCertificateEntry("ca-" + store.size(), one);
    }
    if (store.size() == 0) {
      throw new CertificateException("there is none");
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  private static Socket asking(Socket socket) {
    var tls = (SSLSocket) socket;
    SSLParameters parameters = tls.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {AdminKeys.OWN_CERTIFICATE, "http/1.1"});
    tls.setSSLParameters(parameters);
    return tls;
  }

  @Override
  public Socket createSocket() throws IOException {
    return asking(plain.createSocket());
  }

  @Override
  public Socket createSocket(Socket under, String host, int port, boolean closesIt)
      throws IOException {
    return asking(plain.createSocket(under, host, port, closesIt));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return asking(plain.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort)
      throws IOException {
    return asking(plain.createSocket(host, port, local, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return asking(plain.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort)
      throws IOException {
    return asking(plain.createSocket(host, port, local, localPort));
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return plain.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return plain.getSupportedCipherSuites();
  }
}
