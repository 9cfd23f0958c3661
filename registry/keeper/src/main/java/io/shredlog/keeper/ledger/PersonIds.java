package io.shredlog.keeper.ledger;

import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Key ids, grouped by person. Within a person, case-blind ids come just before the exact id whose
 * spellings they stand for.
 *
 * @param starts where each person's ids start, and then where the last one's end
 */
public record PersonIds(KeyIds ids, int[] starts) {
  public int count() {
    return starts.length - 1;
  }

  public List<KeyId> of(int person) {
    var own = new KeyId[starts[person + 1] - starts[person]];
    Arrays.setAll(own, i -> ids.get(starts[person] + i));
    return List.of(own);
  }

  /** The people from one up to another. */
  public PersonIds slice(int from, int to) {
    return new PersonIds(
        ids.slice(starts[from], starts[to]),
        Arrays.stream(starts, from, to + 1).map(start -> start - starts[from]).toArray());
  }

  /** Whether every id is someone's, and everyone's last id is exact. */
  public boolean wellFormed() {
    return starts.length > 0
        && starts[0] == 0
        && starts[count()] == ids.size()
        && IntStream.range(0, count()).allMatch(p -> starts[p] < starts[p + 1])
        && IntStream.range(0, count()).noneMatch(p -> ids.get(starts[p + 1] - 1).caseBlind());
  }
}
