package io.shredlog.keeper.ledger;

import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Keeps.Keep;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/** Applies the commands that set a purpose, and that erase what was kept once its date has come. */
record PurposeRequests(Erasures erasures) {
  /** One command is applied in one step, which must leave time for a keeper's heartbeats. */
  private static final int IDS_AT_ONCE = 20_000;

  /** Its outcome's position is that of the purpose's start. */
  Outcome set(Command.SetPurpose request, long atMillis) {
    erasures.nextVersion();
    var purpose = new Purpose(request.name());
    Purposes.Setting old = erasures.purposes().settingOf(purpose);
    erasures
        .purposes()
        .put(
            new Purposes.Setting(
                request.name(),
                Objects.requireNonNullElse(request.keepFor(), old.keepFor()),
                request.basis() != null ? request.basis() : old.basis()));
    var asker = new Asker(null, request.principal(), Terms.of(Terms.Kind.START, request.name()));
    return new Outcome(
        0, 0, erasures.addRun(List.of(purpose.start()), asker, Context.NONE, atMillis));
  }

  /** If nothing is kept of the parts' people, the last part's position will do. */
  Outcome join(Command.JoinParts request, long atMillis) {
    var sequels = new Sequels(erasures);
    long[] awaited =
        LongStream.of(request.awaited())
            .filter(at -> at > 0 && at <= erasures.erasureEntries().end())
            .toArray();
    long last = LongStream.of(awaited).max().orElse(0);
    long[] heeded =
        LongStream.of(awaited).filter(sequels::anyAwaitedAt).flatMap(sequels::heededBy).toArray();
    Context anew = request.anew();
    if (anew != null) {
      var asker = new Asker(null, request.principal());
      return new Outcome(0, 0, erasures.addRepeatMark(heeded, 0, asker, anew, atMillis));
    }
    return new Outcome(
        0,
        0,
        heeded.length == 0 ? last : erasures.addMark(last, heeded, request.principal(), atMillis));
  }

  /** A date has come only if it has by the asker's agreed time and by the leader's clock. */
  Outcome endKeeps(Command.EndKeeps request, long atMillis) {
    long now = Math.min(request.reachedMillis(), atMillis);
    long done = 0;
    List<KeyMove> moves = Objects.requireNonNullElse(request.moves(), List.of());
    for (Keep due : erasures.keeps().due(now, moves).limit(IDS_AT_ONCE).toList()) {
      if (done < IDS_AT_ONCE) {
        done += endSome(due, request.context(), atMillis) - due.ended();
      }
    }
    return new Outcome((int) done, 0, 0);
  }

  /** Gives the position that it has got to. Whoever is held waits for their release. */
  private long endSome(Keep keep, Context context, long atMillis) {
    var purpose = new Purpose(keep.what().purpose());
    Erasures.Run run = erasures.runAt(keep.through());
    var asker =
        new Asker(run.ref(), run.principal(), Terms.of(Terms.Kind.END_OF_KEEP, purpose.name()));
    var writer = new RunWriter(erasures, asker, erasures.purposes(), context);
    long position = keep.ended();
    while (position < Math.min(keep.through(), keep.ended() + IDS_AT_ONCE)) {
      var person = new ArrayList<KeyId>();
      do {
        person.add(erasures.erasureEntries().at(++position));
      } while (person.getLast().caseBlind() && position < keep.through());
      if (!erasures.holds().covers(person)) {
        writer.stagePurposes(person, _ -> false);
      } else if (person.stream().anyMatch(id -> erasures.keepOf(id, purpose) != null)) {
        erasures.holds().keep(new Holds.Waiting(person, asker));
      }
    }
    writer.finish(context, atMillis, atMillis);
    erasures.keeps().noteEnded(position, purpose.name());
    return position;
  }
}
