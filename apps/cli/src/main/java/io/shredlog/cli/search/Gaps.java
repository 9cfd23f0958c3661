package io.shredlog.cli.search;

import io.shredlog.migration.api.ExportRoutes.Found;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What an export could not search. The members mean what they do in {@link Found}. */
public record Gaps(
    List<String> unsearchable,
    long unattributed,
    long lost,
    List<String> otherForms,
    boolean formsUnknown) {
  public static final Gaps NONE = new Gaps(List.of(), 0, 0, List.of(), false);

  private static final int MOST_FORMS_SHOWN = 20;

  static Gaps of(Found first) {
    List<String> forms = Objects.requireNonNullElse(first.otherForms(), List.of());
    return new Gaps(first.unsearchable(), 0, 0, forms, first.formsUnknown() != null);
  }

  Gaps counting(long moreUnattributed, long moreLost) {
    return new Gaps(
        unsearchable, unattributed + moreUnattributed, lost + moreLost, otherForms, formsUnknown);
  }

  /** With those of another pass, which has counted the same events. */
  public Gaps and(Gaps other) {
    return new Gaps(
        Stream.concat(unsearchable.stream(), other.unsearchable.stream()).distinct().toList(),
        Math.max(unattributed, other.unattributed),
        Math.max(lost, other.lost),
        Stream.concat(otherForms.stream(), other.otherForms.stream()).distinct().toList(),
        formsUnknown || other.formsUnknown);
  }

  /** What it means for a search for links, which lists other forms by itself. */
  public String describeForLinks() {
    var text = new StringBuilder();
    if (!unsearchable.isEmpty()) {
      text.append(
          "Not searched, for want of a policy: %s. So every link is unchecked.\n"
              .formatted(String.join(", ", unsearchable)));
    }
    if (lost > 0) {
      text.append(
          "%,d events have values that can't be read, and may hide a rival's claim. So every link is unchecked.\n"
              .formatted(lost));
    }
    if (unattributed > 0) {
      text.append(
          "No link is followed from %,d events that are quarantined or can't be attributed.\n"
              .formatted(unattributed));
    }
    if (formsUnknown) {
      text.append("Other forms of the ids were not all looked for. `shredlog erase` does that.\n");
    }
    return text.toString();
  }

  public String describe(List<String> ids) {
    var text = new StringBuilder();
    if (!unsearchable.isEmpty()) {
      text.append(
          "Not searched, for want of a policy: %s.\n".formatted(String.join(", ", unsearchable)));
    }
    for (String form : otherForms.stream().limit(MOST_FORMS_SHOWN).toList()) {
      text.append(
          "Not searched: another form of %s id, '%s'. If that is the same person, export it too.\n"
              .formatted(ids.size() == 1 ? "the" : "an", form));
    }
    if (otherForms.size() > MOST_FORMS_SHOWN) {
      text.append("`--json` lists all %,d other forms.\n".formatted(otherForms.size()));
    }
    if (formsUnknown) {
      text.append("A key shard is not answering, so other forms of the id go unnoticed.\n");
    }
    if (unattributed > 0) {
      text.append(
          "The policy cannot say whose %,d events are, wholly or in part, so those values are left out. See `shredlog quarantine list` and `shredlog findings list`.\n"
              .formatted(unattributed));
    }
    if (lost > 0) {
      text.append(
          "%,d other events have values whose key is lost, and those may have named %s.\n"
              .formatted(lost, ids.size() == 1 ? ids.getFirst() : "these people"));
    }
    return text.toString();
  }
}
