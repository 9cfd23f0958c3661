package io.shredlog.partitions.replica;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes and searches a partition's {@link KeptEvents}, which are in order and never overlap. */
public final class Copies {
  private Copies() {}

  /** The place of the first copy that ends after an offset, or the number of copies. */
  static int firstPast(List<KeptEvents> copies, long offset) {
    int found =
        Collections.binarySearch(
            copies,
            new KeptEvents(offset, offset, 0, 0, 0, 0),
            Comparator.comparingLong(KeptEvents::to));
    return found < 0 ? ~found : found + 1;
  }

  /** Those that lie wholly between two offsets. */
  public static List<KeptEvents> within(List<KeptEvents> copies, long from, long to) {
    return copies.subList(firstPast(copies, from), firstPast(copies, to));
  }

  /**
   * With one copy, or none, in place of all that they have between two offsets. The second may be
   * inside a copy, whose rest stays.
   */
  static List<KeptEvents> replacing(
      List<KeptEvents> copies, long from, long to, @Nullable KeptEvents copy) {
    var after = new ArrayList<KeptEvents>(copies.size() + 1);
    after.addAll(copies.subList(0, firstPast(copies, from)));
    if (copy != null) {
      after.add(copy);
    }
    int rest = firstPast(copies, to);
    if (rest < copies.size()) {
      after.add(copies.get(rest).notBefore(to));
      after.addAll(copies.subList(rest + 1, copies.size()));
    }
    return after;
  }
}
