package io.shredlog.keeper.ledger;

import static io.shredlog.env.Method.Lane.CONTROL;
import static io.shredlog.env.Method.Lane.LIVE;

import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.env.Method;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.custody.Wrapping;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operators' commands ask the ledger's leader. Every answer is as of the call or later. */
public final class LedgerQueries {
  /** How many references {@link #REPEATS} and {@link #REPEATS_OF} give at most. */
  public static final int MOST_REPEATS = 20;

  public static final Method<Awaited, Progress> PROGRESS =
      Method.of("ledger.progress", CONTROL, Awaited.class, Progress.class);
  public static final Method<Ids, Found> FIND =
      Method.of("ledger.find", LIVE, Ids.class, Found.class);
  public static final Method<After, Stories> STORIES =
      Method.of("ledger.stories", LIVE, After.class, Stories.class);

  public static final Method<HoldsAfter, HeldPage> HELD =
      Method.of("ledger.held", LIVE, HoldsAfter.class, HeldPage.class);
  public static final Method<HoldsAfter, SummaryPage> HOLD_SUMMARY =
      Method.of("ledger.hold-summary", LIVE, HoldsAfter.class, SummaryPage.class);

  /** Who asked to erase one held person, whose ids are given. It needs release 0.4.0. */
  public static final Method<Ids, Askers> ASKERS =
      Method.of("ledger.askers", LIVE, Ids.class, Askers.class);

  /** Two answers are the same only if no hold was lifted between them. It needs release 0.6.0. */
  public static final Method<Nothing, Edition> RELEASES =
      Method.of("ledger.releases", CONTROL, Nothing.class, Edition.class);

  public static final Method<Nothing, Long> VERSION =
      Method.of("ledger.version", CONTROL, Nothing.class, Long.class);
  public static final Method<LedgerCalls.Named, Reference> REFERENCE =
      Method.of("ledger.reference", LIVE, LedgerCalls.Named.class, Reference.class);

  /**
   * The newest references that contain a text, and asked again for people who had erasure entries.
   */
  public static final Method<LedgerCalls.Named, Stories> REPEATS =
      Method.of("ledger.repeats", LIVE, LedgerCalls.Named.class, Stories.class);

  /** Those that asked again for any of these positions. It needs release 0.6.0. */
  public static final Method<long[], Stories> REPEATS_OF =
      Method.of("ledger.repeats-of", LIVE, long[].class, Stories.class);

  public static final Method<LedgerCalls.Named, Names> SECRETS =
      Method.of("ledger.secrets", LIVE, LedgerCalls.Named.class, Names.class);
  public static final Method<Nothing, Status> STATUS =
      Method.of("ledger.status", CONTROL, Nothing.class, Status.class);

  /** It needs release 0.4.0. */
  public static final Method<Nothing, Purposes.Setting[]> PURPOSES =
      Method.of("ledger.purposes", LIVE, Nothing.class, Purposes.Setting[].class);

  /**
   * Whether an {@link Command.EndKeeps} with that time would do anything. It needs release 0.4.0.
   */
  public static final Method<Long, Boolean> KEEPS_DUE =
      Method.of("ledger.keeps-due", CONTROL, Long.class, Boolean.class);

  /** The same, while some moves stand. It needs release 0.5.0. */
  public static final Method<Dates, Due> KEEPS_DUE_AMID =
      Method.of("ledger.keeps-due-amid", LIVE, Dates.class, Due.class);

  /** Looks through some positions for someone whom a move would strand. It needs release 0.5.0. */
  public static final Method<MoveAfter, Stranded> STRANDED =
      Method.of("ledger.stranded", LIVE, MoveAfter.class, Stranded.class);

  /** What a short request would do, which is not done. It needs release 0.7.0. */
  public static final Method<Command.ErasePeople, Tried> TRY_OUT =
      Method.of("ledger.try-out", LIVE, Command.ErasePeople.class, Tried.class);

  /** Refuses if so much more would not fit. It needs release 0.7.0. */
  public static final Method<RoomFor, Nothing> ROOM =
      Method.of("ledger.room", LIVE, RoomFor.class, Nothing.class);

  private LedgerQueries() {}

  /**
   * The {@link Standing} of each person for whom a request would be refused, and 0 for the rest.
   */
  public record Tried(byte[] standings, Requests.Growth growth) {}

  /** The growth leaves out that {@code mayWait} people's requests may wait for holds. */
  public record RoomFor(Requests.Growth growth, int mayWait, @Nullable Long mostErasureEntries) {}

  public record MoveAfter(KeyMove move, long position) {}

  /**
   * Whether one of a move's purposes is kept of anyone, and the one that it leads to never was.
   *
   * @param next the position after which to look further, if any
   */
  public record Stranded(boolean any, @Nullable Long next) {}

  public record Dates(long reachedMillis, List<KeyMove> moves) {}

  /** Whether any keep can end, and the moves that others wait for. */
  public record Due(boolean any, List<KeyMove> awaited) {}

  /** The reply waits up to a second for a position to reach a state beyond {@code accepted}. */
  public record Awaited(long position, ErasureState until) {
    /** Both erased states wait for the same watermark, and a keeper of 0.3.0 can read only one. */
    public Awaited {
      until = until == ErasureState.ERASED_IN_PART ? ErasureState.ERASED : until;
    }
  }

  /**
   * The ledger's end and its two watermarks, which never fall.
   *
   * @param waitingFor what holds up the awaited position from key-destroyed
   * @param drills the notes in which restored clusters declare plaintext
   * @param inPart whether a purpose may be kept of someone for whom the position is awaited
   */
  public record Progress(
      long end,
      long keyDestroyed,
      long erased,
      List<String> waitingFor,
      SortedMap<String, byte[]> drills,
      boolean inPart) {
    /** The state of the request that waits for the position which this was asked about. */
    public ErasureState stateOfAwaited(long position) {
      return inPart && position <= erased ? ErasureState.ERASED_IN_PART : stateOf(position);
    }

    /** The state of an erasure entry's position, or of one of {@link Found}'s constants. */
    public ErasureState stateOf(long position) {
      return position == Found.HELD_AND_ASKED
          ? ErasureState.HELD
          : ErasureState.at(Math.max(0, position), keyDestroyed, erased);
    }
  }

  /** A leader from before 0.6.0 ignores {@code withoutPurposes}, and says more than was asked. */
  public record Ids(KeyIds ids, @Nullable Boolean withoutPurposes) {
    public Ids(KeyIds ids) {
      this(ids, null);
    }
  }

  public record Askers(List<Holds.Asker> askers) {}

  /**
   * For each id, its erasure entry's position or one of the constants; and the ledger's version.
   *
   * @param purposes absent unless some purpose is set
   */
  public record Found(
      long[] positions, Progress progress, long version, PurposeStates.@Nullable OfList purposes) {
    public static final long NOTHING = 0;
    public static final long HELD = -1;
    public static final long HELD_AND_ASKED = -2;

    public PurposeStates purposesOf(int id) {
      return purposes == null ? PurposeStates.NONE : purposes.get(id);
    }

    /** The state of one of the ids. */
    public ErasureState stateOf(int id) {
      ErasureState state = progress.stateOf(positions[id]);
      return state == ErasureState.ERASED && !purposesOf(id).kept().isEmpty()
          ? ErasureState.ERASED_IN_PART
          : state;
    }
  }

  /** With {@code eachOnce}, a notice that runs share has its ciphertext only in the first. */
  public record After(long position, int limit, boolean withNotices, boolean eachOnce) {
    public After(long position, int limit, boolean withNotices) {
      this(position, limit, withNotices, false);
    }
  }

  /** If there are more, they come after {@code next}. */
  public record Stories(List<Erasures.Story> stories, @Nullable Long next) {}

  /** Two answers of one edition have the same holds. */
  public record Edition(long term, long changes) {}

  /** The page after an id, or the first. Nothing is given of an edition that is known. */
  public record HoldsAfter(@Nullable KeyId id, @Nullable Edition known) {}

  /** If there are more, they come after {@code next}. */
  public record HeldPage(Edition edition, List<HeldGroup> groups, @Nullable KeyId next) {}

  /** Ids whose holds have the same references, with those of their purposes. */
  public record HeldGroup(List<String> refs, KeyIds ids) {
    public static List<HeldGroup> of(List<Holds.HeldId> held, Purposes purposes) {
      return held.stream()
          .collect(
              Collectors.groupingBy(
                  entry -> entry.holds().stream().map(Holds.Hold::ref).toList(),
                  LinkedHashMap::new,
                  Collectors.flatMapping(entry -> purposes.idsOf(entry.id()), Collectors.toList())))
          .entrySet()
          .stream()
          .map(group -> new HeldGroup(group.getKey(), KeyIds.of(group.getValue())))
          .toList();
    }
  }

  public record SummaryPage(HoldSummary summary, @Nullable KeyId next) {}

  /**
   * What was asked for under a reference, besides its runs.
   *
   * @param repeated of whole people, which is all that a release before 0.5.0 expects there
   */
  public record Reference(
      boolean anyKept,
      Erasures.@Nullable Repeated repeated,
      @Nullable List<Erasures.Repeated> ofPurposes) {
    public static Reference of(boolean anyKept, List<Erasures.Repeated> all) {
      boolean anyWhole = !all.isEmpty() && all.getFirst().story().run().terms() == null;
      return new Reference(
          anyKept, anyWhole ? all.getFirst() : null, all.subList(anyWhole ? 1 : 0, all.size()));
    }

    public List<Erasures.Repeated> repeats() {
      return Stream.concat(
              Stream.ofNullable(repeated), Stream.ofNullable(ofPurposes).flatMap(List::stream))
          .toList();
    }
  }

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
      @Nullable Release release,
      @Nullable Wrapping wrapping) {}
}
