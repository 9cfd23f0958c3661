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
  private final boolean waits;
  private final LongStream.Builder positions = LongStream.builder();
  private final LongStream.Builder ofExactIds = LongStream.builder();
  private int people;
  private long awaitedBefore;

  RepeatWriter(Erasures erasures, Holds.Asker asker, Command.Context context) {
    this.erasures = erasures;
    this.asker = asker;
    wanted = asker.wanted();
    isNoted = asker.purpose() == null || context.goesByPerson();
    waits = context.followsRelease07();
  }

  /** Whether all that is asked of someone has its erasure entry already. */
  boolean isRepeat(List<KeyId> person) {
    return isNoted && person.stream().allMatch(id -> positionOf(id) > 0);
  }

  /**
   * Whether someone is a repeat, and nothing says so under this reference yet. Before release 0.7.0
   * that went by their last id alone.
   */
  boolean isUnnoted(List<KeyId> person) {
    String ref = asker.ref();
    if (!isNoted || ref == null) {
      return false;
    }
    List<KeyId> judged = waits ? person : List.of(person.getLast());
    return isRepeat(judged)
        && !erasures.repeats().has(ref, asker.purpose(), lastOf(judged))
        && exactOf(judged).noneMatch(position -> ref.equals(erasures.runAt(position).ref()));
  }

  private LongStream exactOf(List<KeyId> person) {
    return person.stream().filter(id -> !id.caseBlind()).mapToLong(this::positionOf);
  }

  private long lastOf(List<KeyId> person) {
    return exactOf(person).max().orElse(0);
  }

  void add(List<KeyId> person) {
    String ref = asker.ref();
    if (!isUnnoted(person)) {
      if (waits && ref != null && isRepeat(person)) {
        awaitedBefore =
            Math.max(
                awaitedBefore, erasures.repeats().awaitedFor(ref, asker.purpose(), lastOf(person)));
      }
      return;
    }
    people++;
    for (KeyId id : person) {
      long position = positionOf(id);
      if (position > 0) {
        positions.add(position);
        if (!waits && !id.caseBlind()) {
          ofExactIds.add(position);
        }
      }
    }
    // Each life and stand-in has an exact id, and this reference may have asked for earlier ones.
    String asked = Objects.requireNonNull(ref);
    if (waits
        && exactOf(person).noneMatch(at -> erasures.repeats().has(asked, asker.purpose(), at))) {
      ofExactIds.add(lastOf(person));
    }
  }

  /**
   * Whether {@link #finish} needs an entry of this command, so that it waits for what is there now.
   */
  boolean needsEntry() {
    return waits && people > 0;
  }

  int people() {
    return people;
  }

  Holds.Asker asker() {
    return asker;
  }

  /** What those who were noted before wait for, or 0. */
  long awaitedBefore() {
    return awaitedBefore;
  }

  /** Call it once the command has written its entries. */
  void finish(long atMillis) {
    long[] all = positions.build().toArray();
    long end = erasures.erasureEntries().end();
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
                  purpose == null && !waits ? null : ofExactIds.build().toArray(),
                  waits ? LongStream.of(all).map(_ -> end).toArray() : null));
    }
  }

  private long positionOf(KeyId own) {
    return erasures.erasureEntries().positionOf(wanted.apply(own));
  }
}
