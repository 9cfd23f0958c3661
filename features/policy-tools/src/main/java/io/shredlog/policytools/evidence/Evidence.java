package io.shredlog.policytools.evidence;

import io.shredlog.policytools.survey.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** Compares an entity's fields across its sampled events, to tell which id each one goes with. */
public final class Evidence {
  private static final int IDENTITIES_OF_A_CROWD = 4;
  private static final int VALUES_OF_A_CROWD = 8;

  /** One person's place in one event. */
  private record Seat(int row, int elements) {}

  private record Cell(Seat seat, int hash) {}

  /** The hashes of an id and of a value that one event has together. */
  public record Pair(int id, int value, int row) {}

  /** When an event was: by its timestamp, and then by its offset. */
  public record Moment(long timestamp, long offset) implements Comparable<Moment> {
    @Override
    public int compareTo(Moment other) {
      int byTime = Long.compare(timestamp, other.timestamp);
      return byTime != 0 ? byTime : Long.compare(offset, other.offset);
    }

    public boolean isAfter(Moment other) {
      return compareTo(other) > 0;
    }
  }

  private static final class Company {
    final Set<Integer> others = new HashSet<>();
    int times;
    int row;
  }

  private final List<Row> rows;
  private final Map<Integer, List<Cell>> cells = new HashMap<>();
  private final Map<List<Field>, Map<Seat, Integer>> seats = new HashMap<>();

  public Evidence(List<Row> rows) {
    this.rows = rows;
    for (int number = 0; number < rows.size(); number++) {
      Row row = rows.get(number);
      for (int cell = 0; cell < row.size(); cell++) {
        cells
            .computeIfAbsent(row.place(cell), _ -> new ArrayList<>())
            .add(new Cell(new Seat(number, row.elements(cell)), row.hash(cell)));
      }
    }
  }

  /** Takes what was seen in one field for another of the same form, where nothing was. */
  public void assumeLike(Field seen, Field unseen) {
    cells.putIfAbsent(unseen.place(), cellsOf(seen));
    for (int child = 0; child < seen.children().size(); child++) {
      assumeLike(seen.children().get(child), unseen.children().get(child));
    }
  }

  /** The numbers of the sampled events that have a value there. */
  public BitSet eventsWith(Field field) {
    var events = new BitSet();
    cellsOf(field).forEach(cell -> events.set(cell.seat.row));
    return events;
  }

  /** For the first of these places that holds an id. They must {@link Field#reaches} the field. */
  public Tie tie(List<Field> idPlaces, Field field) {
    List<Pair> pairs = pairs(idPlaces, field);
    var byId = new HashMap<Integer, Company>();
    var byValue = new HashMap<Integer, Company>();
    for (Pair pair : pairs) {
      meet(byId, pair.id, pair.value, pair.row);
      meet(byValue, pair.value, pair.id, pair.row);
    }
    Company widest = new Company();
    for (Company company : byId.values()) {
      widest = company.others.size() > widest.others.size() ? company : widest;
    }
    return new Tie(
        pairs.size(),
        (int) pairs.stream().filter(pair -> pair.id == pair.value).count(),
        byValue.size(),
        byId.size(),
        repeated(byId),
        mixed(byId),
        repeated(byValue),
        mixed(byValue),
        widest.others.size(),
        byId.isEmpty() ? null : whereIs(widest.row));
  }

  /** Whether the field goes with the first person where the two part company. */
  public boolean prefers(List<Field> one, List<Field> other, Field field) {
    Tie ours = tie(one, field);
    Tie theirs = tie(other, field);
    if (ours.isExclusive() && theirs.isShared()) {
      return true;
    } else if (!ours.isSteady() || !theirs.wanders()) {
      return false;
    }
    // Several events about one order keep its values steady without saying whose they are.
    Field rival = other.getFirst();
    return (Signs.isIdentity(field) && ours.isExclusive())
        || (one.getFirst().reaches(rival) && tie(one, rival).splitIds() >= Tie.ENOUGH);
  }

  /** Where one of the ids has so many values of this field that it can't be one person's. */
  public Optional<String> crowdAt(List<Field> ids, Field field) {
    Tie tie = tie(ids, field);
    if (ids.stream().anyMatch(Signs::identifiesRow) && tie.widest() < VALUES_OF_A_CROWD) {
      return Optional.empty();
    }
    boolean othersAreSteady = tie.repeatedIds() >= 10 && 10 * tie.splitIds() <= tie.repeatedIds();
    boolean crowd =
        Signs.isIdentity(field)
            ? tie.widest()
                >= Math.clamp(tie.values() / 20, IDENTITIES_OF_A_CROWD, VALUES_OF_A_CROWD)
            : tie.widest() >= VALUES_OF_A_CROWD && othersAreSteady && Signs.seemsPersonal(field);
    return crowd ? Optional.ofNullable(tie.widestAt()) : Optional.empty();
  }

  /** Where a word stands in for a made-up id, as "pending" might among numbers. */
  public Optional<String> standInAt(Field id) {
    return Optional.of(id)
        .filter(_ -> id.shape().hasWordsAmongIds())
        .map(
            _ ->
                cellsOf(id).stream()
                    .filter(cell -> id.shape().oddOnes().contains(cell.hash))
                    .findFirst()
                    .map(cell -> whereIs(cell.seat.row))
                    .orElse("an event outside the sample"));
  }

  private String whereIs(int row) {
    return rows.get(row).partition() + ":" + rows.get(row).offset();
  }

  /** The hash of one value for the hash of each id. */
  public Map<Integer, Integer> valuesById(List<Field> idPlaces, Field field) {
    var values = new HashMap<Integer, Integer>();
    pairs(idPlaces, field).forEach(pair -> values.putIfAbsent(pair.id, pair.value));
    return values;
  }

  /** Where a person has a list of values, the first stands for them all. */
  public List<Pair> pairs(List<Field> idPlaces, Field field) {
    Map<Seat, Integer> ids = seats.computeIfAbsent(List.copyOf(idPlaces), this::seatsOf);
    int lists = idPlaces.getFirst().lists().size();
    var done = new HashSet<Seat>();
    var pairs = new ArrayList<Pair>();
    for (Cell cell : cellsOf(field)) {
      var seat = new Seat(cell.seat.row, Row.outermost(cell.seat.elements, lists));
      Integer id = ids.get(seat);
      if (id != null && done.add(seat)) {
        pairs.add(new Pair(id, cell.hash, seat.row));
      }
    }
    return pairs;
  }

  private Map<Seat, Integer> seatsOf(List<Field> idPlaces) {
    var ids = new HashMap<Seat, Integer>();
    idPlaces.forEach(id -> cellsOf(id).forEach(cell -> ids.putIfAbsent(cell.seat, cell.hash)));
    return ids;
  }

  /** The hashes of the ids that each place gave, where no earlier one had an id. */
  public Map<Field, Set<Integer>> idsTakenFrom(List<Field> idPlaces) {
    var taken = new HashSet<Seat>();
    var ids = new LinkedHashMap<Field, Set<Integer>>();
    for (Field place : idPlaces) {
      cellsOf(place).stream()
          .filter(cell -> taken.add(cell.seat))
          .forEach(cell -> ids.computeIfAbsent(place, _ -> new HashSet<>()).add(cell.hash));
    }
    return ids;
  }

  public Moment momentOf(int row) {
    return new Moment(rows.get(row).timestamp(), rows.get(row).offset());
  }

  /** Hands over each id that these places gave, with the moment of each of its events. */
  public void forEachNaming(List<Field> idPlaces, BiConsumer<Integer, Moment> action) {
    seatsOf(idPlaces).forEach((seat, id) -> action.accept(id, momentOf(seat.row)));
  }

  /** For each value's hash, that of what the survey put a step such as {@link Row#CORE} below. */
  public Map<Integer, Integer> notesOn(Field id, String step) {
    Map<Seat, Integer> ids = seatsOf(List.of(id));
    var notes = new HashMap<Integer, Integer>();
    cells.getOrDefault(Row.below(id.place(), step), List.of()).stream()
        .filter(note -> ids.containsKey(note.seat))
        .forEach(note -> notes.put(ids.get(note.seat), note.hash));
    return notes;
  }

  private List<Cell> cellsOf(Field field) {
    return cells.getOrDefault(field.place(), List.of());
  }

  private static void meet(Map<Integer, Company> companies, int one, int other, int row) {
    Company company = companies.computeIfAbsent(one, _ -> new Company());
    company.others.add(other);
    company.times++;
    company.row = row;
  }

  private static int repeated(Map<Integer, Company> companies) {
    return (int) companies.values().stream().filter(company -> company.times > 1).count();
  }

  private static int mixed(Map<Integer, Company> companies) {
    return (int) companies.values().stream().filter(company -> company.others.size() > 1).count();
  }
}
