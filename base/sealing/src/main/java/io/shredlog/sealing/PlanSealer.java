package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch.Outcome;
import io.shredlog.sealing.block.Cuts;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Writes the stored form of a plan's events: by its program if an event has one. */
final class PlanSealer {
  private final SealPlan plan;
  private final Verdicts verdicts;
  private final PersonalSpans holes;
  private final EventRewriter editor;
  private final IntRows keyEntries;
  private final EnvelopeWriter envelopes;
  private final ProgramWriter writer;

  PlanSealer(SealPlan plan, EventRewriter editor, IntRows keyEntries) {
    this.plan = plan;
    this.verdicts = plan.verdicts;
    this.holes = plan.holes;
    this.editor = editor;
    this.keyEntries = keyEntries;
    this.envelopes = new EnvelopeWriter(holes);
    this.writer = new ProgramWriter(envelopes.cipher, holes, keyEntries);
  }

  /** Returns how many events lost values. If masked, they lose what is unattributed too. */
  int sealAll(RandomGenerator entropy, EventBatch out, boolean masked, Cuts cuts) {
    entropy.nextBytes(envelopes.cipher.nonce);
    int lost = 0;
    for (int event = 0; event < plan.count(); event++) {
      boolean anyErased = plan.anyErased(event, true);
      SealedLayout layout =
          plan.keys().keysWereLost() ? null : plan.masker.layoutOf(event, anyErased);
      if (layout != null) {
        run(layout, event, out, cuts);
      } else {
        boolean dropsShared =
            masked && (verdicts.refused.get(event) || verdicts.underQuarantineKey.get(event));
        sealEvent(event, anyErased || dropsShared, out);
      }
      lost += anyErased && plan.losesValues(event) ? 1 : 0;
    }
    return lost;
  }

  private void run(SealedLayout layout, int event, EventBatch out, Cuts cuts) {
    EventBatch events = plan.events();
    plan.visit(event);
    writer.begin(plan.editedFrom, plan.firstPerson(event));
    int ciphertext = writer.write(layout, events, event, plan.keys(), out.beginEvent());
    out.endEvent(events.offset(event), events.timestamp(event));
    out.markOpaqueTail(ciphertext);
    if (plan.programs.hasFit(event)) {
      writer.describe(out.count() - 1, layout, cuts);
      plan.programs.addLengths(event, layout.stencil(), cuts);
    }
  }

  private void sealEvent(int event, boolean anyErased, EventBatch out) {
    plan.masker.blankAll(event, anyErased);
    EventBatch events = plan.events();
    boolean marksPart =
        verdicts.partlyQuarantined.get(event)
            && plan.outcome(plan.firstPerson(event + 1) - 1) == Outcome.LIVE;
    boolean quarantined =
        marksPart
            || (verdicts.underQuarantineKey.get(event) && !anyErased)
            || (verdicts.staysQuarantined.get(event) && storesAny(event, anyErased));
    Bytes body = out.beginEvent();

    editor.write(plan.type(event), quarantined ? 2 : 1, body);
    if (quarantined) {
      EventRewriter.putHeader(OwnHeaders.QUARANTINED, marksPart ? OwnHeaders.PARTLY : "true", body);
    }
    fillEnvelopes(event, anyErased, marksPart);
    int ciphertext =
        envelopes.write(
            plan.type(event),
            events.bytes(),
            plan.keys(),
            keyEntries,
            body,
            editor.valueFieldStart());
    out.endEvent(events.offset(event), events.timestamp(event));
    out.markOpaqueTail(ciphertext);
  }

  /** Whether any value of the event being edited goes in an envelope. */
  private boolean storesAny(int event, boolean anyErased) {
    return IntStream.range(plan.editedFrom, plan.editedTo)
        .filter(hole -> holes.owner(hole) != PersonalSpans.NOBODY)
        .anyMatch(hole -> !anyErased || !plan.isErased(event, hole));
  }

  /** For an event that the editor has written, so that the sizes of its lengths are known. */
  private void fillEnvelopes(int event, boolean anyErased, boolean marksPart) {
    int rows = plan.rowsAPerson(event);
    envelopes.begin(plan.firstPerson(event), plan.peopleIn(event), rows, format());
    if (marksPart) {
      envelopes.putFirst(plan.peopleIn(event) - 1);
    }
    Relisting relisting = plan.reordered.get(event) ? new Relisting(holes) : null;
    int keyShift = -plan.events().keyStart(event);
    int shift = -plan.events().valueStart(event);
    for (int hole = plan.editedFrom; hole < plan.editedTo; hole++) {
      boolean inKey = holes.kind(hole).isInKey();
      int blankLength = editor.fillLength(hole - plan.editedFrom);
      int place = holes.start(hole) + (inKey ? keyShift : shift);
      boolean isStored = !anyErased || !plan.isErased(event, hole);
      if (relisting != null) {
        relisting.add(hole, place, blankLength, isStored);
      } else if (isStored) {
        envelopes.add(hole, place, blankLength);
      }
      if (inKey) {
        keyShift += blankLength - holes.length(hole);
      } else {
        shift += blankLength - holes.length(hole);
      }
    }
    if (relisting != null) {
      relisting.writeTo(envelopes);
    }
  }

  /** The oldest format that can hold the event being edited, so that more readers can open it. */
  private int format() {
    int format = 1;
    for (int hole = plan.editedFrom; hole < plan.editedTo; hole++) {
      PersonalSpans.Kind kind = holes.kind(hole);
      if (kind.isBinary()) {
        return EnvelopeWriter.BINARY_FORMAT;
      }
      if (holes.nesting(hole) > 0 || kind.isKeyJson()) {
        format = EnvelopeWriter.NESTED_FORMAT;
      }
    }
    return format;
  }
}
