package io.shredlog.partitions.pages;

import io.shredlog.records.EventBatch;
import io.shredlog.sealing.Form;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.Opening;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.StreamRules;
import java.util.stream.IntStream;

/**
 * Masks a page for a reader who may not open its quarantined events. A newer policy may find an
 * erased person's id in just the part that is withheld, so the page is masked whole, and that part
 * is taken out last.
 */
final class Withholding {
  /** The page as it opens for that reader. */
  final EventBatch withheld = new EventBatch();

  private final StreamRules sealedBy;

  Withholding(StreamRules sealedBy) {
    this.sealedBy = sealedBy;
  }

  static boolean isNeeded(EventBatch sealed) {
    return IntStream.range(0, sealed.count())
        .anyMatch(event -> Opening.isQuarantined(sealed, event));
  }

  /** Appends masked events, less what their plan finds nobody to own. */
  static void withholdFindings(SealPlan plan, EventBatch masked, EventBatch out) {
    var again = new SealPlan();
    var one = new EventBatch();
    for (int event = 0; event < masked.count(); event++) {
      if (plan.nameless(event) || plan.mayHideSomeone(event)) {
        one.clear().add(masked, event);
        again.scan(plan.rules(), one, Form.MASKED, new KeyBatch());
        again.withhold(0, out);
      } else {
        out.add(masked, event);
      }
    }
  }

  /** Appends what the reader gets, given the newer policy's plan of the page as it opens whole. */
  void mask(SealPlan newer, EventBatch whole, EventBatch out) {
    var masked = new EventBatch();
    newer.mask(masked);
    var older = new SealPlan();
    var one = new EventBatch();
    for (int event = 0; event < whole.count(); event++) {
      if (whole.sameBody(event, masked, event)) {
        out.add(withheld, event);
      } else if (whole.sameBody(event, withheld, event)) {
        out.add(masked, event);
      } else {
        one.clear().add(masked, event);
        older.scan(sealedBy, one, Form.MASKED, new KeyBatch());
        older.withhold(0, out);
      }
    }
  }
}
