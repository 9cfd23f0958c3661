package io.shredlog.scenarios.system;

import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Restores a backup into a cluster of three bare log nodes, and may repeat the disaster between two
 * of the command's calls. The operator runs a command again only if it tells them to.
 */
final class Aftershocks {
  static final String EMPTIED_AGAIN = "a partition was emptied again during its restore";
  static final String DRILL_RECOVERED = "a drill was recovered from a laggard before its takeover";

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Site site;
  private final Repository repository;
  private final Repository.Stored backup;
  private final RandomGenerator random;

  Aftershocks(Site site, Repository repository, String backup) {
    this.site = site;
    this.repository = repository;
    this.backup = repository.manifest(backup);
    random = site.world().random();
  }

  /** Loses every replica of the stream, and restores each partition in place. */
  void restoreInPlace() {
    empty(site.machines(Role.LOG));
    if (random.nextBoolean()) {
      var shock = new Countdown(random.nextInt(3));
      PartitionRestoreJob first =
          inPlace(
              0,
              path -> {
                if (path.matches("restore/(events|open-partition)") && shock.isDue()) {
                  empty(site.machines(Role.LOG));
                  inPlace(0, _ -> {}).begin();
                  site.coverage().reached(EMPTIED_AGAIN);
                }
              });
      if (!succeeds(() -> restore(first))) {
        restore(inPlace(0, _ -> {}));
      }
    } else {
      restore(inPlace(0, _ -> {}));
    }
    restore(inPlace(1, _ -> {}));
  }

  /**
   * Fills the cluster and takes over. If it may be shaken, one node can miss the later chunks, and
   * be the only one left before some later step.
   */
  void takeOver(List<String> skipped, boolean mayBeShaken) {
    SimMachine laggard = site.machines(Role.LOG).get(random.nextInt(3));
    var lag = new Countdown(mayBeShaken && random.nextBoolean() ? random.nextInt(3) : -1);
    var loss = new Countdown(random.nextInt(3));
    Consumer<String> shocks =
        path -> {
          if (path.equals("restore/events") && lag.isDue()) {
            site.world().runFor(Duration.ofSeconds(1));
            laggard.kill();
          } else if (path.matches("restore/(open|fence|complete)")
              && !laggard.running()
              && loss.isDue()) {
            empty(site.machines(Role.LOG).stream().filter(one -> !one.equals(laggard)).toList());
            site.coverage().reached(DRILL_RECOVERED);
          }
        };
    if (!succeeds(() -> takeOver(skipped, shocks))) {
      takeOver(skipped, _ -> {});
    }
  }

  private void takeOver(List<String> skipped, Consumer<String> beforeCall) {
    var terminal = new Terminal(site, PATIENCE);
    AdminCalls calls = watched(terminal, beforeCall);
    new RestoreJob(calls, repository, backup, terminal).runForTakeover(skipped);
    var job = new TakeoverJob(calls, terminal);
    job.withNewestKeys(backup, keys -> job.fence(repository, repository.manifest(keys.id()), null));
    job.complete();
  }

  private void empty(List<SimMachine> machines) {
    machines.forEach(machine -> machine.replaceDisk(new SimDisk()));
    site.bootAll();
    site.demand("the nodes start", site::allStarted, site::describeReplicas);
    new Runbook(site).recoverPartitions();
  }

  private PartitionRestoreJob inPlace(int partition, Consumer<String> beforeCall) {
    var terminal = new Terminal(site, PATIENCE);
    return new PartitionRestoreJob(
        watched(terminal, beforeCall),
        repository,
        backup,
        terminal,
        new Target(Notebook.NAME, partition));
  }

  private void restore(PartitionRestoreJob job) {
    job.check();
    job.begin();
    site.world().runFor(Duration.ofMillis(random.nextInt(4000)));
    job.finish();
  }

  private static boolean succeeds(Runnable command) {
    try {
      command.run();
      return true;
    } catch (Refusal refusal) {
      if (String.valueOf(refusal.getMessage()).contains("Run the restore again")) {
        return false;
      }
      throw refusal;
    }
  }

  private static AdminCalls watched(Terminal terminal, Consumer<String> beforeCall) {
    return new AdminCalls() {
      @Override
      public <Q, R> R call(Route<Q, R> route, Q request) {
        beforeCall.accept(route.path());
        return terminal.call(route, request);
      }
    };
  }

  /** Is due once, after that many chances, or never if that is negative. */
  private static final class Countdown {
    private int left;

    Countdown(int chances) {
      left = chances;
    }

    boolean isDue() {
      return left-- == 0;
    }
  }
}
