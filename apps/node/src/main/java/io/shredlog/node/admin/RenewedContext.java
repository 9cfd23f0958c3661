package io.shredlog.node.admin;

import io.shredlog.envos.AdminKeys;
import io.shredlog.envos.NodeTls;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** The JDK's HTTPS server keeps one context for life. This one follows a renewed certificate. */
final class RenewedContext extends SSLContext {
  RenewedContext(NodeTls tls) {
    super(new Current(tls), tls.forAdmin().getProvider(), tls.forAdmin().getProtocol());
  }

  private static final class Current extends SSLContextSpi {
    private final NodeTls tls;

    Current(NodeTls tls) {
      this.tls = tls;
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new IllegalStateException("the context is ready as it is");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return tls.forAdmin().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return tls.forAdmin().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return AdminKeys.heeding(tls.forAdmin().createSSLEngine());
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return AdminKeys.heeding(tls.forAdmin().createSSLEngine(host, port));
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return tls.forAdmin().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return tls.forAdmin().getClientSessionContext();
    }
  }
}
