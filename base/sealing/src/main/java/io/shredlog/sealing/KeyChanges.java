package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.schema.SchemaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the values that another policy would seal under other keys. For one thread at a time. */
public final class KeyChanges {
  /** A key, with its person's own id, and its purpose if it has one. */
  public record OwnedKey(KeyId id, KeyId own, @Nullable Purpose purpose) {}

  /**
   * The keys that some value needs, and those that it would need.
   *
   * @param from none, if it is clear
   * @param isDeclared whether the policy itself would give it those keys. If not, it gets them for
   *     want of an owner, as when it is undeclared, or its event is damaged or assigned.
   * @param namedNow everyone whom the present policy finds in the event
   */
  public record Change(
      long offset,
      long timestamp,
      List<OwnedKey> from,
      List<OwnedKey> to,
      boolean isDeclared,
      List<KeyId> namedNow) {}

  /** Some events can't be judged until these schemas have been added. */
  public static final class UnknownSchemas extends RuntimeException {
    private final transient List<String> names;

    UnknownSchemas(List<String> names) {
      this.names = names;
    }

    public List<String> names() {
      return names;
    }
  }

  private record Span(int end, List<KeyId> keys, boolean hasValue) {}

  private record Pair(List<KeyId> from, List<KeyId> to, boolean isDeclared) {}

  private final SealPlan before = SealPlan.forWindows();
  private final SealPlan after = SealPlan.forWindows();
  private boolean wasClear;

  /**
   * The changes in some opened events by which a value gains a key that matters. It may drop the
   * last events from the batch: go on from {@link #endOffset}.
   *
   * @param now none, to take every value for a clear one
   * @throws UnknownSchemas if nobody can tell whom some event names
   */
  public List<Change> in(
      EventBatch opened,
      Form form,
      @Nullable StreamRules now,
      StreamRules next,
      Predicate<KeyId> matters) {
    wasClear = now == null;
    if (now != null) {
      before.scan(now, opened, form, new KeyBatch());
    }
    after.scan(next, opened, form, new KeyBatch());
    for (SealPlan plan : wasClear ? List.of(after) : List.of(before, after)) {
      if (!plan.unknownSchemas().isEmpty()) {
        throw new UnknownSchemas(plan.unknownSchemas().stream().map(SchemaId::toString).toList());
      }
    }
    var changes = new ArrayList<Change>();
    for (int event = 0; event < opened.count(); event++) {
      if (after.named(event).stream().anyMatch(matters)) {
        changes.addAll(changesIn(event, matters));
      }
    }
    return changes;
  }

  /** Where the last events end, given where they did before. */
  public long endOffset(long given) {
    return after.endOffset(wasClear ? given : before.endOffset(given));
  }

  private List<Change> changesIn(int event, Predicate<KeyId> matters) {
    NavigableMap<Integer, Span> had = wasClear ? new TreeMap<>() : spansOf(before, event);
    NavigableMap<Integer, Span> has = spansOf(after, event);
    var gaining = new TreeMap<Integer, List<List<KeyId>>>();
    has.forEach(
        (start, span) -> {
          List<KeyId> needed = span.keys.stream().filter(matters).toList();
          List<List<KeyId>> parts = keysOfParts(had, start, span);
          parts.removeIf(keys -> keys.containsAll(needed));
          if (!parts.isEmpty()) {
            gaining.put(start, parts);
          }
        });
    if (gaining.isEmpty()) {
      return List.of();
    }
    var later = new Reading(after, event);
    Reading then = wasClear ? later : new Reading(before, event);
    var pairs = new LinkedHashSet<Pair>();
    gaining.forEach(
        (start, parts) -> {
          List<KeyId> to = Objects.requireNonNull(has.get(start)).keys;
          parts.forEach(from -> pairs.add(new Pair(from, to, later.declared.contains(start))));
        });
    long offset = after.events().offset(event);
    long timestamp = after.events().timestamp(event);
    List<KeyId> named = wasClear ? List.of() : before.named(event);
    return pairs.stream()
        .map(
            one ->
                new Change(
                    offset,
                    timestamp,
                    then.owned(one.from),
                    later.owned(one.to),
                    one.isDeclared,
                    named))
        .toList();
  }

  /** The keys that each part of a span had. A part that was clear had none. */
  private static List<List<KeyId>> keysOfParts(
      NavigableMap<Integer, Span> had, int start, Span span) {
    var parts = new ArrayList<List<KeyId>>();
    int clearBytes = span.end - start;
    int first = Objects.requireNonNullElse(had.floorKey(start), start);
    for (Map.Entry<Integer, Span> old : had.subMap(first, span.end).entrySet()) {
      int shared = Math.min(old.getValue().end, span.end) - Math.max(old.getKey(), start);
      if (shared > 0) {
        parts.add(old.getValue().keys);
        clearBytes -= shared;
      }
    }
    if (clearBytes > 0 && span.hasValue) {
      parts.add(List.of());
    }
    return parts;
  }

  /** By where they start. */
  private static NavigableMap<Integer, Span> spansOf(SealPlan plan, int event) {
    var spans = new TreeMap<Integer, Span>();
    var keysByOwner = new HashMap<Integer, List<KeyId>>();
    PersonalSpans holes = plan.holesOf(event);
    for (int hole = plan.editedFrom; hole < plan.editedTo; hole++) {
      if (holes.owner(hole) != PersonalSpans.NOBODY && !plan.isEmpty(hole)) {
        List<KeyId> keys =
            keysByOwner.computeIfAbsent(holes.owner(hole), owner -> plan.keysOf(event, owner));
        int start = holes.start(hole);
        boolean hasValue =
            !holes.kind(hole).isName() && !holes.isBlank(hole, plan.events().bytes());
        spans.put(start, new Span(start + holes.length(hole), keys, hasValue));
      }
    }
    return spans;
  }

  /** A plan doesn't keep whose each key is, or why a value has it, so the event is read again. */
  private static final class Reading {
    /** Where the values start that are declared for someone whom the event names. */
    final Set<Integer> declared = new HashSet<>();

    private final Map<KeyId, OwnedKey> keys = new HashMap<>();

    Reading(SealPlan plan, int event) {
      var found = new Attribution(plan.rules());
      found.lives.goBy(plan.stampOf(event));
      found.attribute(plan.events(), event, plan.form(), new PersonalSpans());
      var people = new ArrayList<>(found.walk.cast.ownIds.values());
      people.addAll(plan.rules().assigned().ownersAt(plan.events().offset(event)));
      found.formerIds().forEach((id, former) -> keys.put(former, new OwnedKey(former, id, null)));
      for (Purpose purpose : plan.rules().policy().purposes()) {
        for (KeyId own : people) {
          KeyId id = purpose.idOf(own);
          keys.put(id, new OwnedKey(id, own, purpose));
          KeyId former = found.formerIds().getOrDefault(id, id);
          keys.put(former, new OwnedKey(former, own, purpose));
        }
      }
      if (!plan.verdicts.isAssigned(event) && (found.reason == null || !found.reason.isDamage())) {
        noteDeclared(found);
      }
    }

    private void noteDeclared(Attribution found) {
      PersonalSpans holes = found.walk.found.holes;
      for (int hole = 0; hole < holes.size(); hole++) {
        if (!holes.isLength(hole)
            && holes.owner(hole) >= 0
            && found.walk.cast.person(holes.owner(hole)) >= 0
            && !found.missingIds.mayBeIn(hole)) {
          declared.add(holes.start(hole));
        }
      }
    }

    List<OwnedKey> owned(List<KeyId> ids) {
      return ids.stream().map(id -> keys.getOrDefault(id, new OwnedKey(id, id, null))).toList();
    }
  }
}
