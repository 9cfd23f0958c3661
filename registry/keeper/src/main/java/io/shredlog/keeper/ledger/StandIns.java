package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Keeps the rule that whoever loses a key gets an entry for an exact id, by which they are counted,
 * announced, and told from the next person. Their own may have gone before a case-blind id did: if
 * another spelling was readmitted, or has kept a purpose. A {@link Life#standIn} then ends them.
 */
final class StandIns {
  private final ErasureTable entries;
  private final Readmissions lives;
  private final UnaryOperator<KeyId> wanted;
  private final boolean ofPurpose;
  private final boolean possible;

  StandIns(Erasures erasures, Holds.Asker asker, Command.Context context) {
    entries = erasures.erasureEntries();
    lives = new Readmissions(erasures);
    wanted = asker.wanted();
    ofPurpose = asker.purpose() != null;
    possible = context.followsRelease07() && (ofPurpose || entries.positionOf(Life.ANY) > 0);
  }

  /** The answer stays the same once the request has been done. */
  List<KeyId> addTo(List<KeyId> person) {
    if (!possible || person.getLast().caseBlind() || goneAt(person.getLast()) == Long.MAX_VALUE) {
      return person;
    }
    KeyId exact = person.getLast();
    KeyId standIn = null;
    long latest = 0;
    for (KeyId id : person.reversed()) {
      exact = id.caseBlind() ? exact : id;
      long at = goneAt(id);
      if (at > latest) {
        latest = at;
        standIn = id.caseBlind() ? Life.standIn(exact, id) : null;
      }
    }
    // Otherwise it is an id that an earlier release's erasure lacked, and they were announced then.
    return standIn != null && (ofPurpose || person.stream().anyMatch(lives::hasNext))
        ? Stream.concat(person.stream(), Stream.of(standIn)).toList()
        : person;
  }

  private long goneAt(KeyId own) {
    long position = entries.positionOf(wanted.apply(own));
    return position > 0 ? position : Long.MAX_VALUE;
  }
}
