package io.shredlog.envos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.shredlog.env.Frame;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Release;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * How nodes know each other. A connection opens with a greeting: the caller's id, the id that it
 * means to reach, its lane, the level of the oldest release that a peer may run, and the cluster's
 * secret. So a node that is older than that is sent nothing. With TLS, each end's certificate must
 * name its id.
 */
public record PeerIdentity(
    NodeId self, String secret, @Nullable NodeTls tls, ReleaseGate releases) {
  /** For nodes that all run this build. */
  public PeerIdentity(NodeId self, String secret, @Nullable NodeTls tls) {
    this(self, secret, tls, ReleaseGate.CURRENT);
  }

  private static String protocol(int level, Method.Lane lane) {
    return "shredlog/" + level + " " + lane;
  }

  Frame greeting(NodeId to, Method.Lane lane) {
    long ids = (long) self.value() << 32 | Integer.toUnsignedLong(to.value());
    // The lane for signals begins as a second one for control, which is all that 0.3.0 expects.
    Method.Lane named = lane == Method.Lane.SIGNALS ? Method.Lane.CONTROL : lane;
    String protocol = protocol(releases.oldestPeer().apply(to).level(), named);
    return new Frame(Frame.Type.ONE_WAY, ids, protocol, secret.getBytes(UTF_8));
  }

  static Optional<Method.Lane> laneOf(Frame greeting) {
    return Stream.of(Method.Lane.values())
        .filter(
            lane ->
                IntStream.rangeClosed(1, Release.CURRENT.level())
                    .anyMatch(level -> greeting.method().equals(protocol(level, lane))))
        .findAny();
  }

  /** Who sent a greeting, or null if it is not to be believed. */
  @Nullable NodeId caller(Frame greeting, Channel channel) {
    var from = new NodeId((int) (greeting.id() >> 32));
    boolean believed =
        laneOf(greeting).isPresent()
            && (int) greeting.id() == self.value()
            && MessageDigest.isEqual(secret.getBytes(UTF_8), greeting.body())
            && certified(channel, from);
    return believed ? from : null;
  }

  /** Whether the other end has shown that node's certificate, where one is needed. */
  boolean certified(Channel channel, NodeId node) {
    if (tls == null) {
      return true;
    }
    try {
      var session = channel.pipeline().get(SslHandler.class).engine().getSession();
      return session.getPeerPrincipal().getName().equals(NodeTls.subjectOf(node));
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }
}
