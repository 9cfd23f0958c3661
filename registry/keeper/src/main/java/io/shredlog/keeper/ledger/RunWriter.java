package io.shredlog.keeper.ledger;

import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Keeps.Keep;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the erasure entries of one request's people, by its terms. Give everyone to {@link
 * #stagePurposes}, then everyone to {@link #stageOwn}, so that their own ids lie together. Nothing
 * shows until {@link #finish}.
 */
final class RunWriter {
  private final Erasures erasures;
  private final ErasureTable entries;
  private final Keeps keeps;
  private final Purposes purposes;
  private final Asker asker;
  private final Terms terms;
  private final boolean countsOnce;
  private final @Nullable Purpose only;
  private final Map<String, Set<KeyId>> keptIds = new TreeMap<>();
  // By the end of a keep's span, how many of its ids are staged.
  private final Map<Long, Integer> takenFromKeeps = new TreeMap<>();
  private final LongStream.Builder shared = LongStream.builder();
  private final LongStream.Builder keptEarlier = LongStream.builder();
  private long ownAfter = -1;

  private long last;
  private long @Nullable [] keptOfRepeat;

  RunWriter(Erasures erasures, Asker asker, Purposes purposes, Context context) {
    countsOnce = context.followsRelease07();
    this.purposes = purposes;
    this.erasures = erasures;
    this.asker = asker;
    entries = erasures.erasureEntries();
    keeps = erasures.keeps();
    terms = Terms.orUsual(asker.terms());
    String purpose = terms.purpose();
    only = purpose == null ? null : new Purpose(purpose);
  }

  /** Whether it would erase what is to be kept of someone, and does not say that it may. */
  boolean needsOverride(List<KeyId> person) {
    Purpose purpose = only;
    return purpose != null
        && terms.kind() == Terms.Kind.PURPOSE
        && (purposes.settingOf(purpose).isKept()
            || person.stream().anyMatch(id -> erasures.keepOf(id, purpose) != null)
            || erasures
                .holds()
                .erasuresOf(person)
                .anyMatch(held -> purposes.asOf(held).settingOf(purpose).isKept()));
  }

  /** The person has nothing for the purposes that are {@code unused}, so those aren't kept. */
  void stagePurposes(List<KeyId> person, Predicate<Purpose> unused) {
    if (only != null) {
      var staged = new ArrayList<KeyId>(person.size());
      for (KeyId id : person) {
        if (stageOnly(only, id)) {
          staged.add(id);
        }
      }
      new Readmissions(erasures)
          .latestAmong(staged)
          .filter(id -> !id.caseBlind())
          .limit(countsOnce ? 1 : Long.MAX_VALUE)
          .forEach(erasures::countStaged);
      return;
    }
    for (Purpose purpose : purposes.all()) {
      boolean keep = purposes.settingOf(purpose).isKept() && !unused.test(purpose);
      for (KeyId own : person) {
        KeyId id = purpose.idOf(own);
        long position = entries.positionOf(own);
        if (position > 0) {
          long ofPurpose = entries.positionOf(id);
          if (keeps.at(position, purpose.name()) != null
              && (ofPurpose == 0 || ofPurpose > erasures.erasedThrough())) {
            keptEarlier.add(position);
          }
        } else if (!keep) {
          entries.stage(id.hi(), id.lo());
        } else if (entries.positionOf(id) == 0) {
          keptIds.computeIfAbsent(purpose.name(), _ -> new HashSet<>()).add(id);
        }
      }
    }
  }

  /** Gives whether the purpose had yet to go for that id. */
  private boolean stageOnly(Purpose purpose, KeyId own) {
    KeyId id = purpose.idOf(own);
    long before = entries.stagedEnd();
    long position = entries.stage(id.hi(), id.lo());
    last = Math.max(last, position);
    if (position > before) {
      Keep keep = erasures.keepOf(own, purpose);
      if (keep != null) {
        takenFromKeeps.merge(keep.through(), 1, Integer::sum);
      }
    }
    return position > before;
  }

  void stageOwn(List<KeyId> person) {
    if (only == null) {
      ownAfter = ownAfter < 0 ? entries.stagedEnd() : ownAfter;
      long before = entries.stagedEnd();
      last = Math.max(last, erasures.stage(person));
      if (entries.stagedEnd() > before && entries.stagedEnd() - before < person.size()) {
        person.stream()
            .mapToLong(entries::positionOf)
            .filter(position -> position > 0)
            .forEach(shared);
      }
    }
  }

  /**
   * Shows it all, and gives the last position of its people.
   *
   * @param askedAtMillis from when the kept purposes' time runs
   */
  long finish(Context context, long atMillis, long askedAtMillis) {
    boolean isRepeat = last <= entries.end();
    keptIds.forEach((purpose, ids) -> addKeep(new Purpose(purpose), ids, askedAtMillis));
    erasures.endRun(asker, context, atMillis);
    takenFromKeeps.forEach(
        (through, count) ->
            keeps.countErased(through, Objects.requireNonNull(only).name(), count, entries.end()));
    long[] earlier = keptEarlier.build().sorted().distinct().toArray();
    long[] ofOthers = shared.build().distinct().toArray();
    if (!context.goesByPerson()) {
      if (earlier.length > 0 && earlier[0] < last) {
        long[] kept =
            LongStream.of(ofOthers).filter(one -> Arrays.binarySearch(earlier, one) >= 0).toArray();
        keeps.add(new Keeps.Reach(last, earlier[0], kept, null));
      }
      return last;
    }
    long[] unheeded = isRepeat ? new long[0] : new Sequels(erasures).stillKeeping(earlier);
    if (unheeded.length + ofOthers.length > 0) {
      keeps.add(new Keeps.Reach(last, last, ofOthers, unheeded));
    }
    keptOfRepeat = isRepeat ? earlier : null;
    return last;
  }

  /**
   * After {@link #finish}, a position that stands for just these people. A request that wrote no
   * entry shares the last one of theirs, unless a wait for that goes by other keeps. It then gets
   * an entry that is nobody's, and the same one if it is sent again.
   */
  long awaitedFor(long last, long atMillis) {
    if (keptOfRepeat == null) {
      return last;
    }
    var sequels = new Sequels(erasures);
    long[] kept = sequels.stillKeeping(keptOfRepeat);
    if (sequels.awaitsJust(last, kept)) {
      return last;
    }
    return erasures.addMark(last, kept, asker.principal(), atMillis);
  }

  /** After {@link #finish} of a request that wrote no entry, one that waits in its place. */
  long addRepeatMark(int people, Context context, long atMillis) {
    long[] kept = new Sequels(erasures).stillKeeping(Objects.requireNonNull(keptOfRepeat));
    return erasures.addRepeatMark(kept, people, asker, context, atMillis);
  }

  private void addKeep(Purpose purpose, Set<KeyId> ids, long askedAtMillis) {
    // Two people of a list may share an id, and only one of them have had the purpose unused.
    for (long position = entries.end() + 1; position <= ownAfter; position++) {
      ids.remove(entries.at(position));
    }
    if (!ids.isEmpty()) {
      Purposes.Setting setting = purposes.settingOf(purpose);
      long until =
          Objects.requireNonNullElse(
              terms.keepUntilMillis(), setting.keepFor().after(askedAtMillis));
      var what = new Keeps.Kept(purpose.name(), setting.basis(), until);
      keeps.put(new Keep(what, ownAfter, entries.stagedEnd(), ownAfter, ids.size(), 0));
    }
  }
}
