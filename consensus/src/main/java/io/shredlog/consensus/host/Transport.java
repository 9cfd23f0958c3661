package io.shredlog.consensus.host;

import io.shredlog.consensus.GroupId;
import io.shredlog.consensus.core.Message;
import io.shredlog.consensus.host.Wire.Addressed;
import io.shredlog.runtime.Codec;
import io.shredlog.runtime.Env;
import io.shredlog.runtime.Method;
import io.shredlog.runtime.Method.Lane;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.Nothing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Carries all groups' messages. Heartbeats for one node travel together. Thread-safe. */
final class Transport {
  private static final Duration GATHER = Duration.ofMillis(3);
  private static final Method<List<Addressed>, Nothing> ENTRIES = method("raft.entries", Lane.LIVE);
  private static final Method<List<Addressed>, Nothing> SIGNALS =
      method("raft.signals", Lane.CONTROL);
  private static final CompletableFuture<Nothing> RECEIVED =
      CompletableFuture.completedFuture(Nothing.NOTHING);

  private final Env env;
  private Map<NodeId, List<Addressed>> gathered = new TreeMap<>();

  Transport(Env env) {
    this.env = env;
  }

  void listen(BiConsumer<NodeId, Addressed> receiver) {
    for (var method : List.of(ENTRIES, SIGNALS)) {
      env.rpc()
          .serve(
              method,
              (from, batch) -> {
                batch.forEach(addressed -> receiver.accept(from, addressed));
                return RECEIVED;
              });
    }
  }

  void send(NodeId to, GroupId group, Message message) {
    var addressed = new Addressed(group.name(), message);
    if (message.canWait()) {
      gather(to, addressed);
    } else {
      env.rpc().send(to, message instanceof Message.Append ? ENTRIES : SIGNALS, List.of(addressed));
    }
  }

  private synchronized void gather(NodeId to, Addressed addressed) {
    if (gathered.isEmpty()) {
      env.threads()
          .controlLoop()
          .after(
              GATHER,
              () -> takeGathered().forEach((node, batch) -> env.rpc().send(node, SIGNALS, batch)));
    }
    gathered.computeIfAbsent(to, _ -> new ArrayList<>()).add(addressed);
  }

  private synchronized Map<NodeId, List<Addressed>> takeGathered() {
    var taken = gathered;
    gathered = new TreeMap<>();
    return taken;
  }

  private static Method<List<Addressed>, Nothing> method(String name, Lane lane) {
    return new Method<>(name, lane, new Wire(), Codec.cbor(Nothing.class));
  }
}
