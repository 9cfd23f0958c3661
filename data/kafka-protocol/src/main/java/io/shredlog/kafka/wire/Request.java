package io.shredlog.kafka.wire;

import io.shredlog.cluster.admin.RequestScopes;
import java.net.InetAddress;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** A decoded request, and who sent it. */
public record Request<Q extends AbstractRequest>(
    RequestHeader header, Q body, Peer peer, RequestScopes.Sender sender)
    implements AuthorizableRequestContext {
  /** A request that came over no connection. */
  public Request(RequestHeader header, Q body, Peer peer) {
    this(header, body, peer, RequestScopes.Sender.LOCAL);
  }

  /** The consumer's name: its user, or on an open cluster its {@code client.id}. */
  public String consumer() {
    Peer.Login login = peer.login();
    return login == null ? clientId() : login.user();
  }

  /** The reply that fails every part of the request with one error. */
  public ApiMessage refuse(Errors error) {
    return body.getErrorResponse(error.exception()).data();
  }

  @Override
  public String listenerName() {
    return securityProtocol().name;
  }

  @Override
  public SecurityProtocol securityProtocol() {
    return peer.login() == null ? SecurityProtocol.PLAINTEXT : SecurityProtocol.SASL_SSL;
  }

  @Override
  public KafkaPrincipal principal() {
    return new KafkaPrincipal(KafkaPrincipal.USER_TYPE, consumer());
  }

  @Override
  public InetAddress clientAddress() {
    return peer.address();
  }

  @Override
  public int requestType() {
    return header.apiKey().id;
  }

  @Override
  public int requestVersion() {
    return header.apiVersion();
  }

  @Override
  public String clientId() {
    return Objects.requireNonNullElse(header.clientId(), "");
  }

  @Override
  public int correlationId() {
    return header.correlationId();
  }

  /** Leaves out the body, which may hold personal values. */
  @Override
  public String toString() {
    return header.apiKey() + " v" + header.apiVersion();
  }
}
