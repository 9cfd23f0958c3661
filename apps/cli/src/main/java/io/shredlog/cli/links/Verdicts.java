package io.shredlog.cli.links;

import io.shredlog.cli.links.Evidence.Claim;
import io.shredlog.cli.links.Evidence.Span;
import io.shredlog.cli.links.Family.Row;
import io.shredlog.cli.links.Leads.Lead;
import io.shredlog.cli.links.Leads.Way;
import io.shredlog.sealing.ids.PersonId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Says what is doubtful about each id that may be a person's.
 *
 * @param people those who were asked for
 * @param searched the ids for which the whole log has been read, with everyone's links
 * @param declared the links that policies declare now
 * @param mayMissRivals whether events that could not be read may show that an id is someone else's
 * @param mayMissAnyones whether they may have anyone's link, or show that they are active
 */
record Verdicts(
    Evidence evidence,
    Set<String> people,
    Set<String> searched,
    Set<String> declared,
    boolean isSweep,
    boolean mayMissRivals,
    boolean mayMissAnyones) {
  static final String UNCHECKED = "unchecked";

  private static final int MANY = 100;

  /** What programs write for want of an id, such as the advertising id of those who opted out. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)([^:]*:)?(null|nil|none|nan|undefined|unknown|anonymous|n/a|[0-]+|-1)");

  Family of(String person) {
    var leads = new Leads(evidence, person);
    var idsAt = new HashMap<String, Map<String, Integer>>();
    var rows = new ArrayList<Row>();
    for (Lead lead : leads.all()) {
      var doubts = new ArrayList<String>();
      if (lead.way() != Way.ASKED) {
        // A stand-in's claimants have rows of their own.
        long rivals =
            lead.way() != Way.CLAIM && leads.standsIn(lead.id()) ? 0 : rivalsFor(person, lead);
        if (rivals > 0) {
          doubts.add("shared:" + rivals);
        }
        addDoubts(person, lead, idsAt, doubts);
      }
      if (evidence.overlong().contains(lead.id()) || isUnchecked(lead, leads)) {
        doubts.add(UNCHECKED);
      }
      // A link may be from an earlier life of either end, and the id someone else's by now.
      if (lead.lives() > 0) {
        doubts.add("readmitted:" + lead.lives());
      }
      Span seen = evidence.seen().get(lead.id());
      rows.add(new Row(person, lead.id(), lead.through(), doubts, foundAt(lead), seen));
    }
    return new Family(rows, leads.unfollowed());
  }

  private boolean isUnchecked(Lead lead, Leads leads) {
    if (lead.way() == Way.ASKED) {
      return mayMissAnyones
          || !leads.unfollowed().isEmpty()
          || (isSweep && !leads.all().stream().map(Lead::id).allMatch(searched::contains));
    }
    return mayMissRivals
        || !searched.contains(lead.id())
        || leads.unfollowed().contains(lead.id())
        || (lead.way() == Way.CLAIM && timeOf(lead).isEmpty());
  }

  private void addDoubts(
      String person, Lead lead, Map<String, Map<String, Integer>> idsAt, List<String> doubts) {
    String id = lead.id();

    if (lead.way() == Way.CLAIM) {
      Span seen = evidence.seen().get(id);
      if (seen != null && timeOf(lead).filter(theirs -> !theirs.covers(seen)).isPresent()) {
        doubts.add("outside");
      }
      Map<String, Integer> counts = idsAt.computeIfAbsent(lead.through(), this::idsByLink);
      if (claimOf(lead).declared().keySet().stream()
          .anyMatch(link -> counts.getOrDefault(link, 0) > MANY)) {
        doubts.add("many");
      }
    }
    if (lead.way() == Way.CLAIMANT
        || (lead.way() == Way.CLAIM && !lead.through().equals(person))
        || evidence.linking().contains(id)) {
      doubts.add("chain");
    }
    if (people.contains(id)) {
      doubts.add("listed");
    }
    // Erasing the text 17.0 also erases 17, of whom the link says nothing.
    if (lead.way() == Way.FORM || new PersonId(id).forms().size() > 1) {
      doubts.add("form");
    }
    if (PLACEHOLDER.matcher(id).matches()) {
      doubts.add("placeholder");
    }
  }

  private long rivalsFor(String person, Lead lead) {
    return evidence.claimantsOf(lead.id()).stream()
        .filter(by -> !by.equals(person) && !by.equals(lead.through()))
        .count();
  }

  private Map<String, Integer> idsByLink(String claimant) {
    var counts = new HashMap<String, Integer>();
    evidence.claimsOf(claimant).values().stream()
        .flatMap(claim -> claim.declared().keySet().stream())
        .forEach(link -> counts.merge(link, 1, Integer::sum));
    return counts;
  }

  private Claim claimOf(Lead lead) {
    return Objects.requireNonNull(evidence.claimsOf(lead.through()).get(lead.id()));
  }

  /** When a claimed id is the claimant's. An amendment may have taken its links back. */
  private Optional<Span> timeOf(Lead lead) {
    return claimOf(lead).declared().entrySet().stream()
        .filter(link -> declared.contains(link.getKey()))
        .map(Map.Entry::getValue)
        .reduce(Span::and);
  }

  private String foundAt(Lead lead) {
    return switch (lead.way()) {
      case ASKED -> "asked for";
      case CLAIM -> claimOf(lead).declared().firstKey();
      case FORM -> "another form of an id";
      case CLAIMANT -> "it claims the person";
    };
  }
}
