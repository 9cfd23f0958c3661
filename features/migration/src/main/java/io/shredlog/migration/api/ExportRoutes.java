package io.shredlog.migration.api;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.PeoplesIds;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.env.Sha256;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The admin operations that find what the log holds about some people. */
public final class ExportRoutes {
  /** Ask first with no place, and then once for each place that an answer leaves to search. */
  public static final Route<Search, Found> EXPORT =
      Route.query(
          "person/export", "Find some people's events.", Grant.EXPORT, Search.class, Found.class);

  /** Ask it last. What was found of those whom it names has values that are gone now. */
  public static final Route<Recheck, Erased> RECHECK =
      Route.query(
          "person/export/recheck",
          "See who was erased during an export.",
          Grant.EXPORT,
          Recheck.class,
          Erased.class);

  /**
   * Whom to look for, and where.
   *
   * @param id one person, in place of {@code ids}
   * @param ids may be left out beside a pass, until an answer {@code needsIds}
   * @param ref for the audit trail
   * @param pass from the first answer. A call without it gets an audit record of its own.
   * @param mostEvents about how many events to read before answering
   * @param rivals for {@code person/find}: whether to open everyone's links, for those to the list
   */
  public record Search(
      @PeoplesIds @Nullable String id,
      @PeoplesIds @Nullable List<String> ids,
      @Nullable String ref,
      @Nullable String pass,
      @Nullable Place from,
      @Nullable Long mostEvents,
      @Nullable Boolean rivals)
      implements AuditedCall.Sequel {
    public Search(
        @Nullable String id,
        @Nullable List<String> ids,
        @Nullable String ref,
        @Nullable String pass,
        @Nullable Place from,
        @Nullable Long mostEvents) {
      this(id, ids, ref, pass, from, mostEvents, null);
    }

    public Search(String id, @Nullable Place from) {
      this(id, null, null, null, from, null);
    }

    @Override
    public boolean hasProof() {
      return pass != null;
    }

    /** Leaves the ids out, so that they cannot reach a log by accident. */
    @Override
    public String toString() {
      return "Search from " + from;
    }
  }

  /**
   * Part of a partition. Without an end, it is all that the partition has when first asked.
   *
   * @param person at its first offset, the people before this one in the list have had their turn
   */
  public record Place(
      String stream,
      int partition,
      long offset,
      @Nullable Long endOffset,
      @Nullable Integer person) {
    public Place(String stream, int partition, long offset, @Nullable Long endOffset) {
      this(stream, partition, offset, endOffset, null);
    }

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
   * @param otherForms in the first answer, the ids' other forms that have keys, if any. They are
   *     not searched.
   * @param formsUnknown true if a key shard could not be asked for those
   * @param pass in the first answer, once the cluster has switched to release 0.6.0
   * @param streams beside it, a mark for each stream. A saved place is good while that is the same.
   * @param people whose each event is, by their number in the list, from 0
   * @param read how many events were read
   * @param position the events show every erasure up to this place in the ledger
   * @param needsIds true if nothing was searched, because the partition's leader lacks the list
   * @param declaredLinks in the first answer, each link that a policy declares, if any does
   * @param traces in the answers of {@code person/find}
   */
  public record Found(
      List<Exported> events,
      List<Place> next,
      List<String> unsearchable,
      long unattributed,
      long lost,
      @Nullable List<String> otherForms,
      @Nullable Boolean formsUnknown,
      @Nullable String pass,
      @Nullable Map<String, String> streams,
      @Nullable List<Integer> people,
      @Nullable Long read,
      @Nullable Long position,
      @Nullable Boolean needsIds,
      @Nullable List<String> declaredLinks,
      FindRoutes.@Nullable Traces traces) {
    /** This answer, with some events and their people. */
    public Found with(List<Exported> found, List<Integer> whose) {
      return with(found, whose, declaredLinks, traces);
    }

    public Found with(FindRoutes.Traces found) {
      return with(events, people, declaredLinks, found);
    }

    public Found declaring(List<String> links) {
      return with(events, people, links.isEmpty() ? null : links, traces);
    }

    private Found with(
        List<Exported> found,
        @Nullable List<Integer> whose,
        @Nullable List<String> links,
        FindRoutes.@Nullable Traces traced) {
      return new Found(
          found,
          next,
          unsearchable,
          unattributed,
          lost,
          otherForms,
          formsUnknown,
          pass,
          streams,
          whose,
          read,
          position,
          needsIds,
          links,
          traced);
    }

    /** The answer for no place. */
    public static Found first(
        List<Place> places,
        List<String> unsearchable,
        List<String> otherForms,
        boolean formsUnknown,
        @Nullable String pass,
        Map<String, String> streams) {
      return new Found(
          List.of(),
          places,
          unsearchable,
          0,
          0,
          otherForms.isEmpty() ? null : otherForms,
          formsUnknown ? true : null,
          pass,
          pass == null ? null : streams,
          null,
          null,
          null,
          null,
          null,
          null);
    }

    /** The answer for a place. */
    public static Found piece(
        List<Exported> events,
        List<Integer> people,
        List<Place> next,
        long unattributed,
        long lost,
        long read,
        long position) {
      return new Found(
          events,
          next,
          List.of(),
          unattributed,
          lost,
          null,
          null,
          null,
          null,
          people,
          read,
          position,
          null,
          null,
          null);
    }

    /** Leaves the whole place to be asked for again, with the ids. */
    public static Found needingIds(Place place) {
      return new Found(
          List.of(),
          List.of(place),
          List.of(),
          0,
          0,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          true,
          null,
          null);
    }
  }

  /**
   * The list of a pass that has ended.
   *
   * @param position the least of those in its answers
   */
  public record Recheck(@PeoplesIds List<String> ids, String pass, long position)
      implements AuditedCall.Sequel {
    @Override
    public boolean hasProof() {
      return true;
    }

    @Override
    public String toString() {
      return "Recheck from " + position;
    }
  }

  /**
   * What has overtaken a pass.
   *
   * @param people those who have been erased since, wholly or in part, by their numbers in the list
   * @param streams the marks as they are now. If one of the first answer's is not among them, all
   *     that was found is void.
   */
  public record Erased(List<Integer> people, @Nullable Map<String, String> streams) {}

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

  /** Tells lists apart, and the orders of one. */
  public static String digestOf(List<String> ids) {
    MessageDigest digest = Sha256.create();
    for (String id : ids) {
      // As characters, since an id may have half a surrogate pair.
      var bytes = ByteBuffer.allocate(Integer.BYTES + Character.BYTES * id.length());
      bytes.putInt(id.length()).asCharBuffer().put(id);
      digest.update(bytes.array());
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
