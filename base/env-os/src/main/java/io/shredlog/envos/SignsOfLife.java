package io.shredlog.envos;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.TimeUnit;

/**
 * Sees that whatever a connection reads is followed by a write within a second, since its {@link
 * PeerLink} takes silence for a cut. An answer will do, and most calls have one. It goes first in
 * the pipeline, so that a part of a long message counts too.
 */
final class SignsOfLife extends ChannelDuplexHandler {
  private final Runnable sendSign;

  // The connection moves to another thread after its greeting, and a timer may stay behind.
  private volatile boolean owed;
  private volatile boolean timed;

  SignsOfLife(Runnable sendSign) {
    this.sendSign = sendSign;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    owed = true;
    if (!timed) {
      timed = true;
      context.executor().schedule(this::settle, 1, TimeUnit.SECONDS);
    }
    context.fireChannelRead(bytes);
  }

  private void settle() {
    timed = false;
    if (owed) {
      sendSign.run();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
    owed = false;
    context.write(bytes, promise);
  }
}
