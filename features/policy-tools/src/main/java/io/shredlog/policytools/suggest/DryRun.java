package io.shredlog.policytools.suggest;

import io.shredlog.policytools.check.CheckReport;
import io.shredlog.policytools.check.IdWarning;
import io.shredlog.policytools.survey.Survey.FindingCount;
import io.shredlog.sealing.Finding.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What trying a draft's rules on history adds to the draft.
 *
 * @param quarantines whether the draft keeps events that can't be attributed
 */
record DryRun(boolean quarantines, List<String> guesses) {
  /** The draft to try quarantines, so that its check shows what that would keep. */
  static final DryRun NOT_YET = new DryRun(true, List.of());

  static DryRun of(CheckReport report, Optional<String> breach) {
    var guesses = new ArrayList<>(report.idWarnings().stream().map(IdWarning::message).toList());
    breach.ifPresent(guesses::add);
    List<FindingCount> kept =
        report.findings().stream()
            .filter(found -> found.quarantined() && found.reason() != Reason.UNKNOWN_SCHEMA)
            .toList();
    for (boolean damaged : List.of(true, false)) {
      List<FindingCount> these =
          kept.stream().filter(found -> found.reason().isDamage() == damaged).toList();
      if (!these.isEmpty()) {
        guesses.add(
            "unattributed: %s: %s, such as %d:%d"
                .formatted(
                    (damaged ? Doubt.KEEPS_DAMAGE : Doubt.KEEPS_THE_NAMELESS).text,
                    DraftText.count(these.stream().mapToLong(FindingCount::events).sum()),
                    these.getFirst().partition(),
                    these.getFirst().offset()));
      }
    }
    return new DryRun(!kept.isEmpty(), guesses);
  }
}
