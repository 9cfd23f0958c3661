package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.env.NodeId;
import io.shredlog.env.StoredFormat;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimMachine;
import io.shredlog.keeper.custody.ShareFile;
import io.shredlog.keeper.ledger.Root;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Searches the disks, as someone who had stolen them would. */
final class Inspector {
  private final Sightings sightings = new Sightings();
  private final Site site;
  private final Truth truth;
  private final Predicate<SimMachine> rolledBack;
  private final Set<NodeId> everRolledBack = new HashSet<>();

  private final Map<SimDisk, Set<Integer>> askedBeforeFoundOld = new HashMap<>();

  /**
   * An old image brings back what was deleted, so such a disk is excused until the next calm. That
   * never covers anyone whose erasure was asked for once a witness had shown its node the truth.
   */
  Inspector(Site site, Truth truth, Predicate<SimMachine> rolledBack) {
    this.site = site;
    this.truth = truth;
    this.rolledBack = rolledBack;
  }

  /** No disk shows an erased person, or an event that had to be sealed. */
  void checkDisks(boolean allSealed) {
    for (SimMachine machine : site.world().machines()) {
      boolean excused = rolledBack.test(machine);
      if (excused) {
        everRolledBack.add(machine.id());
      }
      if (site.node(machine.id())
          .filter(node -> node.context().groups().rollback().isPresent())
          .isPresent()) {
        askedBeforeFoundOld.computeIfAbsent(
            machine.disk(), _ -> Set.copyOf(truth.erasures().keySet()));
      }
      sightings.forEach(
          machine,
          (path, secret) -> {
            if (secret.event() >= truth.events()) {
              return;
            }
            Revisions revisions = truth.revisions();
            if (revisions.mustBeSealed(secret)) {
              report("P5: written in the clear", secret, path, machine);
            } else if (revisions
                .erasedOwner(secret)
                .filter(
                    one ->
                        isAskedSinceFoundOld(machine, one)
                            || !(excused || isListedAgain(machine, one)))
                .isPresent()) {
              report("P3: reported erased, but on disk", secret, path, machine);
            } else if (!excused && allSealed && !revisions.mayStayClear(secret)) {
              report("retired, but on disk", secret, path, machine);
            }
          });
    }
  }

  private void report(String broken, Orders.Secret secret, String path, SimMachine machine) {
    site.violations()
        .report(
            "%s: %s in %s on node %s; tombstone %d, %s"
                .formatted(
                    broken,
                    secret,
                    path,
                    machine.id(),
                    truth.erasureEntry(secret.person()),
                    copiesOn(machine)));
  }

  private boolean isAskedSinceFoundOld(SimMachine machine, int person) {
    Set<Integer> before = askedBeforeFoundOld.get(machine.disk());
    return before != null && !before.contains(person);
  }

  /** An old image's plaintext may wait for its scrub, provided that the cluster lists it. */
  private boolean isListedAgain(SimMachine machine, int person) {
    return everRolledBack.contains(machine.id())
        && copiesOn(machine).stream().anyMatch(copy -> copy.holdsUp(truth.erasureEntry(person)));
  }

  private List<PlaintextCopy> copiesOn(SimMachine machine) {
    return site.images().stream()
        .flatMap(image -> image.all(PlaintextCopy.TABLE).stream())
        .filter(copy -> machine.id().equals(copy.node()))
        .distinct()
        .toList();
  }

  /** Whether the disk shows someone whose erasure entry is at or before a position. */
  boolean showsErased(SimMachine machine, long through) {
    var found = new ArrayList<Orders.Secret>();
    sightings.forEach(machine, (_, secret) -> found.add(secret));
    return found.stream()
        .filter(secret -> !truth.revisions().isRevised(secret))
        .map(secret -> truth.erasureEntry(secret.person()))
        .anyMatch(at -> at > 0 && at <= through);
  }

  /** How far every node has heard that the disk is scrubbed. */
  long cleanThrough(SimMachine machine) {
    return copiesOn(machine).stream()
        .filter(copy -> copy.kind().equals(PlaintextCopy.DISK))
        .mapToLong(PlaintextCopy::cleanThrough)
        .min()
        .orElse(0);
  }

  /** The master key's roots that the shares on the disks could open, replaced keepers' included. */
  Set<Root> openRoots() {
    Map<Root, Set<Integer>> shares = new HashMap<>();
    for (SimMachine machine : site.world().machines()) {
      if (!rolledBack.test(machine)) {
        sharesOn(machine)
            .forEach(
                held ->
                    shares
                        .computeIfAbsent(held.root(), _ -> new HashSet<>())
                        .add(held.share().x()));
      }
    }
    shares.entrySet().removeIf(root -> root.getValue().size() < root.getKey().threshold());
    return shares.keySet();
  }

  boolean hasFormerKeeperShareOf(Set<Root> roots) {
    return site.world().machines().stream()
        .filter(machine -> !site.isMember(machine.id()))
        .flatMap(machine -> sharesOn(machine).stream())
        .anyMatch(held -> roots.contains(held.root()));
  }

  /** The shares in a disk's files, temporary ones included. */
  static List<ShareFile.Held> sharesOn(SimMachine machine) {
    var shares = new ArrayList<ShareFile.Held>();
    machine
        .disk()
        .forEachText(
            ShareFile.FOLDER,
            (path, text) -> {
              try {
                shares.addAll(ShareFile.FORMAT.decode(path, text.getBytes(ISO_8859_1)).held());
              } catch (StoredFormat.DamagedException _) {
                // Half written.
              }
            });
    return shares;
  }
}
