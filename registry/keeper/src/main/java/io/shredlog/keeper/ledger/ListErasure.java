package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Holds.Waiting;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.sealing.ids.KeyId;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Applies one request to erase people, in slices that are short enough to leave a keeper time for
 * its heartbeats and leases.
 *
 * <p>Invariant: nothing shows until {@link #finish}, and no other command is applied meanwhile.
 */
final class ListErasure {
  private static final int PEOPLE_A_SLICE = 2000;

  private final Erasures erasures;
  private final Requests requests;
  private final Command.ErasePeople request;
  private final PersonIds people;
  private final byte[] standings;
  private final BitSet kept = new BitSet();
  private final RepeatWriter repeats;
  private final RunWriter writer;
  private final StandIns standIns;
  private final Map<String, BitSet> unused = new HashMap<>();
  private boolean refused;
  private int sorted;
  private int stagedPurposes;
  private int staged;

  ListErasure(Erasures erasures, Command.ErasePeople request) {
    this.erasures = erasures;
    this.request = request;
    requests = new Requests(erasures);
    people = request.people();
    standings = new byte[people.count()];
    writer = new RunWriter(erasures, request.asker(), erasures.purposes(), request.context());
    standIns = new StandIns(erasures, request.asker(), request.context());
    repeats = new RepeatWriter(erasures, request.asker(), request.context());
    stagedPurposes = erasures.purposes().all().isEmpty() ? people.count() : 0;
    Objects.requireNonNullElse(request.unused(), Map.<String, long[]>of())
        .forEach((purpose, bits) -> unused.put(purpose, BitSet.valueOf(bits)));
  }

  /** Does the next slice, and says whether only {@link #finish} is left. */
  boolean advance() {
    int work = 0;
    for (; work < PEOPLE_A_SLICE && sorted < people.count(); work++) {
      sort(sorted++);
    }
    for (; work < PEOPLE_A_SLICE && !refused && stagedPurposes < people.count(); work++) {
      stagePurposes(stagedPurposes++);
    }
    for (; work < PEOPLE_A_SLICE && !refused && staged < people.count(); work++) {
      stage(staged++);
    }
    return sorted == people.count() && (refused || staged == people.count());
  }

  /** The standings of those for whom it would be refused. It changes nothing. */
  byte[] refusals() {
    while (sorted < people.count()) {
      sort(sorted++);
    }
    return standings;
  }

  private void sort(int p) {
    List<KeyId> person = standIns.addTo(people.of(p));
    if (new Readmissions(erasures).mayBeOld(person, request.asker()) && !repeats.isRepeat(person)) {
      standings[p] = Standing.NEEDS_NEW_REF;
      refused = true;
    } else if (writer.needsOverride(person) && !repeats.isRepeat(person)) {
      standings[p] = Standing.NEEDS_OVERRIDE;
      refused = true;
    } else if (erasures.holds().covers(person) && !repeats.isRepeat(person)) {
      kept.set(p);
      if (person.size() > 1 && !request.spellings().containsKey(p)) {
        standings[p] = Standing.UNSPELLED;
        refused = true;
      }
    }
  }

  private void stagePurposes(int p) {
    if (!kept.get(p)) {
      writer.stagePurposes(
          standIns.addTo(people.of(p)),
          purpose -> unused.containsKey(purpose.name()) && unused.get(purpose.name()).get(p));
    }
  }

  private void stage(int p) {
    if (!kept.get(p)) {
      List<KeyId> person = standIns.addTo(people.of(p));
      repeats.add(person);
      writer.stageOwn(person);
      standings[p] = Standing.of(person, _ -> 1);
    }
  }

  /** Does whatever is left, and shows it all at once. */
  Outcome finish(long atMillis) {
    for (boolean ready = false; !ready; ) {
      ready = advance();
    }
    if (refused) {
      return new Outcome(0, 0, 0, null, standings);
    }
    erasures.nextVersion();
    long before = erasures.erasureEntries().end();
    long last =
        writer.finish(request.context(), atMillis, request.context().sentAtMillis(atMillis));
    for (int p : kept.stream().toArray()) {
      erasures.holds().keep(Waiting.of(request, p, erasures.purposes()));
      standings[p] = requests.standingOf(people.of(p));
    }
    int added = (int) (erasures.erasureEntries().end() - before);
    if (added == 0) {
      last =
          repeats.needsEntry()
              ? writer.addRepeatMark(repeats.people(), request.context(), atMillis)
              : Math.max(last, repeats.awaitedBefore());
    }
    repeats.finish(atMillis);
    long awaited = writer.awaitedFor(last, atMillis);
    return new Outcome(
        added, kept.cardinality(), last, null, standings, awaited == last ? null : awaited);
  }
}
