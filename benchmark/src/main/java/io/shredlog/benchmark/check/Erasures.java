package io.shredlog.benchmark.check;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Whom the run has asked to erase, and when it was told that their key was destroyed. */
public final class Erasures {
  /** People who are erased together. */
  public record Batch(int[] people, Milestone keyDestroyed) {}

  private final AtomicReferenceArray<@Nullable Milestone> byPerson;

  public Erasures(int people) {
    byPerson = new AtomicReferenceArray<>(people);
  }

  /**
   * Records a request, about to be sent, for the first {@code count} candidates not yet asked for.
   */
  public Batch request(IntStream candidates, int count) {
    var milestone = new Milestone();
    milestone.request();
    int[] people =
        candidates
            .sequential()
            .filter(person -> byPerson.compareAndSet(person, null, milestone))
            .limit(count)
            .toArray();
    return new Batch(people, milestone);
  }

  public boolean requested(int person) {
    return byPerson.get(person) != null;
  }

  public boolean keyDestroyedBefore(int person, long moment) {
    Milestone milestone = byPerson.get(person);
    return milestone != null && milestone.confirmedBefore(moment);
  }

  public int[] everyoneRequested() {
    return IntStream.range(0, byPerson.length()).filter(this::requested).toArray();
  }
}
