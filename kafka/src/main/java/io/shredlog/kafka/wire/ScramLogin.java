package io.shredlog.kafka.wire;

import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.UnsupportedCallbackException;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.jspecify.annotations.Nullable;

/** One connection's SASL/SCRAM exchange. A connection gets one try. */
final class ScramLogin {
  private static final List<String> MECHANISMS =
      Arrays.stream(ScramMechanism.values()).map(ScramMechanism::mechanismName).toList();

  private final Passwords passwords;
  private @Nullable ScramSaslServer server;
  private Peer.@Nullable Login claimed;
  private boolean bareTokens;

  ScramLogin(Passwords passwords) {
    this.passwords = passwords;
  }

  /** Who has proved their password, if anyone has. */
  Peer.@Nullable Login proven() {
    return server != null && server.isComplete() ? claimed : null;
  }

  /** Whether the next frame is a token with no Kafka header, as after a version 0 handshake. */
  boolean expectsBareToken() {
    return bareTokens && proven() == null;
  }

  Reply handshake(SaslHandshakeRequestData request, short version) {
    var response = new SaslHandshakeResponseData().setMechanisms(MECHANISMS);
    if (server != null) {
      return new Reply.Last(response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code()));
    }
    if (!MECHANISMS.contains(request.mechanism())) {
      return new Reply.Last(response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code()));
    }
    ScramMechanism mechanism = ScramMechanism.forMechanismName(request.mechanism());
    try {
      server = new ScramSaslServer(mechanism, Map.of(), asked -> lookUp(mechanism, asked));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256 and SHA-512", e);
    }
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
    if (server == null || server.isComplete()) {
      return Optional.empty();
    }
    try {
      return Optional.of(server.evaluateResponse(token));
    } catch (SaslException | SaslAuthenticationException e) {
      return Optional.empty();
    }
  }

  private void lookUp(ScramMechanism mechanism, Callback[] callbacks)
      throws UnsupportedCallbackException {
    // A subclass of the credential callback asks for a delegation token, which we don't issue.
    if (!(callbacks[0] instanceof NameCallback name)
        || callbacks[1].getClass() != ScramCredentialCallback.class) {
      throw new UnsupportedCallbackException(callbacks[1]);
    }
    Optional<ScramCredential> found = passwords.find(name.getDefaultName(), mechanism);
    if (found.isPresent()) {
      claimed = new Peer.Login(name.getDefaultName(), found.get().salt());
      ((ScramCredentialCallback) callbacks[1]).scramCredential(found.get());
    }
  }
}
