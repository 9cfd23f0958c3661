package io.shredlog.imports.work;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.imports.source.SourceReader;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrphanRowsTest {
  private static final int END = 300;
  private static final int RUN = 20;

  private record Change(int offset, int key, boolean deletes) {
    Event event() {
      return new Event(
          offset, 0, ("" + key).getBytes(UTF_8), deletes ? null : new byte[1], List.of());
    }
  }

  /** A source that is cleaned now and then, and a copy that catches up now and then. */
  private static final class Logs {
    final List<Change> theirs = new ArrayList<>();
    final List<Change> ours = new ArrayList<>();

    /** Another replica of the source, whose cleaner is behind. */
    final List<Change> lazier = new ArrayList<>();

    Logs(Random random) {
      for (int offset = 0; offset < END; offset++) {
        theirs.add(new Change(offset, random.nextInt(60), random.nextInt(8) == 0));
        Change last = theirs.getLast();
        lazier.removeIf(change -> last.offset < END / 2 && change.key == last.key);
        lazier.add(last);
        if (random.nextInt(30) == 0) {
          var table = fold(theirs);
          theirs.removeIf(change -> !table.containsValue(change));
        }
        if (random.nextInt(15) == 0 || offset == END - 1) {
          int copied = ours.isEmpty() ? -1 : ours.getLast().offset;
          theirs.stream().filter(change -> change.offset > copied).forEach(ours::add);
        }
      }
    }

    void readInto(OrphanRows rows) {
      readInto(rows, theirs);
    }

    void readInto(OrphanRows rows, List<Change> replica) {
      for (int from = 0; from < END; from += RUN) {
        EventBatch run = runOf(replica, from);
        rows.sourceHas(new SourceReader.Run("t", 0, from, from + RUN, run, 0, run.count(), null));
        rows.weHave(runOf(ours, from), from + RUN);
      }
      rows.finishRun();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {128, 1 << 20})
  void thereAreSomeExactlyWhenTheTablesDiffer(long memoryBytes) {
    int differing = 0;
    for (int seed = 0; seed < 500; seed++) {
      var logs = new Logs(new Random(seed));
      boolean differ = !fold(logs.ours).equals(fold(logs.theirs));

      assertThat(OrphanRows.exist(memoryBytes, END, logs::readInto))
          .as("seed " + seed)
          .isEqualTo(differ);
      assertThat(OrphanRows.exist(memoryBytes, END, rows -> logs.readInto(rows, logs.lazier)))
          .as("seed %d, after a change of the source's leader", seed)
          .isEqualTo(differ);
      differing += differ ? 1 : 0;
    }
    assertThat(differing).isBetween(50, 450);
  }

  private static Map<Integer, Change> fold(List<Change> log) {
    Map<Integer, Change> table = new HashMap<>();
    log.forEach(change -> table.compute(change.key, (_, _) -> change.deletes ? null : change));
    return table;
  }

  private static EventBatch runOf(List<Change> log, int from) {
    return EventBatch.of(
        log.stream()
            .filter(change -> change.offset >= from && change.offset < from + RUN)
            .map(Change::event)
            .toList());
  }
}
