package io.shredlog.backup.server;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.health.LogDuty;
import io.shredlog.cluster.marks.CarriedRows;
import io.shredlog.cluster.marks.SavedEvent;
import io.shredlog.env.Futures;
import io.shredlog.env.Loop;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.Ledger;
import io.shredlog.keyshards.Keys;
import io.shredlog.schemas.FollowedRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Destroys the keepers' secrets that only a lost cluster's metadata named. They open its logins and
 * assigned events in every image of it, and no row here would ever lead to them.
 */
final class OrphanedSecrets {
  private static final List<String> NAMED_BY_ROWS = List.of("assignments/", "import/", "registry/");
  private static final Table<Boolean> DESTROYED = new Table<>("orphans-destroyed", Boolean.class);
  private static final String KEY = "secrets";
  private static final Duration ROOT_WAIT = Duration.ofSeconds(3);

  /** Longer than any request takes from making a secret to committing its row. */
  private static final Duration LOOK_EVERY = Duration.ofMinutes(2);

  private final NodeContext node;
  private final Keys keys;
  private final Ledger ledger;
  private final CarriedRows imports;
  private volatile Set<String> suspects = Set.of();

  OrphanedSecrets(NodeContext node, Keys keys, CarriedRows imports) {
    this.node = node;
    this.keys = keys;
    this.ledger = keys.tables().ledger();
    this.imports = imports;
  }

  /** Sees to those that a takeover before release 0.5.0 left. */
  void start() {
    if (!node.settings().borrowedKeepers().isEmpty()) {
      Loop loop = node.env().threads().controlLoop();
      LogDuty.start(node, loop, () -> loop.every(LOOK_EVERY, this::look));
    }
  }

  private void look() {
    Rows image = node.metadata().image();
    if (image.get(DESTROYED, KEY) == null && keys.leased() && !keys.readOnly()) {
      node.alarms()
          .watch(
              "destroy the secrets that a takeover left",
              living()
                  .thenCompose(
                      living ->
                          node.metadata().witnessed().thenApply(rows -> among(living, rows, rows)))
                  .thenCompose(this::destroyThoseSeenTwice));
    }
  }

  private CompletableFuture<Void> destroyThoseSeenTwice(Set<String> unnamed) {
    Set<String> orphans = new TreeSet<>(unnamed);
    orphans.retainAll(suspects);
    suspects = unnamed;
    return unnamed.isEmpty()
        ? node.metadata().update(OrphanedSecrets::noteNoneLeft)
        : destroy(orphans);
  }

  /** Ask before reading the rows. */
  CompletableFuture<List<String>> living() {
    return ledger.livingSecrets("");
  }

  /** Those that no row names, nor will once the old cluster's imports are inherited. */
  Set<String> among(List<String> living, Rows rows, Rows old) {
    Set<String> orphans =
        living.stream()
            .filter(name -> NAMED_BY_ROWS.stream().anyMatch(name::startsWith))
            .collect(Collectors.toCollection(TreeSet::new));
    orphans.removeAll(imports.secrets(rows, old));
    rows.all(SavedEvent.TABLE).forEach(event -> orphans.remove(event.secret()));
    Stream.ofNullable(FollowedRegistry.of(rows))
        .flatMap(registry -> Stream.ofNullable(registry.login()))
        .forEach(login -> orphans.remove(login.secret()));
    return orphans;
  }

  static void noteNoneLeft(MetadataEdit tx) {
    tx.put(DESTROYED, KEY, true);
  }

  /**
   * A secret is gone once that is committed, and the change of the root that follows may take as
   * long as keepers are away.
   */
  CompletableFuture<Void> destroy(Set<String> secrets) {
    if (secrets.isEmpty()) {
      return Futures.done();
    }
    return node.env()
        .threads()
        .controlLoop()
        .within(ROOT_WAIT, Futures.all(secrets.stream().map(ledger::destroySecret).toList()), "")
        .handle((_, _) -> true)
        .thenCompose(_ -> living())
        .thenAccept(
            living -> {
              if (living.stream().anyMatch(secrets::contains)) {
                throw Refusal.unavailable(
                    "The keepers have yet to destroy the old cluster's secrets. Run the takeover again.");
              }
            });
  }
}
