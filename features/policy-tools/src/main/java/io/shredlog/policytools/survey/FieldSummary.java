package io.shredlog.policytools.survey;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What was seen at one place in an entity's events, and below it. It holds counts and field names,
 * and no values. Its parts are changed in place.
 *
 * @param counts by {@link Trait}
 * @param sketch the smallest keyed hashes of the values, ascending, and padded with the largest int
 * @param placeholders which of the usual words for "nobody" occurred
 * @param oddOnes the hashes of the first few values that have no digit and no other known look
 * @param members those whose names are field names
 * @param others under {@code *}, the elements and all other members; under {@code ~}, their names;
 *     under <code>{}</code>, the JSON that strings here hold
 */
public record FieldSummary(
    long[] counts,
    int[] sketch,
    NavigableSet<String> placeholders,
    NavigableSet<Integer> oddOnes,
    SortedMap<String, FieldSummary> members,
    SortedMap<String, FieldSummary> others) {

  public static final String EACH = "*";
  public static final String NAMES = "~";
  public static final String INSIDE = "{}";

  private static final int TRAITS = Trait.values().length;
  private static final int SKETCH_SIZE = 64;
  private static final int MOST_MEMBERS = 256;
  private static final int LEAST_NAMES_OF_A_MAP = 12;
  private static final int MOST_ODD_ONES = 4;
  private static final int MOST_PLACEHOLDERS = 32;

  /** A node of an earlier release counts fewer traits. */
  public FieldSummary {
    counts = counts.length < TRAITS ? Arrays.copyOf(counts, TRAITS) : counts;
  }

  static FieldSummary empty() {
    int[] sketch = new int[SKETCH_SIZE];
    Arrays.fill(sketch, Integer.MAX_VALUE);
    return new FieldSummary(
        new long[TRAITS],
        sketch,
        new TreeSet<>(),
        new TreeSet<>(),
        new TreeMap<>(),
        new TreeMap<>());
  }

  public long count(Trait trait) {
    return counts[trait.ordinal()];
  }

  /** How many values were strings, numbers or booleans. */
  public long scalars() {
    return count(Trait.STRING) + count(Trait.NUMBER) + count(Trait.BOOLEAN);
  }

  public long containers() {
    return count(Trait.OBJECT) + count(Trait.LIST);
  }

  /** Whether at least half of the scalars have the trait. */
  public boolean mostly(Trait trait) {
    return count(trait) > 0 && 2 * count(trait) >= scalars() - count(Trait.PLACEHOLDER);
  }

  /** The elements of lists, and the members whose names are data. */
  public @Nullable FieldSummary each() {
    return others.get(EACH);
  }

  /** The names, if some members here have names that are data. */
  public @Nullable FieldSummary dataNames() {
    return others.containsKey(EACH) ? others.get(NAMES) : null;
  }

  /** The JSON that strings here hold. */
  public @Nullable FieldSummary inside() {
    return others.get(INSIDE);
  }

  /** How many different values there were, counting no further than 64. */
  public long distinct() {
    return Arrays.stream(sketch).filter(hash -> hash != Integer.MAX_VALUE).count();
  }

  /** A new shape, with the counts of both. */
  public FieldSummary plus(FieldSummary other) {
    FieldSummary sum = empty();
    sum.merge(this);
    sum.merge(other);
    return sum;
  }

  /** Whether most of the values here, by a sample, also occur at the other place. */
  public boolean liesWithin(FieldSummary other) {
    int limit = other.sketch[SKETCH_SIZE - 1];
    int[] sample =
        Arrays.stream(sketch).filter(hash -> hash <= limit && hash != Integer.MAX_VALUE).toArray();
    long shared =
        Arrays.stream(sample).filter(hash -> Arrays.binarySearch(other.sketch, hash) >= 0).count();
    return shared >= 2 && 2 * shared > sample.length;
  }

  void add(Trait trait, long amount) {
    counts[trait.ordinal()] += amount;
  }

  void addPlaceholder(String text) {
    add(Trait.PLACEHOLDER, 1);
    if (!text.isEmpty() && placeholders.size() < MOST_PLACEHOLDERS) {
      placeholders.add(text);
    }
  }

  /** Whether the values are made-up ids, but for a few words that come back. */
  public boolean hasWordsAmongIds() {
    long words = scalars() - count(Trait.OPAQUE) - count(Trait.PLACEHOLDER);
    return !oddOnes.isEmpty()
        && wantsOddOnes()
        && words > oddOnes.size()
        && count(Trait.OPAQUE) >= 2 * MOST_ODD_ONES;
  }

  boolean wantsOddOnes() {
    return oddOnes.size() < MOST_ODD_ONES;
  }

  void addHash(int hash) {
    int at = hash < sketch[SKETCH_SIZE - 1] ? -1 - Arrays.binarySearch(sketch, hash) : -1;
    if (at >= 0) {
      System.arraycopy(sketch, at, sketch, at + 1, SKETCH_SIZE - 1 - at);
      sketch[at] = hash;
    }
  }

  FieldSummary makeEach() {
    return others.computeIfAbsent(EACH, _ -> empty());
  }

  FieldSummary makeNames() {
    return others.computeIfAbsent(NAMES, _ -> empty());
  }

  FieldSummary makeInside() {
    return others.computeIfAbsent(INSIDE, _ -> empty());
  }

  /** How many shapes there are, from this one down. */
  int size() {
    return 1 + children().mapToInt(FieldSummary::size).sum();
  }

  int depth() {
    return children().mapToInt(child -> 1 + child.depth()).max().orElse(0);
  }

  /** Forgets what lies more than this many steps down. */
  void cutAt(int depth) {
    if (depth > 0) {
      children().forEach(child -> child.cutAt(depth - 1));
    } else if (!members.isEmpty() || !others.isEmpty()) {
      add(Trait.UNREAD, 1);
      members.clear();
      others.clear();
    }
  }

  private Stream<FieldSummary> children() {
    return Stream.concat(members.values().stream(), others.values().stream());
  }

  /** The shape for a name that is not among the members yet. */
  FieldSummary makeMember(String name) {
    if (members.size() == MOST_MEMBERS) {
      fold();
    }
    return count(Trait.MAP) > 0 || !TextGuesser.isFieldName(name)
        ? makeEach()
        : members.computeIfAbsent(name, _ -> empty());
  }

  /** Adds the other's counts to these. */
  void merge(FieldSummary other) {
    Arrays.setAll(counts, trait -> counts[trait] + other.counts[trait]);
    Arrays.stream(other.sketch).forEach(this::addHash);
    other.oddOnes.stream().takeWhile(_ -> wantsOddOnes()).forEach(oddOnes::add);
    other.placeholders.stream()
        .limit(Math.max(0, MOST_PLACEHOLDERS - placeholders.size()))
        .forEach(placeholders::add);
    if (count(Trait.MAP) > 0) {
      fold();
    }
    other.others.forEach((key, shape) -> others.computeIfAbsent(key, _ -> empty()).merge(shape));
    for (Map.Entry<String, FieldSummary> member : other.members.entrySet()) {
      FieldSummary known = members.get(member.getKey());
      (known != null ? known : makeMember(member.getKey())).merge(member.getValue());
    }
  }

  /**
   * Below here, takes an object for a map if each instance has few of its many names, or most names
   * are data.
   */
  void foldSparseMaps() {
    children().forEach(FieldSummary::foldIfSparse);
  }

  private void foldIfSparse() {
    long present = members.values().stream().mapToLong(member -> member.count(Trait.SEEN)).sum();
    boolean sparse =
        members.size() >= LEAST_NAMES_OF_A_MAP
            && members.size() * count(Trait.OBJECT) > 4 * present
            && members.values().stream()
                .allMatch(m -> 2 * m.count(Trait.SEEN) < count(Trait.OBJECT));
    boolean mostlyData =
        count(Trait.LIST) == 0 && dataNames() != null && makeEach().count(Trait.SEEN) > 2 * present;
    if (sparse || mostlyData) {
      fold();
    }
    foldSparseMaps();
  }

  private void fold() {
    add(Trait.MAP, 1);
    members.values().forEach(member -> makeEach().merge(member));
    members.clear();
  }
}
