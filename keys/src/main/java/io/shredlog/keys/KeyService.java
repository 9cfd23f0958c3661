package io.shredlog.keys;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.keeper.Ledger;
import io.shredlog.keys.client.Resolver;
import io.shredlog.keys.ledger.LedgerView;
import io.shredlog.keys.shard.HostedShards;

/** Starts a node's part of the key registry: its lease, its caches and its shard replicas. */
public final class KeyService {
  private KeyService() {}

  /** Returns at once. Look-ups are refused until the keepers have granted a lease. */
  public static Keys start(NodeContext node) {
    return start(node, Ledger.connect(node));
  }

  static Resolver start(NodeContext node, Ledger ledger) {
    var view = new LedgerView(ledger, node.env().threads().controlLoop());
    var hosted = new HostedShards(node, view);
    var resolver = new Resolver(node, view, hosted);
    if (node.self().has(Role.KEY_SHARD)) {
      hosted.start();
    }
    view.start();
    return resolver;
  }
}
