package io.shredlog.kafka.wire;

import static io.shredlog.kafka.wire.LoginState.refuse;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.access.Secrets;
import io.shredlog.kafka.wire.LoginState.Step;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.oauthbearer.internals.OAuthBearerClientInitialResponse;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** The SASL mechanisms in which a client just sends its secret. Both rest on the listener's TLS. */
record OneRound(Passwords passwords) {
  /** RFC 4616. */
  Optional<Step> plain(byte[] token) throws SaslException {
    String[] parts = new String(token, UTF_8).split("\0", -1);
    if (parts.length != 3 || parts[2].isEmpty()) {
      throw new SaslException();
    }
    String user = parts[1];
    ScramCredential present = passwords.find(user, ScramMechanism.SCRAM_SHA_256).orElse(null);
    if (present == null) {
      return refuse("there is no such user");
    }
    byte[] key = Secrets.storedKeyOf(parts[2], present.salt());
    boolean right =
        Stream.concat(
                Stream.of(present), passwords.former(user, ScramMechanism.SCRAM_SHA_256).stream())
            .anyMatch(valid -> MessageDigest.isEqual(valid.storedKey(), key));
    return right
        ? accept(new Peer.Login(user, new Peer.Password(key)), parts[0])
        : refuse("the password of " + user + " is wrong");
  }

  /** RFC 7628. */
  Optional<Step> bearer(byte[] token, long cameAtNanos) throws SaslException {
    var sent = new OAuthBearerClientInitialResponse(token);
    return passwords
        .issuers()
        .byToken(sent.tokenValue(), cameAtNanos)
        .flatMap(login -> accept(login, sent.authorizationId()));
  }

  private static Optional<Step> accept(Peer.Login login, String actingAs) {
    return actingAs.isEmpty() || actingAs.equals(login.user())
        ? Optional.of(new Step(new byte[0], login))
        : refuse("it asks to act as another user");
  }
}
