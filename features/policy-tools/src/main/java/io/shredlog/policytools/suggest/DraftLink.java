package io.shredlog.policytools.suggest;

import io.shredlog.env.Refusal;
import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.IdWarning;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A guess for {@code also_known_as}.
 *
 * @param sealsId whether the person's id is taken off {@code clear}, so that the link goes with
 *     them
 */
record DraftLink(IdWarning.Link link, boolean sealsId) {
  /**
   * Those that a check has noticed, and that the policy can have.
   *
   * @param draft writes the policy with some links
   */
  static List<DraftLink> of(CheckReport report, Function<List<DraftLink>, String> draft) {
    return report.idWarnings().stream()
        .flatMap(warning -> Stream.ofNullable(warning.links()).flatMap(List::stream))
        .distinct()
        .flatMap(
            link ->
                // A sealed record key would change which events a sealed consumer can group.
                Stream.of(
                        new DraftLink(link, false),
                        new DraftLink(link, link.person().startsWith("$")))
                    .filter(way -> isValid(draft.apply(List.of(way))))
                    .limit(1))
        .toList();
  }

  private static boolean isValid(String policy) {
    try {
      Policy.parse(policy);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  boolean isOf(String type, Person person) {
    return link.type().equals(type) && link.person().equals(person.id().toString());
  }

  /** Its line in the list of guesses. */
  String guess() {
    return "%s: This is drafted under also_known_as%s. Keep it only if the id is verified, and is one person's alone: %s"
        .formatted(link.type(), sealsId ? ", which seals " + link.person() : "", link.id());
  }
}
