package io.shredlog.cli.links;

import io.shredlog.cli.links.Evidence.Claim;
import io.shredlog.cli.links.Evidence.Span;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says which ids may be a person's, and what is doubtful about each.
 *
 * @param people those who were asked for
 * @param checked the ids for which everyone's links have been read
 * @param declared the links that policies declare now
 * @param mayMissAnyones whether events that could not be read may have anyone's link, or show that
 *     they are active
 */
record Verdicts(
    Evidence evidence,
    Set<String> people,
    Set<String> checked,
    Set<String> declared,
    boolean mayMissAnyones) {
  static final String UNCHECKED = "unchecked";

  private static final int MANY = 100;

  /**
   * One id that may be a person's.
   *
   * @param doubts words, some with a count that makes one more rival or life a new doubt
   * @param foundAt the policy's link, or how else it came up
   */
  record Row(String person, String id, List<String> doubts, String foundAt, @Nullable Span seen) {
    boolean isOwn() {
      return id.equals(person);
    }
  }

  /** The first is the id that was asked for. */
  List<Row> of(String person) {
    var rows = new LinkedHashMap<String, Row>();
    add(
        rows,
        person,
        person,
        mayMissAnyones || evidence.overlong().contains(person)
            ? withLives(UNCHECKED, person, person)
            : readmitted(person, person),
        "asked for");

    Map<String, Claim> claims = evidence.claimsOf(person);
    var idsAt = new HashMap<String, Integer>();
    claims.values().stream()
        .flatMap(claim -> claim.declared().keySet().stream())
        .forEach(link -> idsAt.merge(link, 1, Integer::sum));
    claims.forEach(
        (id, claim) ->
            add(rows, person, id, doubts(person, id, claim, idsAt), claim.declared().firstKey()));

    for (String id : List.copyOf(rows.keySet())) {
      for (String form : evidence.formsOf(id)) {
        add(rows, person, form, withLives("form", person, form), "another form of an id");
      }
    }
    for (String id : evidence.claimantsOf(person)) {
      if (!id.equals(Evidence.SOMEONE)) {
        add(rows, person, id, withLives("chain", person, id), "it claims the person");
      }
    }
    return List.copyOf(rows.values());
  }

  private void add(
      Map<String, Row> rows, String person, String id, List<String> doubts, String at) {
    rows.putIfAbsent(id, new Row(person, id, doubts, at, evidence.seen().get(id)));
  }

  private List<String> doubts(String person, String id, Claim claim, Map<String, Integer> idsAt) {
    var doubts = new ArrayList<String>();
    long rivals = evidence.claimantsOf(id).stream().filter(by -> !by.equals(person)).count();
    if (rivals > 0) {
      doubts.add("shared:" + rivals);
    }
    Span seen = evidence.seen().get(id);
    // An amendment may have taken a link back since it was found.
    Optional<Span> theirs =
        claim.declared().entrySet().stream()
            .filter(link -> declared.contains(link.getKey()))
            .map(Map.Entry::getValue)
            .reduce(Span::and);
    if (seen != null && theirs.isPresent() && !theirs.get().covers(seen)) {
      doubts.add("outside");
    }
    if (claim.declared().keySet().stream().anyMatch(link -> idsAt.getOrDefault(link, 0) > MANY)) {
      doubts.add("many");
    }
    if (evidence.linking().contains(id)) {
      doubts.add("chain");
    }
    if (people.contains(id)) {
      doubts.add("listed");
    }
    // Erasing the text 17.0 also erases 17, of whom the link says nothing.
    if (new PersonId(id).forms().size() > 1) {
      doubts.add("form");
    }
    if (!checked.contains(id) || theirs.isEmpty()) {
      doubts.add(UNCHECKED);
    }
    doubts.addAll(readmitted(person, id));
    return doubts;
  }

  private List<String> withLives(String doubt, String person, String id) {
    var doubts = new ArrayList<>(List.of(doubt));
    doubts.addAll(readmitted(person, id));
    return doubts;
  }

  /** A link may be from an earlier life of either end, and the id someone else's by now. */
  private List<String> readmitted(String person, String id) {
    Map<String, Integer> lives = evidence.readmitted();
    int times = lives.getOrDefault(person, 0) + (id.equals(person) ? 0 : lives.getOrDefault(id, 0));
    return times == 0 ? List.of() : List.of("readmitted:" + times);
  }
}
