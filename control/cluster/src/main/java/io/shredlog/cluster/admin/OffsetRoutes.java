package io.shredlog.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.Grant;
import io.shredlog.env.Nothing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The admin operations on every consumer group's committed offsets, for backups and imports. */
public final class OffsetRoutes {
  /** Includes every commit that was acknowledged before the call. */
  public static final Route<Nothing, Committed[]> LIST =
      Route.query(
          "offsets/list", "List committed offsets", Grant.ADMIN, Nothing.class, Committed[].class);

  /** The streams must exist, and the groups must have no members. It can safely be repeated. */
  public static final Route<Offsets, Nothing> SET =
      Route.action(
          "offsets/set", "Set committed offsets", Grant.ADMIN, Offsets.class, Nothing.class);

  private OffsetRoutes() {}

  /**
   * Where a group will resume in one partition, and the text that it committed with that.
   *
   * @param offset in {@link #SET}, {@link #NONE} deletes what the group has there
   * @param copied true if it came from an import's source, and is not the group's own commit
   */
  public record Committed(
      String group,
      String stream,
      int partition,
      long offset,
      String metadata,
      @Nullable Boolean copied) {
    public static final long NONE = -1;

    /** A group's own commit. */
    public Committed(String group, String stream, int partition, long offset, String metadata) {
      this(group, stream, partition, offset, metadata, null);
    }

    public Committed asCopied() {
      return new Committed(group, stream, partition, offset, metadata, true);
    }

    public Committed atMost(long end) {
      return new Committed(group, stream, partition, Math.min(offset, end), metadata, copied);
    }

    /** What deletes it. */
    public Committed withdrawn() {
      return new Committed(group, stream, partition, NONE, "");
    }
  }

  /** Some groups' offsets. */
  public record Offsets(List<Committed> offsets) {
    private static final int BYTES_BESIDE_TEXT = 80;

    /** The first offsets, and at least one, that take no more than about that many bytes. */
    public static Offsets pageOf(List<Committed> offsets, int mostBytes) {
      int count = 0;
      for (long bytes = 0; count < offsets.size() && bytes < mostBytes; count++) {
        Committed one = offsets.get(count);
        bytes +=
            BYTES_BESIDE_TEXT
                + (one.group() + one.stream() + one.metadata()).getBytes(UTF_8).length;
      }
      return new Offsets(List.copyOf(offsets.subList(0, count)));
    }
  }
}
