package io.shredlog.scenarios.system;

import io.shredlog.backup.client.BackupJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.env.Refusal;
import io.shredlog.node.Node;
import io.shredlog.partitions.compaction.CompactionPause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Backs a table up while it is being compacted, and at the end restores it. */
final class TableBackups {
  static final String RESTORED = "table: a backup was restored";

  private final Site site;
  private final TableClients rows;
  private final Repository repository = new Repository(new Shelf(new TreeMap<>()));
  private final List<String> taken = new ArrayList<>();

  /** Where the table ended as the newest one began. */
  private long end;

  TableBackups(Site site, TableClients rows) {
    this.site = site;
    this.rows = rows;
  }

  /** Runs the world until there is a backup, or the time is up. */
  void attempt(Duration limit) {
    try {
      backUp(new Terminal(site, limit));
      site.coverage().reached("table: backed up in a storm");
    } catch (Refusal _) {
      site.coverage().reached("table: a backup was given up");
    }
  }

  private void backUp(Terminal terminal) {
    long before = rows.writer.committedEnd();
    taken.add(new BackupJob(terminal, repository, terminal).run(List.of(), false).backup().id());
    end = before;
  }

  /** One that was given up holds erasures up until then, and passes for some minutes. */
  void revokeIncomplete() {
    new Runbook(site).revokeBackupsBut(taken);
    site.demand(
        "passes may run again",
        Duration.ofMinutes(6),
        () ->
            site.logNodes().stream()
                .map(Node::context)
                .noneMatch(
                    node ->
                        CompactionPause.stands(node.metadata().image(), node.time().bestGuess())),
        site::describeReplicas);
  }

  /** Restores the storm's backup, or one on top of it. */
  void drill() {
    if (taken.isEmpty() || site.world().random().nextBoolean()) {
      backUp(new Terminal(site));
    }
    var drill = new Site(site.world(), Layouts.drillOf(site), site.coverage());
    var terminal = new Terminal(drill);
    new RestoreJob(terminal, repository, repository.manifest(taken.getLast()), terminal)
        .run(List.of());
    rows.checkCopyIn(drill, end);
    site.coverage().reached(RESTORED);
  }
}
