package io.shredlog.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.env.Refusal;
import io.shredlog.schemas.SchemaRoutes.Loaded;
import io.shredlog.schemas.SchemaRoutes.Refused;
import io.shredlog.sealing.schema.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The rows that some schemas would add to an image. Working them out compiles each schema, which is
 * too slow for a transaction, so {@link #commit} only checks that their names are still free.
 */
final class Additions {
  /** Every node and keeper holds all of this in memory, and gets it whole when it joins. */
  static final int MOST_BYTES = 16 << 20;

  private static final int LONGEST_LABEL = 1000;

  /** How many rows there are, and what they take. */
  record Totals(int rows, long bytes) {
    static final Table<Totals> TABLE = new Table<>("schema-totals", Totals.class);
    static final String KEY = "all";

    static Totals of(Rows rows) {
      return Objects.requireNonNullElse(rows.get(TABLE, KEY), new Totals(0, 0));
    }
  }

  private final Rows image;
  private final long atMillis;
  private final String by;
  private final Map<String, StoredSchema> fresh = new LinkedHashMap<>();
  private final List<Refused> refused = new ArrayList<>();
  private int added;
  private int held;

  Additions(Rows image, long atMillis, String by) {
    this.image = image;
    this.atMillis = atMillis;
    this.by = by;
  }

  /**
   * Takes a schema, or notes why not.
   *
   * @param isChosen whether an operator has put its references in order
   */
  void offer(Definition schema, boolean isChosen) {
    String guid = schema.guid() == null ? null : schema.guid().toLowerCase(Locale.ROOT);
    if ((guid == null && schema.id() == null)
        || (guid != null && !guid.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){4}\\p{XDigit}{8}"))) {
      throw Refusal.invalid(
          "Give each schema its registry's id, or a GUID such as 0b9e2c1a-7d34-4f60-a1c5-3e8f6d2b9a47.");
    }
    String name = Objects.requireNonNullElse(schema.id(), guid).toString();
    try {
      StoredSchema row = rowOf(name, schema, isChosen);
      int before = fresh.size();
      requireSameIfHeld(name, row);
      if (guid != null) {
        requireSameIfHeld(guid, row);
      }
      if (find(name) == null) {
        fresh.put(name, row);
      }
      if (guid != null && find(guid) == null) {
        fresh.put(guid, row.alias(guid, atMillis, by));
      }
      added += fresh.size() > before ? 1 : 0;
      held += fresh.size() > before ? 0 : 1;
    } catch (Refusal why) {
      boolean conflict = why.kind() == Refusal.Kind.CONFLICT;
      String reason = (conflict ? "" : "Schema " + name + " can't be added. ") + why.getMessage();
      refused.add(new Refused(name, conflict, reason));
    }
  }

  /** Takes a row from a backup. It is not compiled, since the cluster that made it did that. */
  void restore(StoredSchema row) {
    if (find(row.name()) == null) {
      fresh.put(row.name(), row);
    } else {
      StoredSchema text = row.sameAs() == null ? row : find(row.sameAs().toString());
      if (isAnotherHeld(row.name(), Objects.requireNonNull(text))) {
        throw Refusal.conflict(
            "This cluster has another schema as %s than the old one had. Restore into a new cluster."
                .formatted(row.name()));
      }
    }
  }

  private StoredSchema rowOf(String name, Definition schema, boolean isChosen) {
    Map<String, Integer> inOrder = Objects.requireNonNullElse(schema.references(), Map.of());
    Map<String, Integer> references = new TreeMap<>(inOrder);
    if (schema.schema().getBytes(UTF_8).length > Definition.MOST_BYTES) {
      throw Refusal.invalid("A schema may have up to 1 MiB of text.");
    } else if (references.containsValue(null)
        || Stream.concat(references.keySet().stream(), Stream.ofNullable(schema.subject()))
            .anyMatch(label -> label.length() > LONGEST_LABEL)) {
      throw Refusal.invalid(
          "Each reference needs an id, and its name and the subject may have up to 1,000 characters.");
    }
    WrongFiles.refuse(schema.type(), schema.schema());
    byte[] deflated = StoredSchema.deflate(schema.schema());
    StoredSchema untitled = row(name, schema, deflated, references, null);
    StoredSchema there = find(name);
    if (there != null && there.isCopyOf(untitled)) {
      return there;
    }
    Map<String, Integer> settled =
        new Compilation(untitled, this::find).settled(inOrder, this::find);
    var compilation = new Compilation(row(name, schema, deflated, settled, null), this::find);
    Schema compiled = compilation.schema();
    StoredSchema row = row(name, schema, deflated, settled, compiled.name());
    if (isChosen || (there != null && !isAnotherHeld(name, row))) {
      return row;
    }
    // Java's serializers take the first of two versions of a reference, and Python's the last.
    List<Schema> rivals =
        compilation.otherReadings().filter(other -> !other.readsAs(compiled)).toList();
    if (there != null) {
      return rivals.stream().anyMatch(compile(there)::readsAs) ? there : row;
    } else if (!rivals.isEmpty()) {
      throw Refusal.invalid(
          "It reaches two versions of one reference, and serializers differ on which counts. Register it with one, or add it with `shredlog schema add`, and give first the `--reference` that its producers use.");
    }
    return row;
  }

  private StoredSchema row(
      String name,
      Definition schema,
      byte[] deflated,
      Map<String, Integer> references,
      @Nullable String title) {
    return new StoredSchema(
        name,
        0,
        schema.type(),
        deflated,
        references,
        null,
        title,
        schema.subject(),
        schema.version(),
        atMillis,
        by);
  }

  private boolean isAnotherHeld(String name, StoredSchema row) {
    StoredSchema there = find(name);
    return there != null && !there.isCopyOf(row) && !meanTheSame(there, row);
  }

  private void requireSameIfHeld(String name, StoredSchema row) {
    if (isAnotherHeld(name, row)) {
      throw Refusal.conflict(
          "The cluster has another schema as %s, and a schema never changes, since events were sealed by it. Register the new one under an id that the cluster lacks."
              .formatted(name));
    }
  }

  /**
   * A registry respells what it is given. Little is compiled of a JSON schema, so its text counts.
   */
  private boolean meanTheSame(StoredSchema one, StoredSchema other) {
    var json = JsonMapper.shared();
    return compile(one).readsAs(compile(other))
        && (one.type() != Schema.Format.JSON
            || json.readTree(one.text()).equals(json.readTree(other.text())));
  }

  private Schema compile(StoredSchema row) {
    return new Compilation(row, this::find).schema();
  }

  private @Nullable StoredSchema find(String name) {
    StoredSchema row = fresh.get(name);
    if (row == null) {
      return StoredSchema.find(image, name);
    }
    return row.sameAs() == null ? row : find(row.sameAs().toString());
  }

  /** Adds the rows. Gives false, and adds none, if another has taken one of the names meanwhile. */
  boolean commit(MetadataEdit tx) {
    var wanted = new ArrayList<StoredSchema>();
    for (StoredSchema row : fresh.values()) {
      StoredSchema there = tx.get(StoredSchema.TABLE, row.name());
      if (there == null) {
        wanted.add(row);
      } else if (!there.isCopyOf(row)) {
        return false;
      }
    }
    if (!wanted.isEmpty()) {
      Totals before = Totals.of(tx);
      long bytes = before.bytes + wanted.stream().mapToLong(StoredSchema::bytes).sum();
      if (bytes > MOST_BYTES) {
        throw Refusal.conflict(
            "The cluster holds up to 16 MiB of compressed schemas, and these would not fit. Add only those that its events name, with `shredlog schema add`.");
      }
      int number = before.rows;
      for (StoredSchema row : wanted) {
        tx.put(StoredSchema.TABLE, row.name(), row.numbered(number++));
      }
      tx.put(Totals.TABLE, Totals.KEY, new Totals(number, bytes));
    }
    return true;
  }

  Loaded outcome() {
    return new Loaded(added, held, refused);
  }
}
