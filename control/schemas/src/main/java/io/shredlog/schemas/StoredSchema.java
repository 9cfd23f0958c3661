package io.shredlog.schemas;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.Rows;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.metadata.ImageFiles;
import io.shredlog.sealing.schema.Schema;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A schema in the metadata.
 *
 * <p>Invariant: a row is never changed or deleted, and those that it names have lower numbers. So
 * whatever a node once learnt from a row stays true, and a stale image only lacks schemas.
 *
 * @param name its id in decimal, or its GUID in lower case
 * @param number how many rows there were before it
 * @param deflated its text, or nothing if it is {@code sameAs} another
 * @param sameAs for a GUID, the id that it stands for, if that was known
 * @param title the full name of what it describes
 */
public record StoredSchema(
    String name,
    int number,
    Schema.Format type,
    byte[] deflated,
    Map<String, Integer> references,
    @Nullable Integer sameAs,
    @Nullable String title,
    @Nullable String subject,
    @Nullable Integer version,
    long addedAtMillis,
    String addedBy) {
  /** By name. */
  public static final Table<StoredSchema> TABLE =
      new Table<>(ImageFiles.SCHEMAS, StoredSchema.class);

  /** What a row takes beside its variable parts. */
  private static final int FIXED_BYTES = 128;

  /** The row with the text that an id or a GUID stands for. */
  public static @Nullable StoredSchema find(Rows rows, String name) {
    StoredSchema row = rows.get(TABLE, name);
    return row == null || row.sameAs == null ? row : rows.get(TABLE, row.sameAs.toString());
  }

  static byte[] deflate(String text) {
    return readAll(new DeflaterInputStream(new ByteArrayInputStream(text.getBytes(UTF_8))));
  }

  public String text() {
    return new String(readAll(new InflaterInputStream(new ByteArrayInputStream(deflated))), UTF_8);
  }

  private static byte[] readAll(InputStream stream) {
    try (stream) {
      return stream.readNBytes(Definition.MOST_BYTES * 2);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** About what it adds to the metadata. */
  int bytes() {
    return FIXED_BYTES
        + deflated.length
        + (name + title + subject + addedBy + references).getBytes(UTF_8).length;
  }

  /** Whether the other is this schema, spelt the same. */
  boolean isCopyOf(StoredSchema other) {
    return type == other.type
        && Objects.equals(sameAs, other.sameAs)
        && references.equals(other.references)
        && Arrays.equals(deflated, other.deflated);
  }

  StoredSchema numbered(int place) {
    return new StoredSchema(
        name,
        place,
        type,
        deflated,
        references,
        sameAs,
        title,
        subject,
        version,
        addedAtMillis,
        addedBy);
  }

  /** The row by which a GUID stands for this schema. */
  StoredSchema alias(String guid, long atMillis, String by) {
    return new StoredSchema(
        guid,
        0,
        type,
        new byte[0],
        Map.of(),
        Integer.valueOf(name),
        null,
        null,
        null,
        atMillis,
        by);
  }
}
