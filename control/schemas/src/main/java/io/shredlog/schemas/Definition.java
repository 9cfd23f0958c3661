package io.shredlog.schemas;

import io.shredlog.sealing.schema.Schema;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A schema to add, under its registry's id, its GUID, or both.
 *
 * @param schema its text
 * @param references the id of each schema that it refers to, by the name that it uses for it, in
 *     its registry's order
 * @param subject only shown in lists, as is the version
 */
public record Definition(
    @Nullable Integer id,
    @Nullable String guid,
    Schema.Format type,
    String schema,
    @Nullable Map<String, Integer> references,
    @Nullable String subject,
    @Nullable Integer version) {
  /** The longest text, in UTF-8. */
  public static final int MOST_BYTES = 1 << 20;

  /** How many others a schema may refer to, directly or not. */
  public static final int MOST_REFERRED = 500;

  /** The id in a schema's name, or null if the name is a GUID. */
  public static @Nullable Integer idOf(String name) {
    return name.matches("-?\\d+") ? Integer.valueOf(name) : null;
  }
}
