package io.shredlog.kafka.wire;

import static io.shredlog.kafka.wire.LoginState.refuse;

import io.shredlog.kafka.wire.LoginState.Step;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Objects;
import java.util.Optional;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/** The two rounds of SASL/SCRAM. */
final class ScramExchange implements LoginState.Exchange {
  /** The first round of the exchange, which the client's proof must cover. */
  private record Opening(
      String user,
      ScramCredential credential,
      ScramFormatter scram,
      ClientFirstMessage hello,
      ServerFirstMessage challenge) {}

  private final Passwords passwords;
  private final ScramMechanism chosen;
  private @Nullable Opening opening;

  ScramExchange(Passwords passwords, ScramMechanism chosen) {
    this.passwords = passwords;
    this.chosen = chosen;
  }

  @Override
  public Optional<Step> take(byte[] token) throws SaslException, GeneralSecurityException {
    return opening == null ? open(token) : finish(opening, token);
  }

  private Optional<Step> open(byte[] token) throws SaslException, GeneralSecurityException {
    var hello = new ClientFirstMessage(token);
    String user = ScramFormatter.username(hello.saslName());
    String actingAs = Objects.requireNonNullElse(hello.authorizationId(), "");
    Optional<ScramCredential> found = passwords.find(user, chosen);
    if (found.isEmpty() || !(actingAs.isEmpty() || actingAs.equals(user))) {
      return refuse(found.isEmpty() ? "there is no such user" : "it asks to act as another user");
    }
    var scram = new ScramFormatter(chosen);
    ScramCredential credential = found.get();
    var challenge =
        new ServerFirstMessage(
            hello.nonce(), scram.secureRandomString(), credential.salt(), credential.iterations());
    opening = new Opening(user, credential, scram, hello, challenge);
    return Optional.of(new Step(challenge.toBytes(), null));
  }

  private Optional<Step> finish(Opening begun, byte[] token)
      throws SaslException, GeneralSecurityException {
    var answer = new ClientFinalMessage(token);
    // Debian's librdkafka sends its own nonce twice, for which Kafka's server class refuses it.
    // The proof covers our fresh nonce either way.
    String nonce = begun.challenge.nonce();
    if (!answer.nonce().equals(nonce) && !answer.nonce().equals(begun.hello.nonce() + nonce)) {
      return refuse("the nonce is wrong");
    }

    var valid = new ArrayList<>(passwords.former(begun.user, chosen));
    valid.addFirst(begun.credential);
    for (ScramCredential credential : valid) {
      byte[] storedKey = credential.storedKey();
      byte[] signature =
          begun.scram.clientSignature(storedKey, begun.hello, begun.challenge, answer);
      if (MessageDigest.isEqual(storedKey, begun.scram.storedKey(signature, answer.proof()))) {
        byte[] ours =
            begun.scram.serverSignature(
                credential.serverKey(), begun.hello, begun.challenge, answer);
        var login = new Peer.Login(begun.user, new Peer.Password(storedKey));
        return Optional.of(new Step(new ServerFinalMessage(null, ours).toBytes(), login));
      }
    }
    return refuse("the password of " + begun.user + " is wrong");
  }
}
