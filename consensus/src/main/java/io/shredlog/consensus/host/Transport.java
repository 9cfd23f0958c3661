package io.shredlog.consensus.host;

import io.shredlog.consensus.Entry;
import io.shredlog.consensus.GroupId;
import io.shredlog.consensus.core.Message;
import io.shredlog.consensus.host.Wire.Addressed;
import io.shredlog.runtime.Codec;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Loop;
import io.shredlog.runtime.Method;
import io.shredlog.runtime.Method.Lane;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Nothing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Carries all groups' messages, and packs those for one node together. An urgent message waits only
 * for the tasks that its loop has already queued; a heartbeat, for a few milliseconds. Thread-safe.
 */
final class Transport {
  private static final Duration GATHER = Duration.ofMillis(3);
  private static final int FULL_BYTES = 256 << 10;
  private static final Method<List<Addressed>, Nothing> ENTRIES = method("raft.entries", Lane.LIVE);
  private static final Method<List<Addressed>, Nothing> SIGNALS =
      method("raft.signals", Lane.CONTROL);
  private static final CompletableFuture<Nothing> RECEIVED =
      CompletableFuture.completedFuture(Nothing.NOTHING);

  private record Outboxes(Outbox entries, Outbox urgent, Outbox patient) {}

  private final Env env;
  private final Map<NodeId, Outboxes> peers = new ConcurrentHashMap<>();

  Transport(Env env) {
    this.env = env;
  }

  void listen(BiConsumer<NodeId, List<Addressed>> receiver) {
    for (var method : List.of(ENTRIES, SIGNALS)) {
      env.rpc()
          .serve(
              method,
              (from, batch) -> {
                receiver.accept(from, batch);
                return RECEIVED;
              });
    }
  }

  /** Called on the group's loop. */
  void send(NodeId to, GroupId group, Message message, Loop loop) {
    Outboxes peer = peers.computeIfAbsent(to, this::outboxes);
    var addressed = new Addressed(group.name(), message);
    if (message.canWait()) {
      if (peer.patient().add(addressed, 0)) {
        env.threads().controlLoop().after(GATHER, peer.patient()::flush);
      }
      return;
    }
    Outbox outbox = peer.urgent();
    long bytes = 0;
    if (message instanceof Message.Append append) {
      outbox = peer.entries();
      for (Entry entry : append.entries()) {
        bytes += entry.payload().length;
      }
    }
    if (outbox.add(addressed, bytes)) {
      loop.execute(outbox::flush);
    }
    if (outbox.isFull()) {
      outbox.flush();
    }
  }

  private Outboxes outboxes(NodeId to) {
    return new Outboxes(new Outbox(to, ENTRIES), new Outbox(to, SIGNALS), new Outbox(to, SIGNALS));
  }

  private static Method<List<Addressed>, Nothing> method(String name, Lane lane) {
    return new Method<>(name, lane, new Wire(), Codec.cbor(Nothing.class));
  }

  private final class Outbox {
    private final NodeId to;
    private final Method<List<Addressed>, Nothing> method;
    // Held from taking a batch to sending it, so that batches keep their order.
    private final Object flushing = new Object();
    private List<Addressed> waiting = new ArrayList<>();
    private long waitingBytes;

    Outbox(NodeId to, Method<List<Addressed>, Nothing> method) {
      this.to = to;
      this.method = method;
    }

    /** Gives whether it is the first, whose sender must see to a flush. */
    synchronized boolean add(Addressed addressed, long bytes) {
      waiting.add(addressed);
      waitingBytes += bytes;
      return waiting.size() == 1;
    }

    synchronized boolean isFull() {
      return waitingBytes >= FULL_BYTES;
    }

    void flush() {
      synchronized (flushing) {
        List<Addressed> batch = take();
        if (!batch.isEmpty()) {
          env.rpc().send(to, method, batch);
        }
      }
    }

    private synchronized List<Addressed> take() {
      List<Addressed> taken = waiting;
      waiting = new ArrayList<>();
      waitingBytes = 0;
      return taken;
    }
  }
}
