package io.shredlog.platform;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.shredlog.runtime.Frame;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.RpcEndpoint;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that another node has made to this one. */
final class PeerSession extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);
  private static final Frame SIGN_OF_LIFE = new Frame(Frame.Type.ONE_WAY, 0, "", new byte[0]);
  private static final int GREETING_SECONDS = 10;

  private final PeerIdentity identity;
  private final RpcEndpoint endpoint;
  private final FrameCodec codec;
  private @Nullable NodeId caller;
  private boolean signDue;

  PeerSession(PeerIdentity identity, RpcEndpoint endpoint, FrameCodec codec) {
    this.identity = identity;
    this.endpoint = endpoint;
    this.codec = codec;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfStranger =
        () -> {
          if (caller == null) {
            context.close();
          }
        };
    context.executor().schedule(closeIfStranger, GREETING_SECONDS, TimeUnit.SECONDS);
    context.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    Channel channel = context.channel();
    if (caller != null) {
      endpoint.received(caller, frame, answer -> answer(channel, answer));
    } else if (channel.isActive()) {
      caller = identity.caller(frame, channel);
      if (caller == null) {
        LOG.warn("{} is not a node of this cluster.", channel.remoteAddress());
        context.close();
      } else {
        codec.trust();
      }
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (caller != null && !signDue) {
      signDue = true;
      Runnable sign =
          () -> {
            signDue = false;
            answer(context.channel(), SIGN_OF_LIFE);
          };
      context.executor().schedule(sign, 1, TimeUnit.SECONDS);
    }
    context.fireChannelReadComplete();
  }

  /** An answer that the caller is too slow to take is lost, like any other message. */
  private static void answer(Channel channel, Frame frame) {
    if (channel.isWritable()) {
      channel.writeAndFlush(frame, channel.voidPromise());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PeerNetwork.drop(LOG, context, cause);
  }
}
