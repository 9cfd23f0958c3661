package io.shredlog.sealing;

import io.shredlog.records.EventBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the values that another policy would seal under other keys. For one thread at a time. */
public final class KeyChanges {
  /** A key, with its person's own id, and its purpose if it has one. */
  public record OwnedKey(KeyId id, KeyId own, @Nullable Purpose purpose) {}

  /**
   * The keys that some value needs, and those that it would need.
   *
   * @param whole whether all of its event would be sealed as one, being damaged or assigned
   */
  public record Change(long offset, List<OwnedKey> from, List<OwnedKey> to, boolean whole) {}

  private record Span(int end, List<KeyId> keys) {}

  private record Pair(List<KeyId> from, List<KeyId> to) {}

  private final SealPlan before = SealPlan.forWindows();
  private final SealPlan after = SealPlan.forWindows();

  /**
   * The changes in some opened events by which a value gains a key that matters. It may drop the
   * last events from the batch: go on from {@link #endOffset}.
   */
  public List<Change> in(
      EventBatch opened, StreamRules now, StreamRules next, Predicate<KeyId> matters) {
    before.scan(now, opened, Form.MASKED, new KeyBatch());
    after.scan(next, opened, Form.MASKED, new KeyBatch());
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
    return after.endOffset(before.endOffset(given));
  }

  private List<Change> changesIn(int event, Predicate<KeyId> matters) {
    NavigableMap<Integer, Span> had = spansOf(before, event);
    var pairs = new LinkedHashSet<Pair>();
    spansOf(after, event)
        .forEach(
            (start, span) ->
                had
                    .subMap(Objects.requireNonNullElse(had.floorKey(start), start), span.end)
                    .values()
                    .stream()
                    .filter(old -> old.end > start)
                    .forEach(old -> pairs.add(new Pair(old.keys, span.keys))));
    pairs.removeIf(
        pair -> pair.to.stream().filter(id -> !pair.from.contains(id)).noneMatch(matters));
    if (pairs.isEmpty()) {
      return List.of();
    }
    Function<KeyId, OwnedKey> then = keysOf(before, event);
    Function<KeyId, OwnedKey> later = keysOf(after, event);
    return pairs.stream()
        .map(
            pair ->
                new Change(
                    after.events().offset(event),
                    pair.from.stream().map(then).toList(),
                    pair.to.stream().map(later).toList(),
                    after.verdicts.damaged.get(event) || after.verdicts.isAssigned(event)))
        .toList();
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
        spans.put(holes.start(hole), new Span(holes.start(hole) + holes.length(hole), keys));
      }
    }
    return spans;
  }

  /** A plan doesn't keep whose each key is, so the event is read once more. */
  private static Function<KeyId, OwnedKey> keysOf(SealPlan plan, int event) {
    var found = new Attribution(plan.rules());
    found.attribute(plan.events(), event, plan.form(), new PersonalSpans());
    var people = new ArrayList<>(found.walk.cast.ownIds.values());
    people.addAll(plan.rules().assigned().ownersAt(plan.events().offset(event)));
    Map<KeyId, OwnedKey> keys = new HashMap<>();
    for (Purpose purpose : plan.rules().policy().purposes()) {
      for (KeyId own : people) {
        KeyId id = purpose.idOf(own);
        keys.put(id, new OwnedKey(id, own, purpose));
        KeyId former = found.formerIds().getOrDefault(id, id);
        keys.put(former, new OwnedKey(former, own, purpose));
      }
    }
    return id -> keys.getOrDefault(id, new OwnedKey(id, id, null));
  }
}
