package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyId;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** Notes, under a request's reference, those of its people for whom others have done its work. */
final class RepeatWriter {
  private final Erasures erasures;
  private final Holds.Asker asker;
  private final UnaryOperator<KeyId> wanted;
  private final boolean isNoted;
  private final LongStream.Builder positions = LongStream.builder();
  private final LongStream.Builder ofExactIds = LongStream.builder();

  RepeatWriter(Erasures erasures, Holds.Asker asker, Command.Context context) {
    this.erasures = erasures;
    this.asker = asker;
    wanted = asker.wanted();
    isNoted = asker.purpose() == null || context.goesByPerson();
  }

  /** Whether all that is asked of someone has its erasure entry already. */
  boolean isRepeat(List<KeyId> person) {
    return isNoted && person.stream().allMatch(id -> positionOf(id) > 0);
  }

  /** Whether their exact id's has, and nothing says so under this reference yet. */
  boolean isUnnoted(List<KeyId> person) {
    String ref = asker.ref();
    if (!isNoted || ref == null) {
      return false;
    }
    long last = positionOf(person.getLast());
    return last > 0
        && !ref.equals(erasures.runAt(last).ref())
        && !erasures.repeats().has(ref, asker.purpose(), last);
  }

  void add(List<KeyId> person) {
    if (!isUnnoted(person)) {
      return;
    }
    for (KeyId id : person) {
      long position = positionOf(id);
      if (position > 0) {
        positions.add(position);
        if (!id.caseBlind()) {
          ofExactIds.add(position);
        }
      }
    }
  }

  void finish(long atMillis) {
    long[] all = positions.build().toArray();
    String purpose = asker.purpose();
    if (all.length > 0) {
      erasures
          .repeats()
          .add(
              new Repeats.Repeat(
                  Objects.requireNonNull(asker.ref()),
                  asker.principal(),
                  atMillis,
                  all,
                  purpose,
                  purpose == null ? null : ofExactIds.build().toArray()));
    }
  }

  private long positionOf(KeyId own) {
    return erasures.erasureEntries().positionOf(wanted.apply(own));
  }
}
