package io.shredlog.sealing;

import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.Tape;
import io.shredlog.sealing.policy.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who plays which part in one event. A part is a role of the policy together with what its
 * wildcards matched, such as the second bidder. Its id may come before or after its values.
 */
final class EventPeople {
  /** Stands for a person whose id was itself erased. No hash is ever this. */
  static final KeyId GONE = new KeyId(0, 0);

  static final int LAST_RANK = Integer.MAX_VALUE - 1;

  private static final int NO_RANK = Integer.MAX_VALUE;
  private static final int SLOT = 0;
  private static final int RANK = 1;
  private static final int PERSON = 2;

  private record Offer(int part, int rank, KeyId id) {}

  /** The people named, each once. Complete after {@link #settle}. */
  final KeyBatch people = new KeyBatch();

  /** For those who have one, the other id that erasures and holds may know them by. */
  final Map<KeyId, KeyId> formerIds = new HashMap<>();

  /** By each id that was offered for a purpose, its person's own. */
  final Map<KeyId, KeyId> ownIds = new HashMap<>();

  /**
   * Ids that nothing is sealed under any more, and that holds may still know these people by. Also
   * the lesser ids that an erased name has put in doubt.
   */
  final List<KeyId> aliases = new ArrayList<>();

  private final IntRows parts = new IntRows(3);
  private final List<Offer> overridden = new ArrayList<>();
  private final BitSet ambiguous = new BitSet();
  private final Map<String, Integer> namedBindings = new HashMap<>();
  private final Map<String, Integer> names = new HashMap<>();

  // By depth, the number of the name that the trail is at, plus one. It is 0 until it is needed.
  private final int[] namesOnTrail = new int[Walk.MOST_DEPTH];
  private long[] ids = new long[32];

  // By binding and role: a part's number plus one.
  private int[] slots = new int[64];
  private int roles;
  private @Nullable ErasedLinks links;
  private int erasedNames;

  /** Starts on an event. Only one that is masked can have erased names. */
  void reset(int roles, boolean isMasked) {
    links = isMasked ? new ErasedLinks() : null;
    for (int part = 0; part < parts.size(); part++) {
      slots[parts.get(part, SLOT)] = 0;
    }
    parts.truncate(0);
    people.clear();
    if (!namedBindings.isEmpty()) {
      namedBindings.clear();
      names.clear();
    }
    if (!formerIds.isEmpty()) {
      formerIds.clear();
    }
    if (!ownIds.isEmpty()) {
      ownIds.clear();
    }
    aliases.clear();
    overridden.clear();
    this.roles = roles;
    erasedNames = 0;
    if (!ambiguous.isEmpty()) {
      ambiguous.clear();
    }
  }

  /**
   * Names the part that a role has where the trail, the value at each depth, has led. It is the
   * same in every document of one skeleton.
   */
  int slot(int role, int[] bindingDepths, Tape[] tapes, int[] trail) {
    return Math.addExact(Math.multiplyExact(binding(bindingDepths, tapes, trail), roles), role);
  }

  /** Says that the trail has come to another value at that depth. */
  void moved(int depth, Place place) {
    namesOnTrail[depth] = 0;
    if (links != null) {
      links.moved(depth, place);
    }
  }

  /**
   * Says that the name there is gone. It then matches no other, since a placeholder is only a
   * position in its own map.
   */
  void forgetName(int depth) {
    namesOnTrail[depth] = - ++erasedNames;
  }

  /** The part in a slot. Parts are numbered in the order that they are first asked for. */
  int part(int slot) {
    if (slot >= slots.length) {
      slots = Arrays.copyOf(slots, Math.max(slot + 1, 2 * slots.length));
    }
    if (slots[slot] == 0) {
      int part = parts.add();
      parts.set(part, SLOT, slot);
      parts.set(part, RANK, NO_RANK);
      if (2 * part == ids.length) {
        ids = Arrays.copyOf(ids, 2 * ids.length);
      }
      slots[slot] = part + 1;
    }
    return slots[slot] - 1;
  }

  /** A small number for what the wildcards matched: even for one list index, odd for the rest. */
  private int binding(int[] depths, Tape[] tapes, int[] trail) {
    if (depths.length == 0) {
      return 0;
    }
    if (depths.length == 1 && !tapes[depths[0]].isMember(trail[depths[0]])) {
      return 2 * tapes[depths[0]].position(trail[depths[0]]);
    }
    var matched = new StringBuilder();
    for (int depth : depths) {
      Tape tape = tapes[depth];
      if (tape.isMember(trail[depth])) {
        if (namesOnTrail[depth] == 0) {
          namesOnTrail[depth] =
              names.computeIfAbsent(tape.name(trail[depth]), _ -> names.size() + 1);
        }
        // A placeholder stands for some other name than the one that it spells.
        char mark = tape.nameIsPlaceholder(trail[depth]) ? '~' : ':';
        matched.append(namesOnTrail[depth]).append(mark);
      } else {
        matched.append(tape.position(trail[depth])).append(',');
      }
    }
    int binding =
        1 + 2 * namedBindings.computeIfAbsent(matched.toString(), _ -> namedBindings.size());
    if (links != null) {
      links.bind(binding, depths, namesOnTrail);
    }
    return binding;
  }

  /** Offers an id for a part. The lowest rank wins, and two ids of one rank are ambiguous. */
  void offer(int part, int rank, long hi, long lo) {
    if (rank < parts.get(part, RANK) || (rank == parts.get(part, RANK) && isGone(part))) {
      parts.set(part, RANK, rank);
      ids[2 * part] = hi;
      ids[2 * part + 1] = lo;
    } else if (rank == parts.get(part, RANK) && (hi != ids[2 * part] || lo != ids[2 * part + 1])) {
      ambiguous.set(part);
      people.add(hi, lo);
    }
  }

  /** Offers an id that decoders don't see. It never wins, and is ambiguous if it would have. */
  void offerOverridden(int part, int rank, long hi, long lo) {
    overridden.add(new Offer(part, rank, new KeyId(hi, lo)));
  }

  /** Whether the part already has an id that comes before this rank. */
  boolean outranks(int part, int rank) {
    return parts.get(part, RANK) < rank;
  }

  private boolean isGone(int part) {
    return ids[2 * part] == GONE.hi() && ids[2 * part + 1] == GONE.lo();
  }

  /**
   * Offers an id that is listed as erased. One of that rank which is still there wins: had there
   * been two, the whole event would have gone, so the listed path is another Protobuf entry's too.
   */
  void offerGone(int part, int rank) {
    if (rank < parts.get(part, RANK)) {
      // An erased Protobuf id is met in its field's turn, which may be later than it came.
      ambiguous.clear(part);
      offer(part, rank, GONE.hi(), GONE.lo());
    }
  }

  /** Ends the offers. */
  void settle() {
    for (int nth = 0; nth < overridden.size(); nth++) {
      Offer offer = overridden.get(nth);
      int part = offer.part();
      boolean agrees =
          parts.get(part, RANK) != NO_RANK
              && offer.id().equals(new KeyId(ids[2 * part], ids[2 * part + 1]));
      if (!agrees && !outranks(part, offer.rank())) {
        ambiguous.set(part);
        people.add(offer.id());
      }
    }
    if (hasErasedName()) {
      withdrawDoubtfulIds();
    }
    for (int part = 0; part < parts.size(); part++) {
      boolean named = parts.get(part, RANK) != NO_RANK;
      parts.set(part, PERSON, named ? people.add(ids[2 * part], ids[2 * part + 1]) : -1);
    }
    if (!formerIds.isEmpty()) {
      // An id that was outranked may be erased later, and the event's keys must not change then.
      formerIds.keySet().removeIf(id -> people.indexOf(id.hi(), id.lo()) < 0);
    }
  }

  /** A lesser id must not take the values of someone whom only an erased name tied to them. */
  private void withdrawDoubtfulIds() {
    ErasedLinks known = Objects.requireNonNull(links);
    int[] named =
        IntStream.range(0, parts.size())
            .filter(part -> parts.get(part, RANK) < LAST_RANK)
            .toArray();
    for (int part : named) {
      known.offer(role(part), binding(part), parts.get(part, RANK));
    }
    for (int part : named) {
      if (known.mayBeOutranked(role(part), binding(part), parts.get(part, RANK))) {
        parts.set(part, RANK, NO_RANK);
        aliases.add(new KeyId(ids[2 * part], ids[2 * part + 1]));
      }
    }
  }

  /** Whether a name on the way to a declared path is erased or lost. */
  boolean hasErasedName() {
    return erasedNames > 0;
  }

  /** The entry in {@link #people} of whoever has the part, or -1 if it has no id. */
  int person(int part) {
    return parts.get(part, PERSON);
  }

  private int binding(int part) {
    return parts.get(part, SLOT) / roles;
  }

  int role(int part) {
    return parts.get(part, SLOT) % roles;
  }

  /** Whether a role with no wildcard has an id. */
  boolean isNamed(int role) {
    return role < slots.length && slots[role] != 0 && person(slots[role] - 1) >= 0;
  }

  /** Whether any of a role's parts has an id. */
  boolean namesAnyone(int role) {
    return IntStream.range(0, parts.size())
        .anyMatch(part -> role(part) == role && person(part) >= 0);
  }

  /** Whether more than one part is that of someone whose id was erased. */
  boolean hasSeveralGone() {
    int gone = people.indexOf(GONE.hi(), GONE.lo());
    return gone >= 0
        && IntStream.range(0, parts.size()).filter(part -> person(part) == gone).count() > 1;
  }

  /** The own id of the one person whose keys are all that is named, if that is so. */
  Optional<KeyId> onlyPerson() {
    List<KeyId> own =
        people.ids().toList().stream().map(id -> ownIds.getOrDefault(id, id)).distinct().toList();
    return own.size() == 1 ? Optional.of(own.getFirst()) : Optional.empty();
  }

  /** Whether any part was given two ids of one rank. */
  boolean ambiguous() {
    return !ambiguous.isEmpty();
  }

  boolean isAmbiguous(int part) {
    return ambiguous.get(part);
  }
}
