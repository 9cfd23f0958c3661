package io.shredlog.keyshards;

import io.shredlog.cluster.GroupKind;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.keeper.ErasureRoom;
import io.shredlog.keyshards.client.Resolver;
import io.shredlog.keyshards.ledger.LedgerView;
import io.shredlog.keyshards.shard.HostedShards;
import io.shredlog.keyshards.shard.TableCopier;
import java.time.Duration;

/** Starts a node's part of the key registry: its lease, its caches and its shard replicas. */
public final class KeyService {
  private static final Duration WEIGH_EVERY = Duration.ofSeconds(5);

  // What an erasure takes off the heap: on every node, and in its shard's table.
  private static final int ERASURE_ENTRY_BYTES = 33;
  private static final int ROW_BYTES = 73;

  /** No real node has less. Below it the empty tables outweigh what is put in them. */
  private static final long LEAST_MEMORY_BYTES = 8 << 20;

  private KeyService() {}

  /** Returns at once. Look-ups are refused until the keepers have granted a lease. */
  public static Keys start(NodeContext node) {
    var view = new LedgerView(node);
    var hosted = new HostedShards(node, view);
    var tables = new TableCopier(node, view);
    var resolver = new Resolver(node, view, hosted, tables);
    if (node.self().has(Role.KEY_SHARD)) {
      // Moves stop an eighth short of full, which leaves room for new people and erasures.
      node.hosting()
          .limitMemory(
              GroupKind.KEY_SHARD,
              () -> roomForTables(node, resolver.ledgerPosition()) - memoryOf(node) / 8);
      hosted.start();
      tables.serve(hosted);
    }
    view.start();
    node.fitness().watchFor(view::leaseTrouble);
    node.env()
        .threads()
        .sharedLoop()
        .every(WEIGH_EVERY, () -> reportRoom(node, resolver.ledgerPosition(), hosted));
    return resolver;
  }

  private static long memoryOf(NodeContext node) {
    return Math.max(node.memoryBytes(), LEAST_MEMORY_BYTES);
  }

  /** A quarter of what the node may take off the heap is left for caches and sockets. */
  private static long roomForTables(NodeContext node, long erasureEntries) {
    return memoryOf(node) * 3 / 4 - erasureEntries * ERASURE_ENTRY_BYTES;
  }

  private static void reportRoom(NodeContext node, long held, HostedShards hosted) {
    long free = roomForTables(node, held) - hosted.tableBytes();
    long more = (long) (Math.max(0, free) / (ERASURE_ENTRY_BYTES + ROW_BYTES * hosted.share()));
    ErasureRoom.report(node, held, held + more);
  }
}
