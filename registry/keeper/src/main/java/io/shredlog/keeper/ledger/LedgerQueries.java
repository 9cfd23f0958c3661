package io.shredlog.keeper.ledger;

import static io.shredlog.env.Method.Lane.CONTROL;
import static io.shredlog.env.Method.Lane.LIVE;

import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.keeper.ErasureState;
import io.shredlog.sealing.KeyIds;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What operators' commands ask the ledger's leader. Every answer is as of the call or later. */
public final class LedgerQueries {
  public static final Method<Awaited, Progress> PROGRESS =
      Method.of("ledger.progress", CONTROL, Awaited.class, Progress.class);
  public static final Method<Ids, Found> FIND =
      Method.of("ledger.find", LIVE, Ids.class, Found.class);
  public static final Method<After, Stories> STORIES =
      Method.of("ledger.stories", LIVE, After.class, Stories.class);
  public static final Method<Nothing, Holds> HOLDS =
      Method.of("ledger.holds", LIVE, Nothing.class, Holds.class);
  public static final Method<LedgerCalls.Named, Names> SECRETS =
      Method.of("ledger.secrets", LIVE, LedgerCalls.Named.class, Names.class);
  public static final Method<Nothing, Status> STATUS =
      Method.of("ledger.status", CONTROL, Nothing.class, Status.class);

  private LedgerQueries() {}

  /** The reply waits up to a second for a position to reach a state beyond {@code accepted}. */
  public record Awaited(long position, ErasureState until) {}

  /**
   * The ledger's end and its two watermarks, which never fall.
   *
   * @param waitingFor what holds up the awaited position from key-destroyed
   * @param drills the notes in which restored clusters declare plaintext
   */
  public record Progress(
      long end,
      long keyDestroyed,
      long erased,
      List<String> waitingFor,
      SortedMap<String, byte[]> drills) {
    /** The state of a tombstone's position, or of one of {@link Found}'s constants. */
    public ErasureState stateOf(long position) {
      if (position <= 0) {
        return position == Found.HELD_AND_ASKED ? ErasureState.HELD : ErasureState.NONE;
      }
      if (position <= erased) {
        return ErasureState.ERASED;
      }
      return position <= keyDestroyed ? ErasureState.KEY_DESTROYED : ErasureState.ACCEPTED;
    }
  }

  public record Ids(KeyIds ids) {}

  /** For each id, its tombstone's position or one of the constants. */
  public record Found(long[] positions, Progress progress) {
    public static final long NOTHING = 0;
    public static final long HELD = -1;
    public static final long HELD_AND_ASKED = -2;
  }

  public record After(long position, int limit, boolean withNotices) {}

  /** If there are more, they come after {@code next}. */
  public record Stories(List<Erasures.Story> stories, @Nullable Long next) {}

  public record Holds(List<Erasures.HeldPerson> people) {}

  public record Names(List<String> names) {}

  /**
   * The keepers and their root.
   *
   * @param open whether the leader has put the root together
   * @param settled whether the intended keepers, on their present disks, are the only ones that
   *     count
   * @param unconfirmedShares the disks that could still open an old root between them
   */
  public record Status(
      String leader,
      long generation,
      int threshold,
      boolean open,
      boolean settled,
      List<KeeperRow> keepers,
      List<String> unconfirmedShares,
      int leases,
      long tombstones) {
    /**
     * Refuses while a running keeper is not known to have a release. One that is down holds nothing
     * up, since it may be lost for good.
     *
     * @param what begins the refusal, such as "A takeover"
     */
    public void require(Release needed, String what) {
      List<String> older =
          keepers.stream()
              .filter(row -> row.up && (row.release == null || !row.release.covers(needed)))
              .map(KeeperRow::name)
              .toList();
      if (!older.isEmpty()) {
        throw Refusal.conflict(
            "%s needs release %s on every keeper. Upgrade these first, unless they have it: %s."
                .formatted(what, needed.version(), String.join(", ", older)));
      }
    }
  }

  /** The {@code release} is absent if the keeper is down, or it or the leader is before 0.3.0. */
  public record KeeperRow(
      String name,
      String zone,
      boolean up,
      boolean holdsRoot,
      long keyringBytes,
      @Nullable Release release) {}
}
