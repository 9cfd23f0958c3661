package io.shredlog.sealing;

import io.shredlog.sealing.policy.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of one masked event's wildcard bindings may have been the same before a name was erased. A
 * key that two maps share links an id in one to values in the other, and its placeholders don't.
 *
 * <p>Names and bindings are the numbers that {@link EventPeople} gives them, where an erased name's
 * is negative. Bindings are compared by the maps that their names are in, since those are few.
 */
final class ErasedLinks {
  /** The keys of one of the policy's maps, and the role that owns them, if any does. */
  private record KeysAt(String path, int role) {}

  private record Name(boolean isErased, Set<KeysAt> maps) {
    /** Stands for a list's element. */
    static final Name NONE = new Name(false, Set.of());

    /**
     * Two keys of one map differ. So do two of one owner's, if only one is erased. And if the role
     * owned that one, whatever it linked went with it.
     */
    boolean mayHaveBeen(Name other, int role) {
      if (!(isErased || other.isErased) || !Collections.disjoint(maps, other.maps)) {
        return false;
      }
      return isErased == other.isErased
          || (Collections.disjoint(owners(), other.owners())
              && !(isErased ? this : other).owners().contains(role));
    }

    private List<Integer> owners() {
      return maps.stream().map(KeysAt::role).filter(role -> role >= 0).toList();
    }
  }

  private final List<@Nullable Place> trail = new ArrayList<>();
  private final Map<Integer, Name> names = new HashMap<>();
  private final Map<Integer, List<Name>> bindings = new HashMap<>();
  private final Map<Integer, Map<List<Name>, Integer>> bestRanksByRole = new HashMap<>();

  void moved(int depth, Place place) {
    while (trail.size() <= depth) {
      trail.add(null);
    }
    trail.set(depth, place);
  }

  /** Notes the names on the trail at those depths. A list's element has the name 0. */
  void bind(int binding, int[] depths, int[] namesOnTrail) {
    var bound = new ArrayList<Name>();
    for (int depth : depths) {
      Place place = depth < trail.size() ? trail.get(depth) : null;
      if (place != null && namesOnTrail[depth] != 0) {
        Name name =
            names.computeIfAbsent(namesOnTrail[depth], n -> new Name(n < 0, new HashSet<>()));
        name.maps.add(new KeysAt(place.path(), place.name().role()));
        bound.add(name);
      } else {
        bound.add(Name.NONE);
      }
    }
    bindings.put(binding, bound);
  }

  /** Notes that a binding has an id of that rank. Call it only once every binding is known. */
  void offer(int role, int binding, int rank) {
    bestRanksByRole.computeIfAbsent(role, _ -> new HashMap<>()).merge(of(binding), rank, Math::min);
  }

  /** Whether a binding may have been one with another that has a better id for the role. */
  boolean mayBeOutranked(int role, int binding, int rank) {
    return bestRanksByRole.getOrDefault(role, Map.of()).entrySet().stream()
        .anyMatch(
            other -> other.getValue() < rank && mayHaveBeenOne(of(binding), other.getKey(), role));
  }

  private List<Name> of(int binding) {
    return bindings.getOrDefault(binding, List.of());
  }

  private static boolean mayHaveBeenOne(List<Name> one, List<Name> other, int role) {
    boolean anyLink = false;
    for (int nth = 0; nth < Math.min(one.size(), other.size()); nth++) {
      if (one.get(nth).equals(Name.NONE) != other.get(nth).equals(Name.NONE)) {
        return false;
      }
      anyLink |= one.get(nth).mayHaveBeen(other.get(nth), role);
    }
    return anyLink;
  }
}
