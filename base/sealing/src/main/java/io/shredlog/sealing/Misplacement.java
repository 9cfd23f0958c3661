package io.shredlog.sealing;

import static java.util.Collections.disjoint;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges stored events by today's reading of their policy: whether any has something personal that
 * its owner's erasure would not reach. Reusable, and used by one thread at a time.
 */
public final class Misplacement {
  private final SealPlan plan = new SealPlan();
  private final boolean ofAnyRelease;
  private final boolean amended;

  // Whether an earlier version kept, under everyone named, some of what the newest refuses.
  private final boolean keptMore;
  private boolean guessedKeyIsFramed;
  private @Nullable Consumer<KeyId> holders;

  /**
   * @param versions those of the policy that may have sealed the events, oldest first
   * @param ofAnyRelease whether an earlier release may have
   */
  public Misplacement(List<Policy> versions, boolean ofAnyRelease) {
    this(versions, ofAnyRelease, versions.size() > 1);
  }

  /** For an earlier release's backup. A restore masks nothing by its amendments. */
  public static Misplacement ofBackup(Policy first, Policy newest) {
    return new Misplacement(List.of(first, newest), true, false);
  }

  private Misplacement(List<Policy> versions, boolean ofAnyRelease, boolean amended) {
    this.ofAnyRelease = ofAnyRelease;
    this.amended = amended;
    Policy newest = versions.getLast();
    keptMore =
        versions.stream()
            .filter(Policy::quarantines)
            .anyMatch(one -> !newest.quarantines() || one.version() < newest.version());
  }

  /** From now on, {@link #isIn} also gives each key that may have a value of someone else's. */
  public void tellHolders(Consumer<KeyId> holders) {
    this.holders = holders;
  }

  /** The last scan. Nothing can be told of an event whose schema it lacked. */
  public SealPlan plan() {
    return plan;
  }

  /** Whether the policy has taken any record key so far for a framed one by its looks alone. */
  public boolean guessedKeyIsFramed() {
    return guessedKeyIsFramed;
  }

  /**
   * Whether any of some events is sealed wrongly. It uses up both arguments.
   *
   * @param stored has collected the events, and opened them into the batch
   */
  public boolean isIn(StreamRules rules, Opening stored, EventBatch opened) {
    plan.scan(rules, opened, Form.MASKED, new KeyBatch());
    if (holders != null) {
      IntStream.range(0, opened.count())
          .forEach(event -> holdersIn(event, stored).forEach(holders));
    }
    guessedKeyIsFramed |= plan.guessedKeyIsFramed();
    if (!plan.unknownSchemas().isEmpty()
        || (ofAnyRelease && plan.guessedKeysBothWays())
        || IntStream.range(0, opened.count()).anyMatch(event -> lacksAKey(event, stored))) {
      return true;
    }
    var nobody = new KeyBatch();
    stored.collect(stored.events(), nobody);
    IntStream.range(0, nobody.size()).forEach(entry -> nobody.setErased(entry, Long.MAX_VALUE));
    if (ofAnyRelease && IntStream.range(0, opened.count()).anyMatch(stored::isBinary)) {
      // The stored form has a place for each field, whether or not its owner lives.
      plan.scan(rules, stored.events(), Form.MASKED, new KeyBatch());
      if (IntStream.range(0, opened.count()).anyMatch(event -> showsFieldOrder(event, stored))) {
        return true;
      }
    }
    stored.open(true, opened.clear());
    plan.scan(rules, opened, Form.MASKED, new KeyBatch());
    return IntStream.range(0, opened.count()).anyMatch(plan::hasValues);
  }

  private boolean lacksAKey(int event, Opening stored) {
    if (Opening.isQuarantined(stored.events(), event)) {
      // It holds erasures up as it is, and is masked for as long as its amendment is known of.
      return ofAnyRelease && !amended && plan.lacksAnOwner(event, stored);
    }
    return plan.lacksAnOwner(event, stored)
        || hasValuesOfNobodys(event)
        || (ofAnyRelease && hasDriftUnderAPurpose(event, stored));
  }

  private boolean hasValuesOfNobodys(int event) {
    return ofAnyRelease
        && (plan.verdicts.underQuarantineKey.get(event)
            || (plan.verdicts.refused.get(event) && !keptMore))
        && plan.hasValues(event);
  }

  /** Which value is in which envelope is not worked out, so all of a wrong event's keys count. */
  private Stream<KeyId> holdersIn(int event, Opening stored) {
    if (Opening.isQuarantined(stored.events(), event)) {
      return Stream.empty();
    }
    boolean mayBeAnyones = hasValuesOfNobodys(event);
    List<KeyId> owed = plan.lackedOwners(event, stored).stream().filter(this::lives).toList();
    return stored.owners(event).stream()
        .filter(
            key ->
                mayBeAnyones
                    || owed.stream().anyMatch(due -> disjoint(ownersOf(key), ownersOf(due))))
        .filter(this::lives);
  }

  /** The ids of which one is that of a key's person. */
  private List<KeyId> ownersOf(KeyId key) {
    return Stream.concat(
            Stream.of(key),
            plan.rules().policy().purposes().stream().flatMap(one -> one.ownersOf(key).stream()))
        .toList();
  }

  private boolean lives(KeyId key) {
    return plan.rules().erasureEntries().erasedAt(key.hi(), key.lo()) == 0;
  }

  /**
   * Whether one key has more values than are its own, as release 0.4.0 gave a purpose's of a
   * case-blind id.
   */
  private boolean hasDriftUnderAPurpose(int event, Opening stored) {
    if (!plan.drifted(event) || plan.peopleIn(event) != 2 || !plan.rules().policy().ignoresCase()) {
      return false;
    }
    PersonalSpans due = plan.holesOf(event);
    long ofFirst =
        IntStream.range(plan.editedFrom, plan.editedTo)
            .filter(hole -> due.owner(hole) == 0)
            .count();
    stored.unseal(event, false);
    PersonalSpans sealed = stored.holes;
    return IntStream.range(0, sealed.size())
            .filter(hole -> !sealed.isLength(hole) && stored.editor.fillLength(hole) >= 0)
            .filter(hole -> plan.areKeysOf(event, 0, stored, sealed.owner(hole)))
            .count()
        > ofFirst;
  }

  /**
   * Whether one owner's fields of a Protobuf message are listed in the order that they came in, as
   * release 0.2.0 listed them. That order tells which choice of a oneof was set.
   */
  private boolean showsFieldOrder(int event, Opening stored) {
    record Group(PersonalSpans.Kind kind, int message, int owner, int envelope) {}
    if (!stored.isBinary(event)) {
      return false;
    }
    PersonalSpans due = plan.holesOf(event);
    var byPath = new HashMap<ByteBuffer, Integer>();
    for (int hole = plan.editedFrom; hole < plan.editedTo; hole++) {
      if (due.isBinaryPart(hole) && due.note(hole).message() >= 0) {
        byPath.put(ByteBuffer.wrap(due.note(hole).path()), hole);
      }
    }
    stored.unseal(event, false);
    var lastNumbers = new HashMap<Group, Integer>();
    for (int hole = 0; hole < stored.holes.size(); hole++) {
      Integer same = byPath.get(stored.path(hole));
      if (same != null) {
        PersonalSpans.Note note = due.note(same);
        var group =
            new Group(due.kind(same), note.message(), due.owner(same), stored.holes.owner(hole));
        Integer last = lastNumbers.put(group, note.number());
        if (last != null && last > note.number()) {
          return true;
        }
      }
    }
    return false;
  }
}
