package io.shredlog.kafka.wire;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins each client's channel to the APIs. It has no socket, thread or clock of its own, so it runs
 * unchanged in the simulator. Thread-safe.
 */
public final class Reception {
  /** Finds out whether this node can direct a client nowhere. */
  public interface CutOff {
    /** Unless {@code thorough}, it says no at once until that has been so for some seconds. */
    CompletableFuture<Boolean> check(boolean thorough);
  }

  private final Limits limits;
  private final IntPredicate filesAllow;
  private final CutOff cutOff;
  private final IdleRule closedWhenIdle;
  private final Function<ReplyMemory, List<Api<?>>> apis;
  private final ListenerResources resources;
  private final AtomicInteger connections = new AtomicInteger();
  private final ChannelGroup clients = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

  /**
   * Has no clients yet.
   *
   * @param filesAllow whether the process has the files to spare for so many connections
   * @param closedWhenIdle whose connections may not fall silent, unless they produce or consume
   * @param apis asked for each new connection
   */
  public Reception(
      Limits limits,
      IntPredicate filesAllow,
      CutOff cutOff,
      IdleRule closedWhenIdle,
      Function<ReplyMemory, List<Api<?>>> apis) {
    this.limits = limits;
    this.filesAllow = filesAllow;
    this.cutOff = cutOff;
    this.closedWhenIdle = closedWhenIdle;
    this.apis = apis;
    this.resources = new ListenerResources(limits);
  }

  /**
   * Serves a channel that is about to become active. Call it on the channel's thread.
   *
   * @param producerThreads where the channel moves once it produces
   * @param nanos the clock of its time limits
   */
  public void accept(
      Channel channel,
      KafkaServer.@Nullable Security security,
      EventLoopGroup producerThreads,
      LongSupplier nanos) {
    channel.closeFuture().addListener(_ -> connections.decrementAndGet());
    int count = connections.incrementAndGet();
    if (count > limits.connections() || !filesAllow.test(count)) {
      channel.close();
      return;
    }
    clients.add(channel);
    LoginState login = null;
    if (security != null) {
      SslHandler tls = security.tls().get().newHandler(channel.alloc());
      tls.setHandshakeTimeoutMillis(limits.login().toMillis());
      // Closing must drop an unsent reply at once, not wait for a slow client to take it.
      tls.setCloseNotifyFlushTimeoutMillis(1);
      login = new LoginState(security.passwords());
      login.takeCertificateFrom(tls);
      channel.pipeline().addLast(tls);
    }
    var conversation =
        new RequestDispatcher(
            apis.apply(resources.replies()),
            ((InetSocketAddress) channel.remoteAddress()).getAddress(),
            login,
            cutOff,
            closedWhenIdle);
    channel
        .pipeline()
        .addLast(new Connection(channel, conversation, resources, producerThreads, nanos));
  }

  /** Closes every connection, and takes new ones. It does not wait. */
  public void hangUp() {
    clients.close();
  }
}
