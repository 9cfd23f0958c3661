package io.shredlog.kafka.wire;

import io.shredlog.env.Refusal;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection's SASL/SCRAM exchange. A connection gets one try. */
final class ScramLogin {
  private static final Logger LOG = LoggerFactory.getLogger(ScramLogin.class);
  private static final List<String> MECHANISMS =
      Arrays.stream(ScramMechanism.values()).map(ScramMechanism::mechanismName).toList();

  /** The first round of the exchange, which the client's proof must cover. */
  private record Opening(
      String user,
      ScramCredential credential,
      ScramFormatter scram,
      ClientFirstMessage hello,
      ServerFirstMessage challenge) {}

  private final Passwords passwords;
  private @Nullable ScramMechanism mechanism;
  private @Nullable Opening opening;
  private Peer.@Nullable Login proven;
  private boolean bareTokens;
  private boolean doubtful;

  ScramLogin(Passwords passwords) {
    this.passwords = passwords;
  }

  /** Who has proved their password, if anyone has. */
  Peer.@Nullable Login proven() {
    return proven;
  }

  /** Whether the next frame is a token with no Kafka header, as after a version 0 handshake. */
  boolean expectsBareToken() {
    return bareTokens && proven == null;
  }

  Reply handshake(SaslHandshakeRequestData request, short version) {
    var response = new SaslHandshakeResponseData().setMechanisms(MECHANISMS);
    if (mechanism != null) {
      return new Reply.Last(response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
    }
    if (!MECHANISMS.contains(request.mechanism())) {
      return new Reply.Last(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
    }
    if (!passwords.isInTouch()) {
      // kafkajs tries another node after this, but not after a failure inside the exchange.
      throw Refusal.unavailable("This node is out of touch with its cluster.");
    }
    mechanism = ScramMechanism.forMechanismName(request.mechanism());
    bareTokens = version == 0;
    return Reply.of(response);
  }

  Reply authenticate(SaslAuthenticateRequestData request) {
    return challenge(request.authBytes())
        .map(token -> Reply.of(new SaslAuthenticateResponseData().setAuthBytes(token)))
        .orElseGet(
            () ->
                new Reply.Last(
                    new SaslAuthenticateResponseData()
                        .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
                        .setErrorMessage("Wrong user name or password.")));
  }

  /** The answer to a client's token, or nothing if the login has failed. */
  Optional<byte[]> challenge(byte[] token) {
    // Asked first: a node may catch up between a look-up that missed and the answer.
    doubtful |= !passwords.isCurrent();
    Optional<byte[]> answer = answer(token);
    if (answer.isEmpty() && doubtful) {
      // Clients give up on a failed login, and come back after a closed connection.
      throw Refusal.unavailable("This node may not have heard of that user or password yet.");
    }
    return answer;
  }

  private Optional<byte[]> answer(byte[] token) {
    if (mechanism == null || proven != null) {
      return refuse("it came out of turn");
    }
    try {
      return opening == null ? open(mechanism, token) : finish(opening, token);
    } catch (SaslException | IllegalArgumentException e) {
      return refuse("a token is malformed (" + e.getClass().getSimpleName() + ")");
    } catch (GeneralSecurityException e) {
      LOG.error("A login could not be checked", e);
      throw Refusal.unavailable("This node could not check the password.");
    }
  }

  private static Optional<byte[]> refuse(String why) {
    LOG.info("A login failed: {}.", why);
    return Optional.empty();
  }

  private Optional<byte[]> open(ScramMechanism chosen, byte[] token)
      throws SaslException, GeneralSecurityException {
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
    return Optional.of(challenge.toBytes());
  }

  private Optional<byte[]> finish(Opening begun, byte[] token)
      throws SaslException, GeneralSecurityException {
    var answer = new ClientFinalMessage(token);
    // Debian's librdkafka sends its own nonce twice, for which Kafka's server class refuses it.
    // The proof covers our fresh nonce either way.
    String nonce = begun.challenge.nonce();
    if (!answer.nonce().equals(nonce) && !answer.nonce().equals(begun.hello.nonce() + nonce)) {
      return refuse("the nonce is wrong");
    }
    byte[] storedKey = begun.credential.storedKey();
    byte[] signature = begun.scram.clientSignature(storedKey, begun.hello, begun.challenge, answer);
    if (!MessageDigest.isEqual(storedKey, begun.scram.storedKey(signature, answer.proof()))) {
      return refuse("the password of " + begun.user + " is wrong");
    }
    byte[] ours =
        begun.scram.serverSignature(
            begun.credential.serverKey(), begun.hello, begun.challenge, answer);
    proven = new Peer.Login(begun.user, begun.credential.salt());
    return Optional.of(new ServerFinalMessage(null, ours).toBytes());
  }
}
