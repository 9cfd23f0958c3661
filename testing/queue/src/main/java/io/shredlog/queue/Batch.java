package io.shredlog.queue;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What one {@link Worker} runs. */
record Batch(TestClass first, List<Share> shares, long seconds) {
  /** A new JVM costs some seconds of compiling, so short classes share one. */
  private static final long JOINED_SECONDS = 40;

  private static final long SHARE_SECONDS = 90;

  /**
   * Divides classes so that each test is in exactly one batch.
   *
   * @param divisible whether a class's tests can run apart from each other
   */
  static List<Batch> of(List<TestClass> classes, Times times, Predicate<TestClass> divisible) {
    var batches = new ArrayList<Batch>();
    for (List<TestClass> module :
        classes.stream().collect(groupingBy(TestClass::module, TreeMap::new, toList())).values()) {
      Batch open = null;
      for (TestClass test : module) {
        long seconds = times.of(test);
        if (test.startsServers() || seconds > JOINED_SECONDS) {
          int parts =
              divisible.test(test) ? (int) Math.max(1, Math.ceilDiv(seconds, SHARE_SECONDS)) : 1;
          for (int i = 0; i < parts; i++) {
            batches.add(
                new Batch(test, List.of(new Share(test.name(), i, parts)), seconds / parts));
          }
        } else if (open != null && open.seconds + seconds <= JOINED_SECONDS) {
          batches.remove(open);
          open = open.and(test, seconds);
          batches.add(open);
        } else {
          open = new Batch(test, List.of(new Share(test.name(), 0, 1)), seconds);
          batches.add(open);
        }
      }
    }
    return batches;
  }

  private Batch and(TestClass test, long more) {
    var joined = new ArrayList<>(shares);
    joined.add(new Share(test.name(), 0, 1));
    return new Batch(first, joined, seconds + more);
  }

  /** Names its folder, and its line in the output. */
  String name() {
    Share share = shares.getFirst();
    return first.module().replace('/', '-')
        + "-"
        + first.simpleName()
        + (share.of() > 1 ? "-" + (share.index() + 1) + "of" + share.of() : "")
        + (shares.size() > 1 ? "+" + (shares.size() - 1) : "");
  }
}
