package io.shredlog.envos;

import io.netty.util.NetUtil;
import io.shredlog.env.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/**
 * The files of a certificate from another authority than the cluster's, which clients are shown.
 *
 * @param host what Kafka clients are told to connect to
 */
public record CompanyCertificate(Path certificate, Path key, String host) {
  private static final Set<String> FOR_SERVERS =
      Set.of(KeyPurposeId.id_kp_serverAuth.getId(), KeyPurposeId.anyExtendedKeyUsage.getId());

  /** Refuses one that clients would. */
  Identity read() {
    try {
      Identity identity = Identity.read(certificate, key);
      if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
        throw new KeyException("anyone can read " + key + ": run `chmod 600` on it");
      }
      X509Certificate own = identity.certificate();
      List<String> uses = own.getExtendedKeyUsage();
      if (uses != null && uses.stream().noneMatch(FOR_SERVERS::contains)) {
        throw new CertificateException("its extended key usage lacks serverAuth");
      }
      if (Objects.requireNonNullElse(own.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
          .noneMatch(name -> namesHost((Integer) name.get(0), String.valueOf(name.get(1))))) {
        throw new CertificateException(
            "its alternative names lack %s, which is the address that Kafka clients are given"
                .formatted(host));
      }
      return identity;
    } catch (IOException | GeneralSecurityException e) {
      throw refusal(e);
    }
  }

  Refusal refusal(Exception cause) {
    return Refusal.invalid(
        "The `client_tls` certificate %s can't be used: %s."
            .formatted(certificate, cause.getMessage()));
  }

  /** Changes when either file does. */
  long stamp() {
    return Identity.stampOf(certificate, key);
  }

  private boolean namesHost(int kind, String name) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return kind == GeneralName.iPAddress
          && Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name));
    }
    String wanted = host.toLowerCase(Locale.ROOT);
    return kind == GeneralName.dNSName
        && List.of(wanted, wanted.replaceFirst("^[^.]+\\.", "*."))
            .contains(name.toLowerCase(Locale.ROOT));
  }
}
