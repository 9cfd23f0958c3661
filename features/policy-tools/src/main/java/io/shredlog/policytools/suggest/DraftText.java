package io.shredlog.policytools.suggest;

import io.shredlog.policytools.evidence.Field;
import io.shredlog.policytools.survey.Survey.Sample;
import io.shredlog.policytools.survey.Trait;
import io.shredlog.schemas.MissingSchemas;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a draft as YAML. */
final class DraftText {
  private static final Pattern PLAIN_SCALAR = Pattern.compile("(?!(?i:null)$)[\\w$][\\w.$-]*");
  private static final String PREFACE =
      """
      # Drafted from the data. Before using it:
      # - read each `clear` list: those fields stay readable after an erasure;
      # - add a `kind` to people whose ids are a series of their own;
      # - run `shredlog policy check`.
      version: 2
      """;
  private static final String UNSURE =
      """
      # These are guesses. Correct the rules below, and then delete this list.
      # Until it is gone, no stream takes the policy.
      unsure:
      """;

  private final StringBuilder yaml = new StringBuilder(PREFACE);

  private final List<DraftLink> links;

  private DraftText(List<DraftLink> links) {
    this.links = links;
  }

  /** Takes the events that have no type and got no rules, if there are any. */
  static String of(
      List<String> typePaths,
      List<EntityDraft> drafts,
      @Nullable Sample untyped,
      List<String> unknownSchemas,
      DryRun tried,
      List<DraftLink> links) {
    var text = new DraftText(links);
    text.unsure(drafts, untyped, unknownSchemas, tried);
    if (!typePaths.isEmpty()) {
      text.line("type: " + oneOrList(typePaths));
    }
    text.line("entities:");
    drafts.forEach(draft -> text.entity(draft, typePaths.contains(FieldPath.SCHEMA.toString())));
    var notIds = new TreeSet<String>();
    drafts.stream()
        .flatMap(draft -> draft.people.stream())
        .flatMap(person -> person.ids.stream())
        .forEach(id -> notIds.addAll(id.shape().placeholders()));
    if (!notIds.isEmpty()) {
      text.line("not_ids: " + list(notIds));
    }
    if (untyped != null) {
      text.line("# Not JSON, or with no type: " + count(untyped.events()));
    }
    text.line("unattributed: " + (tried.quarantines() ? "quarantine-history" : "refuse"));
    return text.yaml.toString();
  }

  private void unsure(
      List<EntityDraft> drafts,
      @Nullable Sample untyped,
      List<String> unknownSchemas,
      DryRun tried) {
    var lines = new ArrayList<String>();
    if (!unknownSchemas.isEmpty()) {
      lines.add(
          "Some events seem to name a schema. "
              + MissingSchemas.lacking(unknownSchemas)
              + " Then draft again.");
    }
    drafts.forEach(draft -> lines.addAll(draft.doubts.lines(draft.events.type())));
    if (untyped != null && untyped.value().count(Trait.BINARY) > 0) {
      var doubts = new Doubts();
      doubts.add(Doubt.UNREADABLE, "the values that are not JSON");
      lines.addAll(doubts.lines(Policy.UNKNOWN_TYPE));
    }
    lines.addAll(tried.guesses());
    links.forEach(link -> lines.add(link.guess()));
    yaml.append(lines.isEmpty() ? "" : UNSURE);
    lines.forEach(line -> line("  - " + scalar(line)));
  }

  private void entity(EntityDraft draft, boolean typedBySchema) {
    Events events = draft.events;
    boolean counted = !events.type().equals(Policy.NO_VALUE);
    line("  " + scalar(events.type()) + (counted ? ": # " + count(events.sample().events()) : ":"));
    long notJson = events.sample().value().count(Trait.NOT_JSON);
    if (notJson > 0 && events.isJson()) {
      line("    # Not JSON: " + count(notJson));
    }
    var clear = new ArrayList<>(draft.clear);
    for (Person person : draft.people) {
      if (links.stream().anyMatch(link -> link.isOf(events.type(), person) && link.sealsId())) {
        person.ids.stream().filter(id -> !id.isInKey()).forEach(id -> clear.remove(id.toString()));
      }
    }
    line("    clear: " + list(clear));
    yaml.append(draft.people.isEmpty() ? "" : "    people:\n");
    for (Person person : draft.people) {
      line("      - id: " + oneOrList(person.ids.stream().map(Field::toString).toList()));
      person.binaryForm(typedBySchema).ifPresent(form -> line("        as: " + form));
      if (!person.owns.isEmpty()) {
        line("        owns: " + list(person.owns));
      }
      List<String> others =
          links.stream()
              .filter(link -> link.isOf(events.type(), person))
              .map(DraftLink::link)
              .map(
                  link ->
                      "{id: " + scalar(link.id()) + (link.forever() ? ", within: forever}" : "}"))
              .toList();
      if (!others.isEmpty()) {
        line("        also_known_as: [" + String.join(", ", others) + "]");
      }
    }
  }

  static String count(long events) {
    return String.format(Locale.ROOT, "%,d event%s", events, events == 1 ? "" : "s");
  }

  private void line(String text) {
    yaml.append(text).append('\n');
  }

  private static String oneOrList(List<String> items) {
    return items.size() == 1 ? scalar(items.getFirst()) : list(items);
  }

  private static String list(Collection<String> items) {
    return items.stream().map(DraftText::scalar).collect(Collectors.joining(", ", "[", "]"));
  }

  private static String scalar(String text) {
    if (PLAIN_SCALAR.matcher(text).matches()) {
      return text;
    }
    var quoted = new StringBuilder();
    JsonText.quote(text, quoted);
    return quoted.toString();
  }
}
