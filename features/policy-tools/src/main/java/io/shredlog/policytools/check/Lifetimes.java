package io.shredlog.policytools.check;

import io.shredlog.policytools.evidence.Evidence.Moment;
import io.shredlog.policytools.evidence.Tie;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/** When each sampled id was in use, which shows where one has taken over from another. */
final class Lifetimes {
  /** Two ids with so many events each fail to interleave by chance once in 35 times. */
  private static final int TELLING_EVENTS = 4;

  private static final int TELLING_LINKS = 5;

  /** An event that has two ids. */
  record Link(int one, int other, Moment at) {
    Link reversed() {
      return new Link(other, one, at);
    }
  }

  private final Map<Integer, NavigableSet<Moment>> moments = new HashMap<>();

  Lifetimes(List<Role> roles) {
    for (Role role : roles) {
      role.evidence.forEachNaming(
          role.ids, (id, at) -> moments.computeIfAbsent(id, _ -> new TreeSet<>()).add(at));
    }
  }

  /** Whether most of these pairs, of those with enough events, were used one after the other. */
  boolean followEachOther(Collection<Link> links) {
    List<Link> telling =
        links.stream()
            .filter(link -> Math.min(of(link.one).size(), of(link.other).size()) >= TELLING_EVENTS)
            .toList();
    long apart = count(telling, link -> precedes(link) || precedes(link.reversed()));
    return apart >= Tie.ENOUGH && 2 * apart > telling.size();
  }

  /** Whether the ids on one side were used only until these events, and the others went on. */
  boolean handOver(List<Link> links) {
    return endsOne(links) || endsOne(links.stream().map(Link::reversed).toList());
  }

  private boolean endsOne(List<Link> all) {
    List<Link> links =
        all.stream().filter(link -> of(link.one).headSet(link.at).size() > 1).toList();
    long ended = count(links, link -> of(link.one).higher(link.at) == null);
    // A few agents go on after each of their many customers, and have taken over from none.
    long wentOn =
        links.stream()
            .filter(link -> of(link.other).higher(link.at) != null)
            .map(Link::other)
            .distinct()
            .count();
    return ended >= TELLING_LINKS && 10 * ended >= 9L * links.size() && 4 * wentOn >= 3 * ended;
  }

  private boolean precedes(Link link) {
    return of(link.other).first().isAfter(of(link.one).last());
  }

  private NavigableSet<Moment> of(int id) {
    return moments.getOrDefault(id, Collections.emptyNavigableSet());
  }

  private static long count(List<Link> links, Predicate<Link> test) {
    return links.stream().filter(test).count();
  }
}
