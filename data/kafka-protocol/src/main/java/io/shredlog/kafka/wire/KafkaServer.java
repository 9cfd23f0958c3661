package io.shredlog.kafka.wire;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.shredlog.env.Refusal;
import io.shredlog.envos.IntakeLoop;
import io.shredlog.envos.Urgency;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Listens for Kafka clients, and hands their requests to the APIs. */
public final class KafkaServer implements AutoCloseable {
  /**
   * TLS and passwords come together or not at all.
   *
   * @param tls asked for each new connection, so that a renewed certificate takes effect
   */
  public record Security(Supplier<SslContext> tls, Passwords passwords) {}

  /** The most that Linux allows. */
  private static final int MOST_PULSES_MISSED = 127;

  private final Function<ReplyMemory, List<Api<?>>> apis;
  private final @Nullable Security security;
  private final Limits limits;
  private final IntPredicate filesAllow;
  private final Supplier<CompletableFuture<Boolean>> cutOff;
  private final IdleRule closedWhenIdle;
  private final ListenerResources resources;
  private final AtomicInteger connections = new AtomicInteger();
  private final ChannelGroup clients = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final EventLoopGroup threads;

  /** Producers' connections move here, so that no append queues behind answers to consumers. */
  private final EventLoopGroup producerThreads;

  private final Channel listener;

  /**
   * Returns once listening. Without security, only a loopback address is accepted.
   *
   * @param filesAllow whether the process has the files to spare for so many connections
   * @param cutOff whether this node can direct a client nowhere
   * @param closedWhenIdle whose connections may not fall silent, unless they produce or consume
   * @param apis asked for each new connection
   */
  public KafkaServer(
      InetSocketAddress address,
      @Nullable Security security,
      Limits limits,
      IntPredicate filesAllow,
      Supplier<CompletableFuture<Boolean>> cutOff,
      IdleRule closedWhenIdle,
      Function<ReplyMemory, List<Api<?>>> apis) {
    if (security == null && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw Refusal.invalid(
          "Kafka clients can be served beyond loopback only with TLS. Run `shredlog cluster init`.");
    }
    this.apis = apis;
    this.security = security;
    this.limits = limits;
    this.filesAllow = filesAllow;
    this.cutOff = cutOff;
    this.closedWhenIdle = closedWhenIdle;
    this.resources = new ListenerResources(limits);
    int cores = Runtime.getRuntime().availableProcessors();
    this.threads = Urgency.behindAppends(cores).socketThreads("kafka", Math.clamp(cores / 2, 1, 8));
    this.producerThreads = IntakeLoop.group(Math.clamp(cores / 4, 1, 4));
    int pulse = Math.toIntExact(Silences.PULSE.toSeconds());
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), pulse)
            .childOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), pulse)
            .childOption(
                NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), MOST_PULSES_MISSED)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    this.listener = bound.channel();
    if (!bound.isSuccess()) {
      close();
      throw Refusal.conflict(
          "Can't listen on %s:%d (%s). Stop what uses the port, or choose another."
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()));
    }
  }

  /** Where the server listens. */
  public InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  private void accept(SocketChannel channel) {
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
            channel.remoteAddress().getAddress(),
            login,
            cutOff,
            closedWhenIdle);
    channel.pipeline().addLast(new Connection(channel, conversation, resources, producerThreads));
  }

  /** Closes every connection, and goes on listening. It does not wait. */
  public void hangUp() {
    clients.close();
  }

  /** Closes the listener and every connection. */
  @Override
  public void close() {
    for (EventLoopGroup group : List.of(threads, producerThreads)) {
      group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }
}
