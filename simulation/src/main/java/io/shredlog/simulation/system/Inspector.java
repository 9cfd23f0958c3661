package io.shredlog.simulation.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shredlog.cluster.PlaintextCopy;
import io.shredlog.cluster.Role;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.custody.Vault;
import io.shredlog.keeper.ledger.Root;
import io.shredlog.records.BadBatchException;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.EventBatch;
import io.shredlog.runtime.NodeId;
import io.shredlog.runtime.StoredFormat;
import io.shredlog.simulator.SimMachine;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;

/** Searches the disks, as someone who had stolen them would. */
final class Inspector {
  private static final int LENGTH_AT = 8;
  private static final int MAGIC_AT = 16;

  private final EventBatch scratch = new EventBatch();
  private final Site site;
  private final Truth truth;
  private final Predicate<SimMachine> rolledBack;
  private final Set<NodeId> everRolledBack = new HashSet<>();

  /** An old image brings back what was deleted, so such a disk is excused until the next calm. */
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
      machine
          .disk()
          .contents()
          .forEach(
              (path, bytes) -> {
                for (Matcher found = Orders.SECRET.matcher(text(bytes)); found.find(); ) {
                  int person = Integer.parseInt(found.group(1));
                  int number = Integer.parseInt(found.group(2));
                  // Damage might make a value read as someone else's.
                  if (number < truth.events() && Orders.peopleOf(number).contains(person)) {
                    String what =
                        "person "
                            + person
                            + " of event "
                            + number
                            + " in "
                            + path
                            + " on node "
                            + machine.id();
                    site.violations()
                        .require(
                            !truth.mustBeSealed(number), () -> "P5: written in the clear: " + what);
                    site.violations()
                        .require(
                            excused
                                || truth.erasure(person) != ErasureState.ERASED
                                || isListedAgain(machine, person),
                            () ->
                                "P3: reported erased, but on disk: "
                                    + what
                                    + "; tombstone "
                                    + truth.tombstone(person)
                                    + ", "
                                    + copiesOn(machine));
                    site.violations()
                        .require(excused || !allSealed, () -> "retired, but on disk: " + what);
                  }
                }
              });
    }
  }

  /** An old image's plaintext may wait for its scrub, provided that the cluster lists it. */
  private boolean isListedAgain(SimMachine machine, int person) {
    return everRolledBack.contains(machine.id())
        && copiesOn(machine).stream().anyMatch(copy -> copy.holdsUp(truth.tombstone(person)));
  }

  private List<PlaintextCopy> copiesOn(SimMachine machine) {
    return site.images().stream()
        .flatMap(image -> image.all(PlaintextCopy.TABLE).stream())
        .filter(copy -> machine.id().equals(copy.node()))
        .distinct()
        .toList();
  }

  /** The master key's roots that the shares on the keepers' disks could open. */
  Set<Root> openRoots() {
    Map<Root, Set<Integer>> shares = new HashMap<>();
    for (SimMachine keeper : site.machines(Role.KEEPER)) {
      keeper
          .disk()
          .contents()
          .forEach(
              (path, bytes) -> {
                if (path.startsWith(Vault.FOLDER) && !rolledBack.test(keeper)) {
                  try {
                    Vault.FORMAT
                        .decode(path, bytes)
                        .held()
                        .forEach(
                            held ->
                                shares
                                    .computeIfAbsent(held.root(), _ -> new HashSet<>())
                                    .add(held.share().x()));
                  } catch (StoredFormat.DamagedException _) {
                    // Half written.
                  }
                }
              });
    }
    shares.entrySet().removeIf(root -> root.getValue().size() < root.getKey().threshold());
    return shares.keySet();
  }

  /** The file, followed by whatever Kafka batches lie anywhere in it, decompressed. */
  private String text(byte[] file) {
    var text = new StringBuilder(new String(file, ISO_8859_1));
    for (int at = 0; at + BatchHeader.SIZE <= file.length; at++) {
      if (file[at + MAGIC_AT] == 2
          && ByteBuffer.wrap(file).getInt(at) == 0
          && ByteBuffer.wrap(file).getInt(at + LENGTH_AT) >= BatchHeader.SIZE - MAGIC_AT) {
        try {
          EventBatch events = scratch.clear().read(ByteBuffer.wrap(file, at, file.length - at));
          text.append(new String(events.bytes(), 0, events.sizeBytes(), ISO_8859_1));
        } catch (BadBatchException _) {
          // It only looked like one.
        }
      }
    }
    return text.toString();
  }
}
