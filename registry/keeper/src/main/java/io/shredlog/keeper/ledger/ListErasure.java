package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Holds.Waiting;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.sealing.KeyId;
import io.shredlog.sealing.KeyIds;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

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
  private final LongStream.Builder repeated = LongStream.builder();
  private boolean anyUnspelled;
  private int sorted;
  private int staged;
  private long last;

  ListErasure(Erasures erasures, Command.ErasePeople request) {
    this.erasures = erasures;
    this.request = request;
    requests = new Requests(erasures);
    people = request.people();
    standings = new byte[people.count()];
  }

  /** Does the next slice, and says whether only {@link #finish} is left. */
  boolean advance() {
    int work = 0;
    for (; work < PEOPLE_A_SLICE && sorted < people.count(); work++) {
      sort(sorted++);
    }
    for (; work < PEOPLE_A_SLICE && !anyUnspelled && staged < people.count(); work++) {
      stage(staged++);
    }
    return sorted == people.count() && (anyUnspelled || staged == people.count());
  }

  private void sort(int p) {
    List<KeyId> person = people.of(p);
    if (erasures.holds().covers(person)) {
      kept.set(p);
      if (person.size() > 1 && !request.spellings().containsKey(p)) {
        standings[p] = Standing.UNSPELLED;
        anyUnspelled = true;
      }
    }
  }

  private void stage(int p) {
    if (!kept.get(p)) {
      List<KeyId> person = people.of(p);
      if (request.ref() != null) {
        requests.repeated(person, request.ref()).forEach(repeated);
      }
      long position = erasures.stage(person);
      standings[p] = Standing.of(person, _ -> position);
      last = Math.max(last, position);
    }
  }

  /** Does whatever is left, and shows it all at once. */
  Outcome finish(long atMillis) {
    for (boolean ready = false; !ready; ) {
      ready = advance();
    }
    if (anyUnspelled) {
      return new Outcome(0, 0, 0, null, standings);
    }
    erasures.nextVersion();
    long before = erasures.erasureEntries().end();
    var asker = new Asker(request.ref(), request.principal());
    requests.noteRepeated(repeated.build().toArray(), asker, atMillis);
    erasures.endRun(asker, request.context(), atMillis);
    for (int p : kept.stream().toArray()) {
      List<KeyId> person = people.of(p);
      erasures.holds().keep(new Waiting(KeyIds.of(person), asker, request.spellings().get(p)));
      standings[p] = requests.standingOf(person);
    }
    int added = (int) (erasures.erasureEntries().end() - before);
    return new Outcome(added, kept.cardinality(), last, null, standings);
  }
}
