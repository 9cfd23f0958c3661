package io.shredlog.envos;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the admin port's certificate. The command asks for the node's own, so that profiles need
 * no change, and a company's certificate that has expired can't shut the operators out.
 */
public final class AdminKeys extends X509ExtendedKeyManager {
  /**
   * What a client offers by ALPN to be shown the node's own certificate. It then speaks HTTP/1.1.
   */
  public static final String OWN_CERTIFICATE = "shredlog-admin";

  private static final String USUAL = "usual";

  private final Identity own;
  private final Identity usual;

  private AdminKeys(Identity own, Identity usual) {
    this.own = own;
    this.usual = usual;
  }

  static SSLContext context(Identity own, Identity usual) throws GeneralSecurityException {
    var context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[] {new AdminKeys(own, usual)}, null, null);
    return context;
  }

  /** Has an engine of {@link NodeTls#forAdmin} heed that offer. */
  public static SSLEngine heeding(SSLEngine engine) {
    engine.setHandshakeApplicationProtocolSelector(
        (SSLEngine _, List<String> offered) ->
            offered.contains(OWN_CERTIFICATE) ? OWN_CERTIFICATE : "");
    return engine;
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    String alias =
        OWN_CERTIFICATE.equals(engine.getHandshakeApplicationProtocol()) ? OWN_CERTIFICATE : USUAL;
    return getPrivateKey(alias).getAlgorithm().equals(keyType) ? alias : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return identity(alias).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return identity(alias).key();
  }

  private Identity identity(String alias) {
    return alias.equals(OWN_CERTIFICATE) ? own : usual;
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {OWN_CERTIFICATE, USUAL};
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[0];
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyType, Principal[] issuers, Socket socket) {
    return null;
  }
}
