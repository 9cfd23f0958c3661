package io.shredlog.envos;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.shredlog.env.FoundingId;
import io.shredlog.env.Frame;
import io.shredlog.env.Method;
import io.shredlog.env.NodeId;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.env.RpcEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection that another node has made to this one. */
final class PeerSession extends SimpleChannelInboundHandler<Frame> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);
  private static final Frame SIGN_OF_LIFE = new Frame(Frame.Type.ONE_WAY, 0, "", new byte[0]);

  private final PeerIdentity identity;
  private final RpcEndpoint endpoint;
  private final FrameCodec codec;
  private final UnsentFrames unsent;
  private final Function<Method.Lane, EventLoop> threads;
  private volatile @Nullable NodeId caller;
  private @Nullable Release release;
  private @Nullable FoundingId founding;
  private boolean refused;
  private boolean carriesSignals;

  /** What arrives while the connection moves to its lane's thread. */
  private volatile @Nullable List<Frame> early;

  PeerSession(
      PeerIdentity identity,
      RpcEndpoint endpoint,
      FrameCodec codec,
      UnsentFrames unsent,
      Function<Method.Lane, EventLoop> threads) {
    this.threads = threads;
    this.identity = identity;
    this.endpoint = endpoint;
    this.codec = codec;
    this.unsent = unsent;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable sendSign =
        () -> {
          if (caller != null && early == null) {
            answer(context.channel(), SIGN_OF_LIFE);
          }
        };
    context.pipeline().addFirst(new SignsOfLife(sendSign));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Runnable closeIfStranger =
        () -> {
          if (caller == null) {
            context.close();
          }
        };
    context.executor().schedule(closeIfStranger, PeerNetwork.OPENING_SECONDS, TimeUnit.SECONDS);
    context.fireChannelActive();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    Channel channel = context.channel();
    if (early != null) {
      early.add(frame);
    } else if (turnsOutToCarrySignals(frame)) {
      carriesSignals = true;
      move(context, threads.apply(Method.Lane.SIGNALS), List.of(frame));
    } else if (caller != null) {
      take(caller, frame, channel);
    } else if (channel.isActive()) {
      caller = identity.caller(frame, channel);
      if (caller == null) {
        LOG.warn(
            "{} is not a node of this cluster, or needs a later release here.",
            channel.remoteAddress());
        context.close();
      } else {
        codec.trust();
        move(context, threads.apply(PeerIdentity.laneOf(frame).orElseThrow()), List.of());
      }
    }
  }

  /** A connection for signals is greeted as one for control. Only a refused caller mixes them. */
  private boolean turnsOutToCarrySignals(Frame frame) {
    return !carriesSignals
        && release != null
        && release.covers(Release.PREVIOUS)
        && endpoint.isOn(Method.Lane.SIGNALS, frame);
  }

  private void take(NodeId from, Frame frame, Channel channel) {
    if (release == null) {
      release = Objects.requireNonNullElse(ReleaseGate.namedBy(frame), Release.V0_1);
    }
    FoundingId named = FoundingFrame.namedBy(frame);
    if (named != null) {
      founding = named;
      return;
    }
    Refusal refusal = identity.releases().refusal(from, release, frame);
    if (refusal == null) {
      endpoint.received(from, founding, frame, answer -> answer(channel, answer));
      return;
    }
    if (!refused) {
      refused = true;
      LOG.warn("Node {} runs release {}, and is turned away.", from, release.version());
    }
    identity.releases().olderPeers().turnedAway(from, release);
    RpcEndpoint.refuse(frame, refusal, answer -> answer(channel, answer));
  }

  private void move(ChannelHandlerContext context, EventLoop thread, List<Frame> unread) {
    List<Frame> held = new ArrayList<>(unread);
    early = held;
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    Runnable resume =
        () -> {
          early = null;
          channel.config().setAutoRead(true);
          held.forEach(frame -> channelRead0(context, frame));
        };
    channel.deregister().addListener(_ -> thread.register(channel).addListener(_ -> resume.run()));
  }

  /** An answer that the caller is too slow to take is lost, like any other message. */
  private void answer(Channel channel, Frame frame) {
    if (channel.isActive() && unsent.hasRoom()) {
      unsent.write(channel, frame);
    } else {
      frame.drop();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    PeerNetwork.drop(LOG, context, cause);
  }
}
