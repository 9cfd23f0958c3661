package io.shredlog.erasureapi;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.admin.PeoplesIds;
import io.shredlog.cluster.admin.Route;
import io.shredlog.env.Refusal;
import io.shredlog.keeper.ErasureState;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The admin operations on erasures and legal holds. */
public final class ErasureRoutes {
  /** The most ids in one request. */
  public static final int MOST_IDS = 250_000;

  /** The most ids in one release. */
  public static final int MOST_RELEASED = 1000;

  /** The most never-seen ids that a preview names. */
  public static final int MOST_NAMED = 20;

  /** What is said when a search for other forms could be finished only after the erasure. */
  public static final String LATE_FORMS =
      "The ids as given are erased, but they may have other forms that are not.";

  public static final Route<Erase, Accepted> ERASE =
      Route.action("erase", "Erase people.", Grant.ERASE, Erase.class, Accepted.class);
  public static final Route<Ids, Preview> DRY_RUN =
      Route.query(
          "erase/dry-run",
          "Say what erasing people would do.",
          Grant.ERASE,
          Ids.class,
          Preview.class);
  public static final Route<Wait, Reached> WAIT =
      Route.query(
          "erasure/wait",
          "Wait for an erasure to reach a state.",
          Grant.ERASE,
          Wait.class,
          Reached.class);
  public static final Route<Ids, Shown> SHOW =
      Route.query("erasure/show", "Show people's erasures.", Grant.ERASE, Ids.class, Shown.class);
  public static final Route<Ids, HoldRefs> HOLD_SHOW =
      Route.query(
          "hold/show", "Name the legal holds on people.", Grant.ERASE, Ids.class, HoldRefs.class);
  public static final Route<Page, Listed> LIST =
      Route.query("erasure/list", "List erasure requests.", Grant.ERASE, Page.class, Listed.class);
  public static final Route<AddHold, HoldsChanged> HOLD_ADD =
      Route.action(
          "hold/add", "Place legal holds.", Grant.ERASE, AddHold.class, HoldsChanged.class);
  public static final Route<ReleaseHold, HoldsChanged> HOLD_RELEASE =
      Route.action(
          "hold/release",
          "Release legal holds.",
          Grant.ERASE,
          ReleaseHold.class,
          HoldsChanged.class);
  public static final Route<HoldFilter, HoldRow[]> HOLD_LIST =
      Route.query("hold/list", "List legal holds.", Grant.ERASE, HoldFilter.class, HoldRow[].class);

  private static final int LONGEST_REF = 200;

  private ErasureRoutes() {}

  /** References are kept for ever, so they are short. */
  static void checkRef(@Nullable String ref) {
    if (ref != null && (ref.isBlank() || ref.length() > LONGEST_REF)) {
      throw Refusal.invalid(
          "A reference has 1 to " + LONGEST_REF + " characters. Use a ticket's number.");
    }
    // Programs escape these in different ways, so a receipt's signature could not be checked.
    if (ref != null
        && ref.chars().anyMatch(c -> c == 0x7f || (c < ' ' && "\t\n\r".indexOf(c) < 0))) {
      throw Refusal.invalid("A reference can't have control characters. Use a ticket's number.");
    }
  }

  /** What a request says about its people's other ids. The audit trail records it. */
  public enum Links {
    /** The caller has searched, and they are among its ids. */
    LISTED,
    /** They are to stay. */
    SKIP
  }

  public record Ids(@PeoplesIds List<String> ids) {}

  /**
   * The reply waits up to 20 s for {@code until}, which is {@code accepted} by default.
   *
   * @param skipOtherForms erase the ids as given, though some are known in other forms too
   * @param includeOtherForms erase those forms as well
   * @param purpose erase that alone
   * @param overrideKeep erase that purpose though it is kept
   * @param keepUntil a date or a time in ISO 8601, in place of each kept purpose's own
   * @param links needed once any policy declares links
   */
  public record Erase(
      @PeoplesIds List<String> ids,
      @Nullable String ref,
      @Nullable ErasureState until,
      @Nullable Boolean skipOtherForms,
      @Nullable Boolean includeOtherForms,
      @Nullable String purpose,
      @Nullable Boolean overrideKeep,
      @Nullable String keepUntil,
      @Nullable Links links) {
    public Erase(
        List<String> ids,
        @Nullable String ref,
        @Nullable ErasureState until,
        @Nullable Boolean skipOtherForms,
        @Nullable Boolean includeOtherForms,
        @Nullable String purpose,
        @Nullable Boolean overrideKeep,
        @Nullable String keepUntil) {
      this(
          ids,
          ref,
          until,
          skipOtherForms,
          includeOtherForms,
          purpose,
          overrideKeep,
          keepUntil,
          null);
    }

    public Erase with(@Nullable Links said) {
      return new Erase(
          ids,
          ref,
          until,
          skipOtherForms,
          includeOtherForms,
          purpose,
          overrideKeep,
          keepUntil,
          said);
    }

    public Erase(
        List<String> ids,
        @Nullable String ref,
        @Nullable ErasureState until,
        @Nullable Boolean skipOtherForms,
        @Nullable Boolean includeOtherForms) {
      this(ids, ref, until, skipOtherForms, includeOtherForms, null, null, null);
    }

    public Erase(List<String> ids, @Nullable String ref, @Nullable ErasureState until) {
      this(ids, ref, until, null, null);
    }

    /** A request that looks for no other forms of its ids. */
    public static Erase exactly(
        List<String> ids, @Nullable String ref, @Nullable ErasureState until) {
      return new Erase(ids, ref, until, true, null);
    }
  }

  /**
   * The outcome of a request.
   *
   * @param state the least among its people
   * @param position the last of its erasure entries, to wait for; 0 if everyone is held
   * @param readableIn as in {@link Reached}
   * @param historyUnsealed other forms that are only in history can be found once the state is
   *     erased. Ask again then.
   * @param kept what stays of any of its people, so that the state can't be erased yet
   */
  public record Accepted(
      ErasureState state,
      long position,
      int accepted,
      int held,
      List<String> waitingFor,
      List<String> readableIn,
      @Nullable Boolean historyUnsealed,
      @Nullable List<Kept> kept) {
    public static Accepted of(
        ErasureState state,
        long position,
        int accepted,
        int held,
        List<String> waitingFor,
        List<String> readableIn) {
      return new Accepted(state, position, accepted, held, waitingFor, readableIn, null, null);
    }

    /** With what stays of its people. Their position may be that of others, of whom more does. */
    public Accepted keeping(@Nullable List<Kept> stays) {
      ErasureState own =
          !state.reached(ErasureState.ERASED_IN_PART)
              ? state
              : stays == null ? ErasureState.ERASED : ErasureState.ERASED_IN_PART;
      return new Accepted(
          own, position, accepted, held, waitingFor, readableIn, historyUnsealed, stays);
    }

    Accepted beforeSealing() {
      return new Accepted(state, position, accepted, held, waitingFor, readableIn, true, kept);
    }
  }

  /**
   * Each distinct id is counted once.
   *
   * @param known people who have a key
   * @param historyUnsealed an id that was never seen may yet be in history that isn't sealed
   * @param otherCase other forms of the ids, such as in another letter case, which may be the same
   *     people or someone else
   * @param neverSeenIds the first few
   * @param keysUnknown a key shard did not answer, so people count as known, and only some other
   *     forms were looked for
   * @param keeps the purposes that an erasure would keep, if any
   * @param linksDeclaredIn the streams whose policies link people to other ids, if any
   */
  public record Preview(
      int known,
      int neverSeen,
      int held,
      int alreadyErased,
      int beingErased,
      boolean historyUnsealed,
      List<OtherCase> otherCase,
      List<String> neverSeenIds,
      boolean keysUnknown,
      @Nullable List<PurposeHandler.Row> keeps,
      @Nullable List<String> linksDeclaredIn) {}

  /**
   * An id's other form.
   *
   * @param heldApart true if a legal hold covers only one of the two, and otherwise absent
   */
  public record OtherCase(String id, String knownAs, @Nullable Boolean heldApart) {
    public OtherCase(String id, String knownAs) {
      this(id, knownAs, null);
    }

    /**
     * Refuses to take the two for one person, if half of them would then be erased under a hold.
     */
    public void requireHeldAlike(List<String> ids) {
      if (Boolean.TRUE.equals(heldApart)) {
        throw Refusal.conflict(
            "Of id number %d and its other form, only one is under a legal hold, so nobody was erased. Hold both, or skip the other forms if they are someone else's."
                .formatted(1 + ids.indexOf(id)));
      }
    }
  }

  /** The reply waits up to {@code waitMillis}, and 20 s at most. */
  public record Wait(long position, ErasureState until, @Nullable Long waitMillis) {}

  /**
   * How far an erasure has got.
   *
   * @param readableIn the streams with no policy, which still serve whatever they hold of the
   *     people
   * @param historyUnsealed it has finished, and was accepted before other forms of its ids could
   *     all be found. Send the request again.
   */
  public record Reached(
      ErasureState state,
      List<String> waitingFor,
      List<String> readableIn,
      @Nullable Boolean historyUnsealed) {
    public Reached(ErasureState state, List<String> waitingFor, List<String> readableIn) {
      this(state, waitingFor, readableIn, null);
    }
  }

  /**
   * The people in the order asked, and what the least advanced of their erasures waits for.
   *
   * @param asOf this moment, for a {@link ReleaseHold}; absent until every node has release 0.3.0
   * @param purposePositions if one person is asked about, the positions at which purposes of theirs
   *     were erased, if any
   * @param keptAtRelease likewise, the purposes that their held erasure will keep, if any
   */
  public record Shown(
      List<Person> people,
      List<String> waitingFor,
      @Nullable Long asOf,
      @Nullable List<Long> purposePositions,
      @Nullable List<String> keptAtRelease) {
    public Shown(List<Person> people, List<String> waitingFor, @Nullable Long asOf) {
      this(people, waitingFor, asOf, null, null);
    }
  }

  /**
   * One person.
   *
   * @param hasKey whether the registry can unwrap a key for them, erasure entries aside; absent
   *     while a key shard does not answer
   * @param alsoMeans {@code 17} for {@code 17.0}, if that has got further than the text as typed
   * @param kept what stays of them until a date, if anything
   * @param purposes the states of those that were asked for alone, if any, until the person is
   * @param pastLives if they have been readmitted, the position at which each earlier life was
   *     erased. The rest is about their present one, but for what is {@code kept}.
   * @param lives each of them, the present one last; absent if they have had only one, and no
   *     purpose of theirs has an erasure entry
   */
  public record Person(
      String id,
      ErasureState state,
      @Nullable Boolean hasKey,
      boolean held,
      long position,
      @Nullable Meaning alsoMeans,
      @Nullable List<Kept> kept,
      @Nullable SortedMap<String, ErasureState> purposes,
      @Nullable List<Long> pastLives,
      @Nullable List<Life> lives) {
    public Person(
        String id, ErasureState state, @Nullable Boolean hasKey, boolean held, long position) {
      this(id, state, hasKey, held, position, null, null, null, null, null);
    }
  }

  /**
   * One life of a person.
   *
   * @param position at which it was erased, or 0
   * @param purposePositions those at which its purposes were, alone or with it
   * @param ids {@code ignore-case} if it is theirs only in such streams, by another spelling's
   *     erasure or readmission
   */
  public record Life(
      ErasureState state,
      long position,
      @Nullable List<Kept> kept,
      List<Long> purposePositions,
      @Nullable String ids) {}

  public record Meaning(String id, ErasureState state) {}

  /** Requests after a position, perhaps only those with a reference. */
  public record Page(@Nullable Long after, @Nullable String ref) {}

  /** Ask again after {@code next}, if it is there. */
  public record Listed(List<Request> erasures, @Nullable Long next) {}

  /**
   * The people that one request added to the ledger. Times are ISO 8601.
   *
   * @param purpose if it was for that alone, whose state this then is
   */
  public record Request(
      long firstPosition,
      long lastPosition,
      long people,
      ErasureState state,
      @Nullable String ref,
      String requestedBy,
      String acceptedAt,
      @Nullable String keyDestroyedAt,
      @Nullable String erasedAt,
      @Nullable String purpose,
      @Nullable List<Kept> kept) {}

  public record AddHold(@PeoplesIds List<String> ids, String ref) {}

  /**
   * Without a reference, every hold on these people is released.
   *
   * @param asOf from {@link Shown}. Holds that were placed later stay, however long the request
   *     takes to reach a node.
   */
  public record ReleaseHold(
      @PeoplesIds List<String> ids, @Nullable String ref, @Nullable Long asOf) {
    public ReleaseHold(List<String> ids, @Nullable String ref) {
      this(ids, ref, null);
    }
  }

  /**
   * The people of a request, by where it left them.
   *
   * @param erasing those who have an erasure entry: too late to hold, or released with a request
   *     kept
   * @param retentionSuspended the streams in which nothing expires under a hold, for want of a
   *     policy
   * @param inPart how many of the held were erased already but for what is kept, if any
   */
  public record HoldsChanged(
      int held, int erasing, int free, List<String> retentionSuspended, @Nullable Integer inPart) {
    public HoldsChanged(int held, int erasing, int free, List<String> retentionSuspended) {
      this(held, erasing, free, retentionSuspended, null);
    }

    /** A node of an earlier release names none. */
    public HoldsChanged {
      retentionSuspended = Objects.requireNonNullElse(retentionSuspended, List.of());
    }
  }

  /**
   * The references of the holds on any of them.
   *
   * @param requests if one person is asked about, the first 100 requests to erase them that wait;
   *     absent until every node has release 0.4.0
   */
  public record HoldRefs(List<String> refs, @Nullable List<HeldRequest> requests) {}

  /** With a {@code purpose}, it is for that alone. */
  public record HeldRequest(@Nullable String ref, String requestedBy, @Nullable String purpose) {}

  public record HoldFilter(@Nullable String ref) {}

  /** The holds with one reference. The ledger has only hashes, so it can't name the people. */
  public record HoldRow(
      String ref, int people, int erasuresWaiting, String placedBy, String since) {}
}
