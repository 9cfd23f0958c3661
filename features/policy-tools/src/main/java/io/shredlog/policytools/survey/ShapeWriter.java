package io.shredlog.policytools.survey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.sealing.Policy;
import io.shredlog.sealing.SealedPlaces;
import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.ids.LetterCase;
import io.shredlog.sealing.json.JsonTape;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.policy.CompiledPolicy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts an event's parts into their shapes, and hands their values to its row. */
final class ShapeWriter {
  private static final int MOST_DEPTH = 12;
  private static final int MOST_ELEMENTS_IN_A_ROW = 16;
  private static final int MOST_NAMES_REMEMBERED = 10_000;

  /** What a field's name says about ids. */
  private enum Naming {
    NO_ID,
    MAYBE_ID,
    /** The policy has an id under that name. */
    ID
  }

  /** Where a value is. Values that are not {@code inRow} are only counted. */
  private record Spot(
      FieldSummary shape,
      int place,
      int elements,
      int lists,
      int depth,
      Naming naming,
      boolean inRow,
      SealedPlaces planned) {
    static Spot top(FieldSummary shape, int place, Naming naming, SealedPlaces planned) {
      return new Spot(shape, place, 0, 0, 0, naming, true, planned);
    }

    Spot in(SealedPlaces other) {
      return new Spot(shape, place, elements, lists, depth, naming, inRow, other);
    }

    Spot below(FieldSummary child, String step, Naming id) {
      boolean wanted = inRow && !(depth == 0 && step.equals("schema"));
      return new Spot(
          child,
          Row.below(place, step),
          elements,
          lists,
          depth + 1,
          id,
          wanted,
          SealedPlaces.UNKNOWN);
    }

    Spot element(FieldSummary child, String step, int position) {
      boolean wanted = inRow && lists < Integer.BYTES && position < MOST_ELEMENTS_IN_A_ROW;
      int at = elements | (position << (Byte.SIZE * lists));
      Naming id =
          naming == Naming.NO_ID && step.equals(FieldSummary.NAMES) ? Naming.MAYBE_ID : naming;
      return new Spot(
          child,
          Row.below(place, step),
          at,
          lists + 1,
          depth + 1,
          id,
          wanted,
          SealedPlaces.UNKNOWN);
    }
  }

  private final RowWriter row;
  private final boolean sketching;
  private final Predicate<String> meansNobody;
  private final JsonTape[] tapes = new JsonTape[MOST_DEPTH + 1];
  private final Map<String, Naming> namings = new HashMap<>();

  /** The last name in the path of each of the policy's ids. The key's is empty. */
  private final Set<String> idNames;

  private final boolean ignoresCase;

  /** What the policy's plan makes of the event being counted. */
  SealedPlaces planned = SealedPlaces.UNKNOWN;

  /** How many more shapes may be made. */
  int room;

  /** A policy says what names nobody. Only a draft needs sketches, which hash every value. */
  ShapeWriter(RowWriter row, @Nullable Policy policy) {
    this.row = row;
    this.sketching = policy == null;
    this.meansNobody =
        policy == null ? Vocabulary::meansNobody : text -> isNotAnId(policy.compiled(), text);
    this.idNames = policy == null ? Set.of() : idNamesOf(policy.compiled());
    this.ignoresCase = policy != null && policy.ignoresCase();
  }

  private static Set<String> idNamesOf(CompiledPolicy policy) {
    return Stream.concat(policy.declared().stream(), Stream.of(policy.noValue()))
        .flatMap(entity -> entity.roles().stream())
        .flatMap(role -> role.ids().stream())
        .map(
            id ->
                id.steps().stream()
                    .flatMap(step -> Stream.ofNullable(step.name()))
                    .reduce("", (_, later) -> later))
        .collect(Collectors.toSet());
  }

  private Naming namingOf(String name) {
    if (idNames.contains(name)) {
      return Naming.ID;
    }
    return name.isEmpty() || Vocabulary.mayBeId(name) ? Naming.MAYBE_ID : Naming.NO_ID;
  }

  private static boolean isNotAnId(CompiledPolicy policy, String text) {
    return !policy.notIds().names().isEmpty()
        && policy.notIds().get(policy.ignoresCase() ? LetterCase.lower(text) : text) != null;
  }

  /** The bytes may be what the key decodes to, and then differ in length from those sent. */
  void key(FieldSummary shape, byte[] bytes, int start, int length, int sentLength) {
    countSize(shape, sentLength);
    bytes(Spot.top(shape, Row.KEY, namingOf(""), planned.key()), bytes, start, length);
  }

  void header(
      FieldSummary headers, String name, int position, byte[] bytes, int start, int length) {
    Spot header = member(Spot.top(headers, Row.HEADERS, Naming.NO_ID, planned), name, position);
    countSize(header.shape, length);
    bytes(header.in(planned.header(name, position)), bytes, start, length);
  }

  void json(FieldSummary shape, JsonTape tape) {
    value(Spot.top(shape, Row.VALUE, Naming.NO_ID, planned.value()), tape, 0);
    RequiredFields.markCloudEvent(shape, "");
    RequiredFields.markConnectSchema(tape, shape, shape);
  }

  void notJson(FieldSummary shape, byte[] bytes, int start, int length) {
    shape.add(Trait.SEEN, 1);
    shape.add(Trait.NOT_JSON, 1);
    shape.add(Trait.BYTES, length);
    String first = new String(bytes, start, Math.min(length, 32), UTF_8);
    shape.add(Trait.BINARY, !first.startsWith("{") && TextGuesser.isBinary(first) ? 1 : 0);
  }

  private void value(Spot spot, JsonTape tape, int value) {
    FieldSummary shape = spot.shape;
    shape.add(Trait.SEEN, 1);
    shape.add(Trait.BYTES, tape.length(value));
    if (tape.isContainer(value)) {
      shape.add(tape.isObject(value) ? Trait.OBJECT : Trait.LIST, 1);
      children(spot, tape, value);
    } else if (tape.isNull(value)) {
      shape.add(Trait.NULL, 1);
    } else if (tape.isString(value)) {
      String text = tape.text(value);
      if (!embedded(spot, text)) {
        text(spot, text);
      }
    } else if (tape.isNumber(value)) {
      shape.add(Trait.NUMBER, 1);
      scalar(spot, tape.text(value), Trait.OPAQUE);
    } else {
      shape.add(Trait.BOOLEAN, 1);
      scalar(spot, Boolean.toString(tape.length(value) == "true".length()), null);
    }
  }

  private void children(Spot spot, JsonTape tape, int container) {
    int position = 0;
    for (int child = container + 1; child < tape.after(container); child = tape.after(child)) {
      if (spot.depth >= MOST_DEPTH || room <= 0) {
        spot.shape.add(Trait.UNREAD, 1);
        return;
      } else if (!tape.isMember(child)) {
        value(
            spot.element(counted(spot.shape.makeEach()), FieldSummary.EACH, position)
                .in(spot.planned.element(position)),
            tape,
            child);
      } else if (!tape.nameIsPlaceholder(child)) {
        String name = tape.name(child);
        value(member(spot, name, position).in(spot.planned.member(name, position)), tape, child);
      }
      position++;
    }
  }

  private Spot member(Spot object, String name, int position) {
    FieldSummary member = object.shape.members().get(name);
    if (member == null) {
      member = counted(object.shape.makeMember(name));
      FieldSummary names = counted(object.shape.makeNames());
      names.add(Trait.SEEN, 1);
      text(object.element(names, FieldSummary.NAMES, position), name);
      if (!object.shape.members().containsKey(name)) {
        return object.element(member, FieldSummary.EACH, position);
      }
    }
    if (namings.size() == MOST_NAMES_REMEMBERED) {
      namings.clear();
    }
    return object.below(member, name, namings.computeIfAbsent(name, this::namingOf));
  }

  private FieldSummary counted(FieldSummary shape) {
    room -= shape.count(Trait.SEEN) == 0 ? 1 : 0;
    return shape;
  }

  /** Reads text as the JSON object or list that it holds, if it holds one. */
  private boolean embedded(Spot spot, String text) {
    String start = text.stripLeading();
    if (!(start.startsWith("{") || start.startsWith("[")) || spot.depth >= MOST_DEPTH) {
      return false;
    }
    if (tapes[spot.depth] == null) {
      tapes[spot.depth] = new JsonTape();
    }
    JsonTape tape = tapes[spot.depth];
    byte[] bytes = text.getBytes(UTF_8);
    if (tape.scan(bytes, 0, bytes.length) != JsonTape.Result.VALID) {
      return false;
    }
    spot.shape.add(Trait.HOLDS_JSON, 1);
    FieldSummary inside = counted(spot.shape.makeInside());
    value(spot.below(inside, FieldSummary.INSIDE, Naming.NO_ID).in(spot.planned.inside()), tape, 0);
    if (spot.place == Row.KEY) {
      RequiredFields.markConnectSchema(tape, spot.shape, inside);
    } else {
      RequiredFields.markConnect(tape, inside);
    }
    return true;
  }

  private static void countSize(FieldSummary shape, int length) {
    shape.add(Trait.FOUR_BYTES, length == 4 ? 1 : 0);
    shape.add(Trait.EIGHT_BYTES, length == 8 ? 1 : 0);
    shape.add(Trait.SIXTEEN_BYTES, length == 16 ? 1 : 0);
  }

  private void bytes(Spot spot, byte[] bytes, int start, int length) {
    FieldSummary shape = spot.shape;
    shape.add(Trait.SEEN, 1);
    if (length < 0) {
      shape.add(Trait.NULL, 1);
      return;
    }
    shape.add(Trait.BYTES, length);
    if (JsonText.isString(bytes, start, length)) {
      text(spot, JsonText.of(bytes, start, length));
      return;
    }
    String text = new String(bytes, start, length, UTF_8);
    if (embedded(spot, text)) {
      return;
    } else if (!TextGuesser.isBinary(text)) {
      text(spot, text);
      return;
    }
    shape.add(Trait.BINARY, 1);
    shape.add(Trait.STRING, 1);
    ByteBuffer binary = ByteBuffer.wrap(bytes, start, length);
    switch (length) {
      case 4 -> scalar(spot, Integer.toString(binary.getInt()), Trait.OPAQUE);
      case 8 -> scalar(spot, Long.toString(binary.getLong()), Trait.OPAQUE);
      case 16 ->
          scalar(spot, new UUID(binary.getLong(), binary.getLong()).toString(), Trait.OPAQUE);
      default -> scalar(spot, text, Trait.ENCODED);
    }
  }

  private void text(Spot spot, String text) {
    spot.shape.add(Trait.STRING, 1);
    if (!text.isEmpty() && text.chars().allMatch(c -> c >= '0' && c <= '9')) {
      spot.shape.add(Trait.DIGITS, 1);
    }
    scalar(spot, text, TextGuesser.of(text));
  }

  private void scalar(Spot spot, String text, @Nullable Trait look) {
    FieldSummary shape = spot.shape;
    if (text.isEmpty() || meansNobody.test(text)) {
      shape.addPlaceholder(text);
      return;
    }
    // Protobuf shows these for a field that has no bytes.
    boolean unset = text.equals("0") || text.equals("false");
    shape.add(Trait.LEFT_CLEAR, spot.planned.isClear() && !unset ? 1 : 0);
    shape.add(Trait.IN_A_HOLE, spot.planned.isSealed() ? 1 : 0);
    if (look != null) {
      shape.add(look, 1);
    }
    boolean mayBeId = spot.naming != Naming.NO_ID;
    if ((look == null || look == Trait.PROSE) && mayBeId && shape.wantsOddOnes()) {
      shape.oddOnes().add(row.hash(text));
    }
    if (sketching) {
      shape.addHash(row.hash(text));
    }
    // A draft must not take a key that only holds an address for the address.
    if (spot.naming == Naming.ID || (mayBeId && look == Trait.EMAIL)) {
      Trait disguise = IdText.disguiseOf(text, look == Trait.EMAIL);
      if (disguise != null) {
        shape.add(disguise, 1);
      }
    }
    if (spot.inRow) {
      String compared = ignoresCase ? CaseFolding.fold(text) : text;
      row.add(
          spot.place, spot.elements, compared, mayBeId || look == Trait.PHONE, look == Trait.EMAIL);
      if (spot.naming == Naming.ID) {
        addFormsAndSort(spot, text);
      }
      if (spot.naming == Naming.ID || look == Trait.EMAIL || look == Trait.PHONE) {
        addForm(spot, Row.PLAIN, IdText.plainOf(text, look == Trait.PHONE), compared);
      }
    }
  }

  private void addFormsAndSort(Spot spot, String id) {
    addForm(spot, Row.CORE, IdText.coreOf(id), id);
    for (int cut = 1; cut <= Row.SHORTER.size(); cut++) {
      addForm(spot, Row.SHORTER.get(cut - 1), IdText.shortened(id, cut), id);
    }
    row.add(Row.below(spot.place, Row.SORT), spot.elements, IdText.sortOf(id), false, false);
  }

  /** A form is a ticket too, so that the events of both spellings are sampled together. */
  private void addForm(Spot spot, String step, String form, String text) {
    if (!form.equals(text)) {
      String compared = ignoresCase ? CaseFolding.fold(form) : form;
      row.add(Row.below(spot.place, step), spot.elements, compared, true, false);
    }
  }
}
