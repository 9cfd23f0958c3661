package io.shredlog.migration.export;

import io.shredlog.sealing.StreamRules.ErasureEntries;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import io.shredlog.sealing.ids.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A list of people, found by their key ids. A person is their number in the list. Immutable. */
final class WantedIds {
  /**
   * The list as it travels between nodes.
   *
   * @param people whose each id is. An id such as 17.0 has two forms, and two people may share one.
   */
  record Listed(KeyIds ids, int[] people) {
    static Listed of(List<String> people, PersonHasher hasher, boolean ignoresCase) {
      var ids = new ArrayList<KeyId>(people.size());
      IntStream.Builder owners = IntStream.builder();
      for (int person = 0; person < people.size(); person++) {
        for (PersonId form : PersonId.parse(people.get(person)).forms()) {
          ids.add(ignoresCase ? hasher.hashIgnoringCase(form) : hasher.hash(form));
          owners.add(person);
        }
      }
      return new Listed(KeyIds.of(ids), owners.build().toArray());
    }

    /** Just the ids of the lives that these people have begun after their first. */
    Listed laterLives(ErasureEntries ledger) {
      var later = new ArrayList<KeyId>();
      IntStream.Builder owners = IntStream.builder();
      for (int id = 0, end = Life.anyIn(ledger) ? ids.size() : 0; id < end; id++) {
        for (KeyId life : Life.after(ids.get(id), ledger)) {
          later.add(life);
          owners.add(people[id]);
        }
      }
      return new Listed(KeyIds.of(later), owners.build().toArray());
    }
  }

  private final KeyIds ids;
  private final int[] people;

  /** Open addressing, at most a quarter full. A slot holds an id's number plus one. */
  private final int[] slots;

  private final @Nullable WantedIds more;

  private WantedIds(WantedIds first, WantedIds more) {
    ids = first.ids;
    people = first.people;
    slots = first.slots;
    this.more = more;
  }

  WantedIds(Listed listed) {
    more = null;
    ids = listed.ids();
    people = listed.people();
    slots = new int[8 * Integer.highestOneBit(Math.max(64, ids.size()))];
    for (int id = 0; id < ids.size(); id++) {
      int slot = firstSlot(ids.hi(id));
      while (slots[slot] != 0) {
        slot = nextSlot(slot);
      }
      slots[slot] = id + 1;
    }
  }

  /** With every life of theirs that has begun by now. */
  WantedIds inAllLives(ErasureEntries ledger) {
    Listed later = new Listed(ids, people).laterLives(ledger);
    return later.ids().size() == 0 ? this : new WantedIds(this, new WantedIds(later));
  }

  long sizeBytes() {
    return (long) Integer.BYTES * slots.length + (long) (KeyId.SIZE + Integer.BYTES) * ids.size();
  }

  /** Whether a key id is a listed person's own, or theirs for one of the purposes. */
  boolean has(KeyId id, List<Purpose> purposes) {
    return anyOwner(id, purposes, _ -> true);
  }

  /** Gives the people of whom {@link #has} is true. */
  void forEachOwner(KeyId id, List<Purpose> purposes, IntConsumer action) {
    anyOwner(
        id,
        purposes,
        person -> {
          action.accept(person);
          return false;
        });
  }

  private boolean anyOwner(KeyId id, List<Purpose> purposes, IntPredicate test) {
    boolean any = anyOwner(id, test);
    // Only an id with that bit can be for a purpose.
    for (int nth = 0; !any && id.caseBlind() && nth < purposes.size(); nth++) {
      List<KeyId> owners = purposes.get(nth).ownersOf(id);
      any = anyOwner(owners.getFirst(), test) || anyOwner(owners.getLast(), test);
    }
    return any;
  }

  private boolean anyOwner(KeyId own, IntPredicate test) {
    for (int slot = firstSlot(own.hi()); slots[slot] != 0; slot = nextSlot(slot)) {
      int id = slots[slot] - 1;
      if (ids.hi(id) == own.hi() && ids.lo(id) == own.lo() && test.test(people[id])) {
        return true;
      }
    }
    return more != null && more.anyOwner(own, test);
  }

  private int firstSlot(long hi) {
    return (int) hi & (slots.length - 1);
  }

  private int nextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
