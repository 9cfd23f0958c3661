package io.shredlog.schemas;

import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.Rows;
import io.shredlog.sealing.schema.Schema;
import io.shredlog.sealing.schema.SchemaId;
import io.shredlog.sealing.schema.Schemas;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The schemas in this node's image, each compiled when an event first names it. Thread-safe. */
public final class HeldSchemas implements Schemas {
  private static final int MOST_COMPILED = 4096;

  private final Metadata metadata;
  private final Map<SchemaId, Schema> compiled = new ConcurrentHashMap<>();

  public HeldSchemas(Metadata metadata) {
    this.metadata = metadata;
  }

  /** Whether there is a schema by that name. */
  public static boolean has(Rows rows, String name) {
    return rows.get(StoredSchema.TABLE, name) != null;
  }

  /** Whether any has a {@linkplain Schema#hasAmbiguousIndex doubtful index}. It compiles them. */
  public static boolean anyHasAmbiguousIndex(Rows rows) {
    return rows.all(StoredSchema.TABLE).stream()
        .filter(row -> row.type() == Schema.Format.PROTOBUF && row.sameAs() == null)
        .anyMatch(row -> compile(rows, row).hasAmbiguousIndex());
  }

  private static Schema compile(Rows rows, StoredSchema row) {
    return new Compilation(row, name -> StoredSchema.find(rows, name)).schema();
  }

  @Override
  public @Nullable Schema find(SchemaId id) {
    Schema known = compiled.get(id);
    if (known != null) {
      return known;
    }
    Rows rows = metadata.image();
    StoredSchema row = StoredSchema.find(rows, id.toString());
    if (row == null) {
      return null;
    }
    if (compiled.size() >= MOST_COMPILED) {
      compiled.clear();
    }
    return compiled.computeIfAbsent(id, _ -> compile(rows, row));
  }
}
