package io.shredlog.policies.suggest;

import io.shredlog.policies.survey.Shape;
import io.shredlog.policies.survey.Survey;
import io.shredlog.policies.survey.Survey.Sample;
import io.shredlog.policies.survey.Trait;
import io.shredlog.runtime.Refusal;
import io.shredlog.sealing.Policy;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.policy.FieldPath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Drafts a policy from a survey, erring toward sealing. A person must review what it writes. */
public final class Drafter {
  private static final Pattern PLAIN_SCALAR = Pattern.compile("[\\w$][\\w.$-]*");
  private static final String PREFACE =
      """
      # Drafted from field names and the look of values. Before using it:
      # - read each `clear` list: those fields stay readable after an erasure;
      # - settle each CHECK comment, and add a `kind` to people whose ids are a series of their own;
      # - run `shredlog policy check`.
      """;

  private Drafter() {}

  /** Where the entity type seems to be, in a survey that was made without one. */
  public static @Nullable FieldPath guessTypePath(Survey survey) {
    Sample all = survey.types().get(Survey.ONLY_TYPE);
    if (all == null) {
      return null;
    }
    return EntityDraft.fieldsOf(all, true)
        .filter(
            field ->
                field.wildcards() == 0 && field.path().steps().size() <= 2 && typeRank(field) >= 0)
        .filter(field -> 2 * field.shape().scalars() > all.events() && !field.hasPersonalValues())
        .min(
            Comparator.comparingLong((Field field) -> -10 * field.shape().scalars() / all.events())
                .thenComparingInt(field -> field.path().steps().size())
                .thenComparingInt(Drafter::typeRank))
        .map(Field::path)
        .orElse(null);
  }

  private static int typeRank(Field field) {
    return Words.TYPE_FIELDS.indexOf(String.join(" ", field.words()));
  }

  /** The policy's YAML, for a survey that was made with this type's path. */
  public static String draft(Survey survey, @Nullable FieldPath typePath) {
    var types = new ArrayList<>(survey.types().keySet());
    Sample unknown = survey.types().get(Policy.UNKNOWN_TYPE);
    types.remove(Policy.UNKNOWN_TYPE);
    if (types.stream().allMatch(Policy.NO_VALUE::equals)) {
      throw Refusal.invalid(
          "No event has a type to draft rules for. Load some events, or give --type.");
    }
    List<Shape> knownIds = knownIds(survey);
    var notIds = new TreeSet<String>();
    var yaml = new StringBuilder(PREFACE);
    yaml.append(typePath == null ? "" : "type: " + scalar(typePath.toString()) + "\n")
        .append("entities:\n");
    survey
        .types()
        .forEach(
            (type, sample) -> {
              if (types.contains(type)) {
                var draft = new EntityDraft(type, sample, typePath, knownIds);
                write(type, sample, draft, yaml);
                draft.people.forEach(
                    person -> person.ids().forEach(id -> notIds.addAll(id.shape().placeholders())));
              }
            });
    if (!notIds.isEmpty()) {
      yaml.append("not_ids: ").append(list(notIds)).append('\n');
    }
    if (unknown != null) {
      yaml.append(
          String.format(
              Locale.ROOT,
              "# CHECK: %,d events are not JSON or have no type.\n",
              unknown.events()));
    }
    return yaml.append(
            "unattributed: quarantine # Or refuse, once `policy check` has no findings.\n")
        .toString();
  }

  private static List<Shape> knownIds(Survey survey) {
    return survey.types().entrySet().stream()
        .flatMap(
            type ->
                EntityDraft.fieldsOf(type.getValue(), true)
                    .filter(field -> Person.soundsLikeId(type.getKey(), field)))
        .map(Field::shape)
        .toList();
  }

  private static void write(String type, Sample sample, EntityDraft draft, StringBuilder yaml) {
    yaml.append(String.format(Locale.ROOT, "  %s: # %,d events\n", scalar(type), sample.events()));
    draft.notes.forEach(note -> yaml.append("    # CHECK: ").append(note).append('\n'));
    long notJson = sample.value().count(Trait.NOT_JSON);
    if (notJson > 0 && 2 * notJson <= sample.value().count(Trait.SEEN)) {
      yaml.append(String.format(Locale.ROOT, "    # CHECK: %,d values are not JSON.\n", notJson));
    }
    if (!draft.undecided.isEmpty()) {
      yaml.append("    # CHECK: whose are these? Put each under `clear` or `owns`: ")
          .append(list(draft.undecided))
          .append('\n');
    }
    yaml.append("    clear: ").append(list(draft.clear)).append('\n');
    yaml.append(draft.people.isEmpty() ? "" : "    people:\n");
    for (Person person : draft.people) {
      List<String> ids = person.ids().stream().map(Field::toString).toList();
      yaml.append("      - id: ")
          .append(ids.size() == 1 ? scalar(ids.getFirst()) : list(ids))
          .append('\n');
      yaml.append(person.owns().isEmpty() ? "" : "        owns: " + list(person.owns()) + "\n");
    }
  }

  private static String list(Collection<String> items) {
    return items.stream().map(Drafter::scalar).collect(Collectors.joining(", ", "[", "]"));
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
