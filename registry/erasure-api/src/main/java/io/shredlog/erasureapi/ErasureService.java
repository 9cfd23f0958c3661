package io.shredlog.erasureapi;

import io.shredlog.cluster.NodeContext;
import io.shredlog.keeper.KeyInspector;
import io.shredlog.keeper.NotedConsumers;
import io.shredlog.keeper.client.LedgerClient;

/** The cluster's side of erasure: the operators' routes, and the step to {@code erased}. */
public final class ErasureService {
  private ErasureService() {}

  /** Serves the admin routes, and calls {@link #watch}. */
  public static void start(NodeContext node, KeyInspector keys) {
    var ledger = new LedgerClient(node);
    var people = new People(node, ledger);
    var notices = new Notices(node, ledger);
    new ErasureHandler(node, ledger, people, notices, keys).serve();
    new HoldHandler(node, ledger, people, notices).serve(node.admin());
    new CopyHandler(node.metadata(), ledger).serve(node.admin());
    new PurposeHandler(node, ledger).serve();
    new KeeperHandler(node, ledger).serve();
    new ReceiptHandler(node, ledger, keys).serve();
    new PurgeHandler(node, new NotedConsumers(ledger)).serve(node.admin());
    watch(node);
  }

  /** All that a controller needs if it serves no routes. */
  public static void watch(NodeContext node) {
    var ledger = new LedgerClient(node);
    ErasureWatcher.install(node, ledger);
    DeferredReleases.watch(node, ledger);
    KeepWatcher.install(node, ledger);
  }
}
