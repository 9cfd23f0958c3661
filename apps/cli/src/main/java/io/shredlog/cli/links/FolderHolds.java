package io.shredlog.cli.links;

import static java.util.stream.Collectors.toSet;

import io.shredlog.cli.search.SearchPass;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.IdParts;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The holds that one folder has placed, since a verdict may change after its hold.
 *
 * <p>The ledger has one hold for an id and a reference. So where the matter holds an id already,
 * the folder holds it under a reference of its own, and each release lifts only its own hold.
 *
 * @param ids by the ledger's reference
 * @param ownRefs by matter. Release 0.6.0 wrote none.
 * @param unshared the matters that were first held since, and so share no hold with another folder
 */
record FolderHolds(
    Map<String, Set<String>> ids,
    @Nullable Map<String, String> ownRefs,
    @Nullable Set<String> unshared) {
  /** Leaves room in a reference for what is added. */
  private static final int LONGEST_STEM = 190;

  FolderHolds {
    ownRefs = Objects.requireNonNullElseGet(ownRefs, HashMap::new);
    unshared = Objects.requireNonNullElseGet(unshared, HashSet::new);
  }

  static FolderHolds none() {
    return new FolderHolds(new HashMap<>(), null, null);
  }

  /** Notes these ids for a matter, and returns them by the reference to hold them under. */
  Map<String, List<String>> add(String matter, List<String> wanted, SearchPass.Cluster cluster) {
    Set<String> noted = of(matter);
    List<String> more = wanted.stream().filter(id -> !noted.contains(id)).toList();
    Set<String> taken = heldAlready(matter, more, cluster);
    if (!knows(matter)) {
      ids.put(matter, new HashSet<>());
      Objects.requireNonNull(unshared).add(matter);
    }
    for (String id : more) {
      String ref = taken.contains(id) ? ownRef(matter) : matter;
      ids.computeIfAbsent(ref, _ -> new HashSet<>()).add(id);
    }
    return byRef(matter, Set.copyOf(wanted)::contains);
  }

  /**
   * Release 0.6.0 let two folders take one hold for their own. So of its holds, these are the ids
   * that someone else claims whom the matter still holds.
   */
  Set<String> maybeAnothers(String matter, Evidence evidence, SearchPass.Cluster cluster) {
    if (Objects.requireNonNull(unshared).contains(matter)) {
      return Set.of();
    }
    Set<String> noted = of(matter);
    List<String> rivals =
        noted.stream()
            .flatMap(id -> evidence.claimantsOf(id).stream())
            .filter(rival -> !rival.equals(Evidence.SOMEONE) && !noted.contains(rival))
            .distinct()
            .toList();
    Set<String> held = heldAlready(matter, rivals, cluster);
    return ids.getOrDefault(matter, Set.of()).stream()
        .filter(id -> evidence.claimantsOf(id).stream().anyMatch(held::contains))
        .collect(toSet());
  }

  /** It may also give some that only another matter holds. */
  private static Set<String> heldAlready(
      String matter, List<String> ids, SearchPass.Cluster cluster) {
    return IdParts.of(ids, IdParts.A_COMMAND).stream()
        .filter(some -> !some.isEmpty())
        .map(ErasureRoutes.Ids::new)
        .filter(some -> cluster.call(ErasureRoutes.HOLD_SHOW, some).refs().contains(matter))
        .flatMap(some -> cluster.call(ErasureRoutes.SHOW, some).people().stream())
        .filter(ErasureRoutes.Person::held)
        .map(ErasureRoutes.Person::id)
        .collect(toSet());
  }

  private String ownRef(String matter) {
    String stem = matter.substring(0, Math.min(matter.length(), LONGEST_STEM));
    return Objects.requireNonNull(ownRefs)
        .computeIfAbsent(matter, _ -> "%s/%.8s".formatted(stem, UUID.randomUUID()));
  }

  private Stream<String> refsOf(String matter) {
    return Stream.of(matter, Objects.requireNonNull(ownRefs).get(matter)).filter(ids::containsKey);
  }

  boolean knows(String matter) {
    return ids.containsKey(matter);
  }

  Set<String> of(String matter) {
    return refsOf(matter).map(ids::get).flatMap(Set::stream).collect(toSet());
  }

  Set<String> ofEveryMatter() {
    return ids.values().stream().flatMap(Set::stream).collect(toSet());
  }

  /** Some of a matter's ids, by the reference that they are held under. */
  Map<String, List<String>> byRef(String matter, Predicate<String> wanted) {
    var some = new LinkedHashMap<String, List<String>>();
    refsOf(matter)
        .forEach(
            ref ->
                some.put(
                    ref,
                    ids.getOrDefault(ref, Set.of()).stream().filter(wanted).sorted().toList()));
    some.values().removeIf(List::isEmpty);
    return some;
  }

  /** A later hold under that reference is not this folder's. */
  void released(String ref, Collection<String> free) {
    free.forEach(ids.getOrDefault(ref, new HashSet<>())::remove);
  }
}
