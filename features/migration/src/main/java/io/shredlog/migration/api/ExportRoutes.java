package io.shredlog.migration.api;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.PeoplesIds;
import io.shredlog.cluster.admin.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin operation that finds what the log holds about one person. */
public final class ExportRoutes {
  /** Ask first with no place, and then once for each place that an answer leaves to search. */
  public static final Route<Search, Found> EXPORT =
      Route.query(
          "person/export", "Find one person's events.", Grant.EXPORT, Search.class, Found.class);

  /** Whom to look for, and where. */
  public record Search(@PeoplesIds String id, @Nullable Place from) {
    /** Leaves the id out, so that it cannot reach a log by accident. */
    @Override
    public String toString() {
      return "Search from " + from;
    }
  }

  /** Part of a partition. Without an end, it is all that the partition has when first asked. */
  public record Place(String stream, int partition, long offset, @Nullable Long endOffset) {
    /**
     * Only the answer for such a place can hold a large event. So the node that relays an answer
     * knows beforehand how much room to make.
     */
    public boolean coversOneOffset() {
      return endOffset != null && endOffset == offset + 1;
    }
  }

  /**
   * Some of the answer.
   *
   * @param next what is left to search, in any order
   * @param unsearchable plaintext streams with no policy to say whose their events are
   * @param unattributed events passed over, wholly or in part, because the policy cannot say whose
   *     they are
   * @param lost events passed over that have values whose key is lost, and so may have named them
   * @param otherForms in the first answer, the id's other forms that have keys, if any. They are
   *     not searched.
   * @param formsUnknown true if a key shard could not be asked for those, and otherwise absent
   */
  public record Found(
      List<Exported> events,
      List<Place> next,
      List<String> unsearchable,
      long unattributed,
      long lost,
      @Nullable List<String> otherForms,
      @Nullable Boolean formsUnknown) {
    public Found(
        List<Exported> events,
        List<Place> next,
        List<String> unsearchable,
        long unattributed,
        long lost) {
      this(events, next, unsearchable, unattributed, lost, null, null);
    }
  }

  /**
   * An event that names the person. Other people's values in it are null.
   *
   * @param encoding {@code utf-8}, or {@code base64} if the key, value or a header is not text
   * @param keySchema the schema by which the key was turned into JSON, which is never in base64
   * @param valueSchema the same for the value
   * @param withheld a JSON list of the paths that are null because they are others', or erased
   * @param lost a JSON list of the paths that are null because their key is lost
   */
  public record Exported(
      String stream,
      int partition,
      long offset,
      String time,
      String entityType,
      String encoding,
      @Nullable String key,
      @Nullable String value,
      @Nullable String keySchema,
      @Nullable String valueSchema,
      List<Header> headers,
      @Nullable String withheld,
      @Nullable String lost) {}

  /** A record header. */
  public record Header(String name, @Nullable String value) {}

  private ExportRoutes() {}
}
