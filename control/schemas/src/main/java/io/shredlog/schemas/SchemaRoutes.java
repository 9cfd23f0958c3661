package io.shredlog.schemas;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Nothing;
import io.shredlog.sealing.schema.Schema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The admin operations on schemas. None changes or removes one. */
public final class SchemaRoutes {
  public static final int MOST_IN_A_BATCH = 200;

  /** Schemas from one registry, each after those that it refers to. */
  public record Batch(String from, List<Definition> schemas) {}

  /**
   * What became of some schemas.
   *
   * @param held how many the cluster had already
   */
  public record Loaded(int added, int held, List<Refused> refused) {}

  /**
   * A schema that was not added.
   *
   * @param schema its id or, if it has none, its GUID
   * @param conflict whether the cluster has another schema under that name
   */
  public record Refused(String schema, boolean conflict, String reason) {}

  /**
   * A schema that the cluster holds.
   *
   * @param name the full name of its record or first message, or its title
   */
  public record Listed(
      @Nullable Integer id,
      List<String> guids,
      Schema.Format type,
      @Nullable String name,
      @Nullable String subject,
      @Nullable Integer version,
      Map<String, Integer> references,
      String addedAt,
      String addedBy) {}

  /**
   * Every schema, in the order of their ids.
   *
   * @param following the registry from which new ones are fetched
   */
  public record Listing(List<Listed> schemas, @Nullable String following) {}

  /** Names a schema by its id or GUID. */
  public record Named(String name) {}

  /** Asks for the rows from the one with this number. */
  public record From(int number) {}

  /** Rows in the order in which they were added. There are none past the last. */
  public record Page(List<StoredSchema> rows) {
    private static final int BYTES = 1 << 20;

    /** Those rows in order, a page at a time. */
    public static List<Page> of(Stream<StoredSchema> rows) {
      var pages = new ArrayList<Page>();
      int bytes = BYTES;
      for (StoredSchema row : rows.sorted(Comparator.comparingInt(StoredSchema::number)).toList()) {
        if (bytes >= BYTES) {
          pages.add(new Page(new ArrayList<>()));
          bytes = 0;
        }
        pages.getLast().rows.add(row);
        bytes += row.bytes();
      }
      return pages;
    }
  }

  public static final Route<Definition, Loaded> ADD =
      Route.action("schema/add", "Add a schema.", Grant.ADMIN, Definition.class, Loaded.class);

  public static final Route<Batch, Loaded> LOAD =
      Route.action(
          "schema/load",
          "Add up to 200 schemas, and say which were refused.",
          Grant.ADMIN,
          Batch.class,
          Loaded.class);

  public static final Route<Nothing, Listing> LIST =
      Route.query("schema/list", "List the schemas.", Grant.ADMIN, Nothing.class, Listing.class);

  public static final Route<Named, Definition> SHOW =
      Route.query(
          "schema/show", "Give a schema's text.", Grant.ADMIN, Named.class, Definition.class);

  public static final Route<From, Page> SAVE =
      Route.query(
          "backup/schemas", "Give a chunk of schemas.", Grant.ADMIN, From.class, Page.class);

  public static final Route<Page, Nothing> RESTORE =
      Route.action(
          "restore/schemas", "Load a chunk of schemas.", Grant.ADMIN, Page.class, Nothing.class);

  private SchemaRoutes() {}
}
