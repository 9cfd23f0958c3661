package io.shredlog.policies.survey;

import io.shredlog.sealing.Finding;
import io.shredlog.sealing.Policy;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What some events look like, with no values from them but their entity types. Surveys of different
 * pages add up. Its maps are changed in place.
 *
 * @param types by the text at the type's path, or by one of the constants here
 * @param findings what a policy could not attribute, grouped
 * @param drifted for each type, the events with undeclared fields that went to their one person
 */
public record Survey(
    SortedMap<String, Sample> types,
    SortedMap<String, FindingCount> findings,
    SortedMap<String, Long> drifted) {

  /** The type of every event with a value, when no type's path is given. */
  public static final String ONLY_TYPE = "event";

  static final int MOST_TYPES = 500;

  /** The events of one type. Their headers are counted as the members of one object. */
  public record Sample(Shape key, Shape headers, Shape value) {
    public long events() {
      return key.count(Trait.SEEN);
    }
  }

  /** Findings of one kind, and where one of them is. */
  public record FindingCount(
      String entityType,
      Finding.Reason reason,
      String path,
      long events,
      int partition,
      long offset) {
    String key() {
      return entityType + " " + reason + " " + path;
    }

    FindingCount plus(FindingCount other) {
      return new FindingCount(entityType, reason, path, events + other.events, partition, offset);
    }
  }

  public static Survey empty() {
    return new Survey(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  public long events() {
    return types.values().stream().mapToLong(Sample::events).sum();
  }

  /** Adds the other's counts to these. */
  public void merge(Survey other) {
    other.types.forEach(
        (type, theirs) -> {
          Sample ours = sample(type);
          ours.key.merge(theirs.key);
          ours.headers.merge(theirs.headers);
          ours.value.merge(theirs.value);
        });
    other.findings.values().forEach(this::add);
    other.drifted.forEach((type, events) -> drifted.merge(type, events, Long::sum));
  }

  /** Decides which objects are maps. Call it once every page is in. */
  public Survey finish() {
    types.values().forEach(sample -> sample.value.foldSparseMaps());
    return this;
  }

  void add(FindingCount finding) {
    findings.merge(finding.key(), finding, FindingCount::plus);
  }

  Sample sample(String type) {
    boolean room = types.size() < MOST_TYPES || types.containsKey(type);
    return types.computeIfAbsent(
        room ? type : Policy.UNKNOWN_TYPE,
        _ -> new Sample(Shape.empty(), Shape.empty(), Shape.empty()));
  }
}
