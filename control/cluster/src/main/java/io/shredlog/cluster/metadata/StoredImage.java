package io.shredlog.cluster.metadata;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Table;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.raft.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** An image whose rows are bytes, each decoded when first read. */
final class StoredImage implements Image {
  static final StoredImage EMPTY = new StoredImage(0, new TreeMap<>());
  static final StoredFormat<Whole> FORMAT = new StoredFormat<>("SLMD", 1, Codec.cbor(Whole.class));

  /** About the most that one message or command carries of an image. */
  static final int PIECE_BYTES = 2 << 20;

  /** What a row takes in a {@link Whole}, beside its key and its value. */
  private static final int ROW_BYTES = 28;

  private static final Contents NO_ROWS = new Contents(0, TreePMap.empty(), 0);

  /** Where a piece begins. */
  record Place(String table, String key) {
    static final Place FIRST = new Place("", "");
  }

  /** Some of an image's rows, and where the next piece begins, unless this is the last. */
  record Piece(Whole rows, @Nullable Place next) {}

  /** An image as it is sent and stored. One that came in pieces may list a table several times. */
  record Whole(long version, List<WholeTable> tables) {
    static Whole joined(List<Whole> pieces) {
      return new Whole(
          pieces.getLast().version,
          pieces.stream().flatMap(piece -> piece.tables.stream()).toList());
    }

    /** The same rows as a later version, in which every table looks changed. */
    Whole renumbered(long later) {
      return new Whole(
          later,
          tables.stream().map(table -> new WholeTable(table.name(), later, table.rows())).toList());
    }
  }

  record WholeTable(String name, long version, List<WholeRow> rows) {
    WholeTable named(String other) {
      return new WholeTable(other, version, rows);
    }
  }

  record WholeRow(String key, long version, byte[] value) {}

  /**
   * One table.
   *
   * @param read rows that have been asked for. Each level of the tree costs a wait for memory.
   */
  private record Contents(
      long version,
      TreePMap<String, Row> rows,
      long bytes,
      Map<String, Row> read,
      Map<Object, List<?>> found) {
    private static final int MOST_READ = 4096;

    Contents(long version, TreePMap<String, Row> rows, long bytes) {
      this(version, rows, bytes, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    @Nullable Row get(String key) {
      Row row = read.get(key);
      if (row == null) {
        row = rows.get(key);
        if (row != null && read.size() < MOST_READ) {
          read.put(key, row);
        }
      }
      return row;
    }
  }

  private static final class Row {
    final long version;
    final byte[] bytes;
    private volatile @Nullable Object decoded;

    Row(long version, byte[] bytes) {
      this.version = version;
      this.bytes = bytes;
    }

    boolean isSameAs(@Nullable Row other) {
      return other != null && version == other.version && Arrays.equals(bytes, other.bytes);
    }

    <V> V value(Table<V> table) {
      Object value = decoded;
      if (value == null) {
        value = Codec.cbor(table.type()).decode(bytes);
        decoded = value;
      }
      return table.type().cast(value);
    }
  }

  private final long version;
  private final SortedMap<String, Contents> tables;

  /** The same, for look-ups, of which every append and fetch makes several. */
  private final Map<String, Contents> byName;

  private StoredImage(long version, SortedMap<String, Contents> tables) {
    this.version = version;
    this.tables = tables;
    byName = new HashMap<>(tables);
  }

  static StoredImage of(Whole whole) {
    var tables = new TreeMap<String, Contents>();
    whole.tables().stream()
        .collect(Collectors.groupingBy(WholeTable::name))
        .forEach((name, parts) -> tables.put(name, contentsOf(parts)));
    return new StoredImage(whole.version(), tables);
  }

  private static Contents contentsOf(List<WholeTable> parts) {
    var rows = new TreeMap<String, Row>();
    long bytes = 0;
    for (WholeTable part : parts) {
      for (WholeRow row : part.rows()) {
        rows.put(row.key(), new Row(row.version(), row.value()));
        bytes += bytesOf(row.key(), row.value());
      }
    }
    return new Contents(parts.getFirst().version(), TreePMap.fromSortedMap(rows), bytes);
  }

  Whole whole() {
    return piece(Place.FIRST, Long.MAX_VALUE).rows();
  }

  Piece piece(Place from) {
    return piece(from, PIECE_BYTES);
  }

  private Piece piece(Place from, long mostBytes) {
    var found = new ArrayList<WholeTable>();
    long bytes = 0;
    for (var table : tables.tailMap(from.table()).entrySet()) {
      String name = table.getKey();
      var rows = new ArrayList<WholeRow>();
      found.add(new WholeTable(name, table.getValue().version(), rows));
      String first = name.equals(from.table()) ? from.key() : "";
      for (var row : table.getValue().rows().tailMap(first).entrySet()) {
        if (bytes >= mostBytes) {
          return new Piece(new Whole(version, found), new Place(name, row.getKey()));
        }
        rows.add(new WholeRow(row.getKey(), row.getValue().version, row.getValue().bytes));
        bytes += bytesOf(row.getKey(), row.getValue().bytes);
      }
    }
    return new Piece(new Whole(version, found), null);
  }

  /** The next image. It shares every row that the delta leaves alone. */
  StoredImage with(Delta delta) {
    var next = new TreeMap<>(tables);
    for (Delta.Change change : delta.changes()) {
      Contents before = next.getOrDefault(change.table(), NO_ROWS);
      String key = change.key();
      byte[] value = change.value();
      Row old = before.rows().get(key);
      long growth = bytesOf(key, value) - bytesOf(key, old == null ? null : old.bytes);
      TreePMap<String, Row> rows =
          value == null
              ? before.rows().minus(key)
              : before.rows().plus(key, new Row(delta.version(), value));
      next.put(change.table(), new Contents(delta.version(), rows, before.bytes() + growth));
    }
    return new StoredImage(delta.version(), next);
  }

  /** The same, but that one table is as another image has it. */
  StoredImage withTableOf(StoredImage other, String table) {
    var next = new TreeMap<>(tables);
    next.put(table, other.contents(table));
    return new StoredImage(version, next);
  }

  /** The same, but that only the version is left of one table. */
  StoredImage withoutRowsOf(String table) {
    var next = new TreeMap<>(tables);
    next.computeIfPresent(table, (_, all) -> new Contents(all.version(), TreePMap.empty(), 0));
    return new StoredImage(version, next);
  }

  Stamp stamp() {
    Lineage lineage = Lineage.of(this);
    return new Stamp(version, lineage == null ? null : lineage.leader());
  }

  /**
   * Whether this image is later than another, and descends from it. Until the switch to 0.3.0 that
   * is guessed, by whether they agree on every table and row that this has not changed since.
   */
  boolean mayFollow(StoredImage other) {
    if (Lineage.of(this) != null || Lineage.of(other) != null) {
      return Lineage.supersedes(this, other);
    }
    return version > other.version
        && (Terms.lastRecovery(version) > other.version
            || Stream.concat(tables.keySet().stream(), other.tables.keySet().stream())
                .distinct()
                .allMatch(table -> agreesWith(other, table)));
  }

  private boolean agreesWith(StoredImage earlier, String table) {
    Contents now = contents(table);
    Contents then = earlier.contents(table);
    if (now.version() <= earlier.version
        && (now.version() != then.version() || now.rows().size() != then.rows().size())) {
      return false;
    }
    return now.rows().entrySet().stream()
        .filter(row -> row.getValue().version <= earlier.version)
        .allMatch(row -> row.getValue().isSameAs(then.rows().get(row.getKey())));
  }

  /** How many rows there are in all. */
  int size() {
    return tables.values().stream().mapToInt(table -> table.rows().size()).sum();
  }

  @Override
  public long bytes() {
    return tables.values().stream().mapToLong(Contents::bytes).sum();
  }

  static long bytesOf(String key, byte @Nullable [] value) {
    return value == null ? 0 : ROW_BYTES + key.length() + value.length;
  }

  /** Whether it is large enough to be sent as {@link Piece}s. */
  boolean travelsInPieces() {
    return bytes() > PIECE_BYTES;
  }

  @Override
  public MetadataEdit scratch() {
    return new OpenEdit(this);
  }

  @Override
  public int sizeOf(Table<?> table) {
    return contents(table.name()).rows().size();
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public long versionOf(Table<?> table) {
    return versionOf(table.name(), null);
  }

  /** When a row last changed, or 0 if it is absent. With no key, when the table did. */
  long versionOf(String table, @Nullable String key) {
    if (key == null) {
      return contents(table).version();
    }
    Row row = contents(table).rows().get(key);
    return row == null ? 0 : row.version;
  }

  byte @Nullable [] bytes(String table, String key) {
    Row row = contents(table).rows().get(key);
    return row == null ? null : row.bytes;
  }

  @Override
  public <V> @Nullable V get(Table<V> table, String key) {
    Row row = contents(table.name()).get(key);
    return row == null ? null : row.value(table);
  }

  @Override
  public <V> List<V> withPrefix(Table<V> table, String prefix) {
    var values = new ArrayList<V>();
    for (var row : contents(table.name()).rows().tailMap(prefix).entrySet()) {
      if (!row.getKey().startsWith(prefix)) {
        break;
      }
      values.add(row.getValue().value(table));
    }
    return Collections.unmodifiableList(values);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> List<V> where(Table<V> table, Object name, Predicate<V> test) {
    return (List<V>)
        contents(table.name())
            .found()
            .computeIfAbsent(name, _ -> Image.super.where(table, name, test));
  }

  private Contents contents(String table) {
    return byName.getOrDefault(table, NO_ROWS);
  }
}
