package io.shredlog.cli.links;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Whom to act on as of one look at the log, and a quick way to learn whether that still holds. */
public final class Look {
  private final Selection chosen;
  private final LinkSearch search;

  /** In a sweep, an event under any of a person's ids counts, whatever its verdict. */
  private final Map<String, List<String>> sweptIds;

  Look(Selection chosen, LinkSearch search, Review review) {
    this.chosen = chosen;
    this.search = search;
    sweptIds =
        review.people.stream()
            .filter(_ -> search.isSweep())
            .map(Review.Person::family)
            .collect(toMap(Family::person, Family::ids));
  }

  public Selection chosen() {
    return chosen;
  }

  /** Those of some people about whom the log may have news since. It changes no file. */
  public Set<String> stirred(Selection some) throws IOException {
    Set<String> ids = search.stirred(some.people().stream().map(this::watched));
    return some.people().stream()
        .filter(person -> watched(person).stream().anyMatch(ids::contains))
        .map(Selection.Person::person)
        .collect(toSet());
  }

  private List<String> watched(Selection.Person person) {
    return sweptIds.getOrDefault(person.person(), person.ids());
  }
}
