package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ErasureState;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Where one key id's purposes stand.
 *
 * @param kept those that outlive its erasure entry, and are not erased yet
 * @param asked while it has no entry, the states of the purposes that were asked for alone
 * @param held whether it is under a hold, which a position can't say once it has an entry
 * @param keptAtRelease what the first erasure that hangs on its hold would keep, if one does
 */
public record PurposeStates(
    List<Keeps.Kept> kept,
    SortedMap<String, ErasureState> asked,
    boolean held,
    @Nullable List<String> keptAtRelease) {
  static final PurposeStates NONE =
      new PurposeStates(List.of(), Collections.emptySortedMap(), false, null);

  /** Those of a list of ids, in which most are alike. */
  public record OfList(List<PurposeStates> distinct, int[] byId) {
    public static OfList of(List<PurposeStates> each) {
      var numbers = new LinkedHashMap<PurposeStates, Integer>();
      int[] byId =
          each.stream()
              .mapToInt(one -> numbers.computeIfAbsent(one, _ -> numbers.size()))
              .toArray();
      return new OfList(List.copyOf(numbers.keySet()), byId);
    }

    public List<PurposeStates> each() {
      return Arrays.stream(byId).mapToObj(distinct::get).toList();
    }

    public PurposeStates get(int id) {
      return distinct.get(byId[id]);
    }
  }

  /**
   * Whether a purpose was left when its person was erased, by their entries' positions. A keep
   * spans a whole list, also those in it who had nothing to keep.
   */
  public static boolean outlives(long ofPurpose, long ofPerson) {
    return ofPurpose <= 0 || ofPurpose > ofPerson;
  }

  /** The date of a purpose, if it is kept. */
  public OptionalLong keptUntil(String purpose) {
    return kept.stream()
        .filter(one -> one.purpose().equals(purpose))
        .mapToLong(Keeps.Kept::untilMillis)
        .max();
  }

  public static PurposeStates of(Erasures erasures, KeyId own) {
    ErasureTable entries = erasures.erasureEntries();
    long position = entries.positionOf(own);
    boolean held = erasures.holds().get(own) != null;
    var asked = new TreeMap<String, ErasureState>();
    for (Purpose purpose : position == 0 ? erasures.purposes().all() : List.<Purpose>of()) {
      long ofPurpose = entries.positionOf(purpose.idOf(own));
      if (ofPurpose > 0) {
        asked.put(
            purpose.name(),
            ErasureState.at(ofPurpose, erasures.keyDestroyedThrough(), erasures.erasedThrough()));
      } else if (erasures.holds().isAskedFor(purpose.idOf(own))) {
        asked.put(purpose.name(), ErasureState.HELD);
      }
    }
    return new PurposeStates(
        position == 0 ? List.of() : new Sequels(erasures).stillKeptAt(position).toList(),
        asked,
        held,
        held ? keptAtRelease(erasures, own) : null);
  }

  private static @Nullable List<String> keptAtRelease(Erasures erasures, KeyId own) {
    return erasures
        .holds()
        .erasuresOf(List.of(own))
        .findFirst()
        .map(first -> erasures.purposes().asOf(first).kept())
        .orElse(null);
  }
}
