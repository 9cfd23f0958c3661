package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies the command that gives erased people another {@link Life}, and answers what other
 * commands must know of that. It has no state: all of it is in entries that are nobody's.
 */
record Readmissions(Erasures erasures) {
  /**
   * Does all of it, or nothing if anyone is held or not yet erased. Its outcome's position is the
   * last that a node must have, whether or not this command wrote it.
   */
  Outcome readmit(Command.Readmit request, long atMillis) {
    PersonIds people = request.people();
    BitSet wanted = BitSet.valueOf(request.erased());
    byte[] standings = new byte[people.count()];
    var ids = new ArrayList<KeyId>();
    boolean refused = false;
    for (int p = 0; p < people.count(); p++) {
      List<KeyId> own =
          IntStream.range(people.starts()[p], people.starts()[p + 1])
              .filter(wanted::get)
              .mapToObj(people.ids()::get)
              .filter(id -> positionOf(id) > 0)
              .toList();
      standings[p] = obstacle(people.of(p), own.stream().filter(id -> !hasNext(id)).toList());
      refused |= standings[p] != 0;
      ids.addAll(own);
    }
    if (refused) {
      return new Outcome(0, 0, 0, null, standings);
    }
    long last = erasures.stage(List.of(Life.ANY));
    for (KeyId id : ids) {
      long before = erasures.erasureEntries().stagedEnd();
      long marker = erasures.stage(List.of(Life.marker(id)));
      if (marker > before) {
        erasures.stage(List.of(Life.ending(id, endedAtMillis(positionOf(id), request))));
      }
      last = Math.max(last, marker + 1);
    }
    var nobody = new Asker(null, request.principal(), new Terms(Terms.Kind.START, null, null));
    erasures.endRun(nobody, Context.NONE, atMillis);
    return new Outcome(0, 0, last, null, standings);
  }

  /** One keeper's clock dates a key's destruction, so the two requests' times bound that. */
  private long endedAtMillis(long position, Command.Readmit request) {
    long destroyed = erasures.keyDestroyedAtMillis(position);
    long asked = erasures.runAt(position).context().sentAtMillis(destroyed);
    return Math.min(request.agreedMillis(), Math.max(asked, destroyed));
  }

  private byte obstacle(List<KeyId> person, List<KeyId> due) {
    Holds holds = erasures.holds();
    if (!due.isEmpty()
        && (holds.covers(person) || holds.covers(due.stream().map(Life::marker).toList()))) {
      return Standing.HELD;
    }
    boolean unfinished = due.stream().anyMatch(id -> positionOf(id) > erasures.erasedThrough());
    return unfinished ? Standing.ERASING : 0;
  }

  /** Whether a later life has begun. */
  boolean hasNext(KeyId id) {
    return positionOf(id) > 0 && positionOf(Life.ANY) > 0 && positionOf(Life.marker(id)) > 0;
  }

  /** Those of someone's ids that no later life among them follows. */
  Stream<KeyId> latestAmong(List<KeyId> ids) {
    return ids.stream().filter(id -> livesAfter(id).noneMatch(ids::contains));
  }

  /** Those of someone's ids that follow another among them. */
  Stream<KeyId> laterAmong(List<KeyId> ids) {
    return ids.stream().filter(this::hasNext).map(Life::next).filter(ids::contains);
  }

  private Stream<KeyId> livesAfter(KeyId id) {
    return Stream.iterate(id, this::hasNext, Life::next).map(Life::next);
  }

  /** Whether a request was made before one of its person's lives began, and so misses it. */
  boolean lacksALife(List<KeyId> person) {
    return person.stream().anyMatch(id -> hasNext(id) && !person.contains(Life.next(id)));
  }

  /**
   * Whether a request to erase someone who has been readmitted may be one from an earlier life,
   * sent again. Only a reference that is new to them shows that it isn't.
   */
  boolean mayBeOld(List<KeyId> person, Asker asker) {
    if (person.size() == 1 || person.stream().noneMatch(this::hasNext)) {
      return false;
    }
    String ref = asker.ref();
    return ref == null
        || person.stream()
            .mapToLong(id -> positionOf(asker.wanted().apply(id)))
            .filter(position -> position > 0)
            .anyMatch(
                position ->
                    ref.equals(erasures.runAt(position).ref())
                        || erasures.repeats().has(ref, asker.purpose(), position));
  }

  private long positionOf(KeyId id) {
    return erasures.erasureEntries().positionOf(id);
  }
}
