package io.shredlog.sealing;

import io.shredlog.env.Release;
import io.shredlog.sealing.StreamRules.Assigned;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.schema.SchemaId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of the events of one scan that the policy can't wholly attribute, or that an
 * operator has assigned: which are refused, and whose keys the rest are sealed under. Each set is
 * of events' numbers in their batch.
 */
final class Verdicts {
  final List<Finding> findings = new ArrayList<>();
  final Set<SchemaId> unknownSchemas = new LinkedHashSet<>();
  final BitSet refused = new BitSet();
  final BitSet underQuarantineKey = new BitSet();
  final BitSet nameless = new BitSet();
  final BitSet damaged = new BitSet();
  final BitSet lacksSchema = new BitSet();
  final BitSet mayHaveBeenMisread = new BitSet();

  /** In these the last of the people is the quarantine key, which alone has what is nobody's. */
  final BitSet partlyQuarantined = new BitSet();

  /** In these, each value is under its owner's key and the quarantine key together. */
  final BitSet staysQuarantined = new BitSet();

  /** By event, its {@link Attribution#unlinked} holes if it has any. */
  final Map<Integer, Set<Integer>> unlinked = new HashMap<>();

  /** See {@link SealPlan#refusingNothing}. */
  boolean refusesNothing;

  /** See {@link SealPlan#keepingQuarantined}. */
  Map<Long, KeyId> quarantinedUnder = Map.of();

  // By event, who alone has the values that are nobody's, where they aren't everyone's.
  private final Map<Integer, Integer> ownerOfUnnamed = new HashMap<>();

  // Whatever the policy finds in an assigned event, all that is personal in it is everyone's.
  private final BitSet assigned = new BitSet();

  void clear() {
    findings.clear();
    unknownSchemas.clear();
    refused.clear();
    underQuarantineKey.clear();
    nameless.clear();
    damaged.clear();
    lacksSchema.clear();
    mayHaveBeenMisread.clear();
    partlyQuarantined.clear();
    staysQuarantined.clear();
    ownerOfUnnamed.clear();
    assigned.clear();
    unlinked.clear();
  }

  /**
   * Judges the event just attributed, and adds to its people any further key that it needs.
   *
   * @param owners those whom an operator has assigned it to
   * @return the key that is to be everyone's second, if any
   */
  @Nullable KeyId judge(
      Attribution found, int event, long offset, List<KeyId> owners, boolean isHistory) {
    if (!owners.isEmpty()) {
      assign(found, event, owners);
      if (assigned.get(event)) {
        List<KeyId> people =
            owners.stream().filter(id -> !id.equals(Assigned.ONLY_UNNAMED)).toList();
        found.rules().withIdsFor(found.purposesWithNoId(), people).forEach(found.people()::add);
      }
    }
    // Nobody can say what is personal in an event whose schema is missing, whoever's it is.
    if (found.reason != null && (!isSettled(event) || found.unknownSchema != null)) {
      addFinding(found, found.reason, event, offset, isHistory);
    }
    KeyId key = keyThatStaysAt(offset);
    return key == null ? null : keepQuarantined(found, event, key);
  }

  @Nullable KeyId keyThatStaysAt(long offset) {
    return quarantinedUnder.isEmpty() ? null : quarantinedUnder.get(offset);
  }

  boolean isRefusedAsUndeclared(int event) {
    return refused.get(event)
        && findings.stream()
            .anyMatch(
                one -> one.event() == event && one.reason() == Finding.Reason.UNDECLARED_FIELD);
  }

  boolean isAssigned(int event) {
    return assigned.get(event);
  }

  /** Gives a finding's or an assigned event's holes, from the first on, their owners. */
  void settleOwners(int event, PersonalSpans holes, int first) {
    if (assigned.get(event)) {
      holes.shareFrom(first);
    } else {
      holes.nameFrom(first, ownerOfUnnamed.getOrDefault(event, PersonalSpans.EVERYONE));
    }
  }

  /** Whether an event's holes of that owner are those that have no id. */
  boolean standsForNobody(int event, int owner) {
    return nameless.get(event)
        || ownerOfUnnamed.getOrDefault(event, PersonalSpans.UNNAMED) == owner;
  }

  private boolean isSettled(int event) {
    return assigned.get(event) || ownerOfUnnamed.containsKey(event);
  }

  private @Nullable KeyId keepQuarantined(Attribution found, int event, KeyId key) {
    if (assigned.get(event) || (underQuarantineKey.get(event) && !partlyQuarantined.get(event))) {
      return null;
    }
    staysQuarantined.set(event);
    partlyQuarantined.clear(event);
    if (found.formerIds().isEmpty()) {
      return key;
    }
    // The second rows are taken.
    assign(found, event, List.of(key));
    return null;
  }

  private void assign(Attribution found, int event, List<KeyId> owners) {
    KeyId first = owners.getFirst();
    boolean onlyUnnamed = owners.getLast().equals(Assigned.ONLY_UNNAMED);
    if (onlyUnnamed && (found.lacksOnlyIds || keepsUnownedApart(found))) {
      ownerOfUnnamed.put(event, found.people().add(first));
    } else if (!onlyUnnamed) {
      owners.forEach(found.people()::add);
      assigned.set(event);
    } else if (found.rules().erasureEntries().erasedAt(first.hi(), first.lo()) == 0) {
      // A later policy has given those values to someone, and nothing says which they were.
      found.people().add(first);
      assigned.set(event);
    }
  }

  /** Whether the event is one that version 2 refuses, and that must be kept all the same. */
  private boolean keepsUnownedApart(Attribution found) {
    return found.hasUnownedBesidePeople()
        && (found.rules().quarantinesUnowned()
            || (refusesNothing && found.rules().release().covers(Release.V0_4)));
  }

  private void addFinding(
      Attribution found, Finding.Reason reason, int event, long offset, boolean isHistory) {
    StreamRules rules = found.rules();
    KeyBatch named = found.people();
    Policy policy = rules.policy();
    boolean quarantines =
        refusesNothing || (isHistory ? policy.quarantines() : policy.quarantinesLive());
    // A producer can still be told to give the id. History can't, and must not hold its range up.
    boolean keepsUnnamedApart = isHistory && found.lacksOnlyIds && policy.version() > 1;
    boolean partly = quarantines && (keepsUnnamedApart || keepsUnownedApart(found));
    partlyQuarantined.set(event, partly);
    // Nobody's values in a sound event may go with another's erasure, as version 1 lets them until
    // the switch. Nor may they for want of a line in the policy, which history can wait for.
    boolean kept =
        quarantines
            && found.unknownSchema == null
            && !(isHistory && found.isAmbiguous())
            && (partly
                || refusesNothing
                || (policy.version() == 1 && !found.mayHaveLostAnOwner())
                || reason.isDamage()
                || named.size() == 0);
    findings.add(new Finding(event, offset, found.type(), reason, found.reasonPath, kept));
    refused.set(event, !kept);
    if (found.unknownSchema != null && unknownSchemas.add(found.unknownSchema)) {
      // Only now is it known to be needed, and worth fetching.
      rules.schemas().find(found.unknownSchema);
    }
    lacksSchema.set(event, found.unknownSchema != null);
    mayHaveBeenMisread.set(event, found.mayHaveBeenMisread);
    if (!found.unlinked.isEmpty()) {
      unlinked.put(event, Set.copyOf(found.unlinked));
    }
    nameless.set(event, named.size() == 0);
    damaged.set(event, reason.isDamage() || found.mayHideSomeone);
    if (kept && (partly || named.size() == 0 || found.mayHideSomeone)) {
      int entry = named.add(rules.quarantineKey());
      if (partly) {
        ownerOfUnnamed.put(event, entry);
      }
      underQuarantineKey.set(event);
    }
  }
}
