package io.shredlog.keeper.ledger;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.shredlog.cluster.marks.KeyMove;
import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Lifetime;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An entry of the ledger's log. None holds a key, a share or a readable id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Command {
  StoredFormat<Command> FORMAT = new StoredFormat<>("SLLC", 1, Codec.cbor(Command.class));

  /** What a cluster may ask for. It may arrive twice, and late. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Request {
    /** Whether the reply waits for roots to be destroyed or leases to run out. */
    default boolean slow() {
      return this instanceof DestroySecret
          || this instanceof DestroySlots
          || this instanceof RecoverShards
          || this instanceof TakeOver;
    }
  }

  /** A request that says which ids are one person's. Keepers know these from release 0.3.0 on. */
  interface OfPeople {
    PersonIds people();
  }

  /** A request that reads and changes only the {@link Ownership}. */
  sealed interface OfOwnership extends Request {}

  /** A request, with who made it and when. */
  record Asked(String cluster, long atMillis, Request request) implements Command {}

  /** Starts the registry. */
  record Found(String registryId, String owner, int shards, Custody custody) implements Command {}

  /** Names the keepers of later roots, and uses up a generation so that no candidate spans both. */
  record ChangeCustody(long generation, Custody custody) implements Command {}

  /** Makes a stored candidate the root, if its generation is still open. */
  record CommitRoot(Root root) implements Command {}

  /**
   * Records what the leader has seen finish.
   *
   * @param keyDestroyed a position in the ledger
   * @param cutsDestroyed how many cuts are final
   * @param generation every root before this one is destroyed
   */
  record Destroyed(long keyDestroyed, int cutsDestroyed, long generation, long atMillis)
      implements Command {}

  /**
   * Takes in extents from the tallies of a book, if that is still the present one. Keepers know it
   * from release 0.6.0 on.
   *
   * @param next the book that follows, if these are all that the present one will ever record
   */
  record Tallied(long book, Map<Integer, ShardExtent> extents, @Nullable TallyBook next)
      implements Command {}

  /** Gives a secret its slot. */
  record NameSecret(String name) implements Command {}

  /**
   * Writes the erasure entries of each person, or keeps the request while any of their ids is held.
   *
   * @param spellings by person. One who is kept and has several ids needs it.
   * @param unused by purpose, the bits of the people who have no key for it, so that nothing need
   *     be kept
   */
  record ErasePeople(
      PersonIds people,
      @Nullable String ref,
      String principal,
      Context context,
      Map<Integer, Spelling> spellings,
      @Nullable Terms terms,
      @Nullable Map<String, long[]> unused)
      implements OfPeople, Request {
    public ErasePeople(
        PersonIds people,
        @Nullable String ref,
        String principal,
        Context context,
        Map<Integer, Spelling> spellings) {
      this(people, ref, principal, context, spellings, null, null);
    }

    public ErasePeople of(PersonIds others) {
      return new ErasePeople(others, ref, principal, context, Map.of(), terms, null);
    }

    Holds.Asker asker() {
      return new Holds.Asker(ref, principal, terms);
    }
  }

  /**
   * Asks for one position that stands for all the people of a list which went in parts.
   *
   * @param awaited the position that stands for each part
   * @param anew from release 0.7.0, if the list was erased already and must wait for plaintext that
   *     has come since
   */
  record JoinParts(long[] awaited, String principal, @Nullable Context anew) implements Request {}

  /**
   * Begins the next life of some of people's ids. A repeat changes nothing.
   *
   * @param erased the bits of those ids, which its sender has seen to be erased
   * @param agreedMillis when it was sent, by several nodes' clocks
   */
  record Readmit(PersonIds people, long[] erased, long agreedMillis, String principal)
      implements OfPeople, Request {}

  /** Sets a purpose. What is left out stays as it was, and what is kept already keeps its date. */
  record SetPurpose(
      String name, @Nullable Lifetime keepFor, @Nullable String basis, String principal)
      implements Request {}

  /**
   * Erases some of what was kept until a time that most of some nodes' clocks have reached.
   *
   * @param moves those that stand, if any do. A keep waits while one leads to a keep that isn't
   *     due.
   */
  record EndKeeps(long reachedMillis, Context context, @Nullable List<KeyMove> moves)
      implements Request {}

  /** Erases a day's anonymous events, if they are due by the leader's clock too. */
  record ExpireDay(AnonymousKey key) implements Request {}

  /**
   * Places legal holds, or renews their version.
   *
   * @param level as in {@link Context}
   */
  record HoldPeople(PersonIds people, String ref, String principal, @Nullable Integer level)
      implements OfPeople, Request {
    public HoldPeople(PersonIds people, String ref, String principal) {
      this(people, ref, principal, null);
    }
  }

  /**
   * Lifts the holds that were placed for these people, with the reference or with any. Kept
   * requests then run.
   *
   * @param version the ledger's when this was asked for. Later holds stay, however late it comes.
   */
  record ReleasePeople(PersonIds people, @Nullable String ref, long version, Context context)
      implements OfPeople, Request {}

  /**
   * Writes erasure entries for ids that are no person's, unless a hold has been asked for since a
   * version. Its outcome then counts as held.
   */
  record EraseUnlessHeld(KeyIds ids, String ref, String principal, long version)
      implements Request {}

  /**
   * Writes an erasure entry for each id that has none, or keeps the request while that id is held.
   */
  record Erase(KeyIds ids, @Nullable String ref, String principal, Context context)
      implements Request {}

  /**
   * What is kept beside a run of erasure entries.
   *
   * @param unsealedHistory some history was not sealed, so a person with no key may have had events
   * @param spellings of people whose request was kept, where the notice is their release's
   * @param agreedMillis when it was sent, by several nodes' clocks; absent before release 0.4.0
   * @param perPerson whether the command follows release 0.5.0's rules: a held request keeps its
   *     own terms and time, a repeat for a purpose is noted, and a wait goes by its own people
   * @param level that of the release whose rules the command follows; absent before 0.7.0, from
   *     which on people get {@link StandIns}, and a repeat waits for an entry of its own command
   */
  record Context(
      @Nullable Notice notice,
      boolean unsealedHistory,
      @Nullable List<Spelling> spellings,
      @Nullable Long agreedMillis,
      @Nullable Boolean perPerson,
      @Nullable Integer level) {
    public static final Context NONE = new Context(null, false);

    public Context(@Nullable Notice notice, boolean unsealedHistory) {
      this(notice, unsealedHistory, null, null, null, null);
    }

    boolean followsRelease07() {
      return level != null && goesByPerson();
    }

    public boolean goesByPerson() {
      return Boolean.TRUE.equals(perPerson);
    }

    long sentAtMillis(long otherwise) {
      return agreedMillis != null ? agreedMillis : otherwise;
    }

    Context with(List<Spelling> some) {
      return new Context(
          notice, unsealedHistory, some.isEmpty() ? null : some, agreedMillis, perPerson, level);
    }

    Context withNotice(@Nullable Notice other) {
      return new Context(
          other, unsealedHistory, other == null ? null : spellings, agreedMillis, perPerson, level);
    }

    public int noticeBytes() {
      return notice == null ? 0 : notice.ciphertext.length;
    }

    public long spellingBytes() {
      return spellings == null ? 0 : spellings.stream().mapToLong(Spelling::heapBytes).sum();
    }
  }

  /** A kept person's id as text, which can be found and opened with any spelling of that id. */
  record Spelling(long tag, byte[] nonce, byte[] ciphertext) {
    long heapBytes() {
      return 80L + ciphertext.length;
    }
  }

  /**
   * The ids of a request as text, encrypted under a secret that will be destroyed.
   *
   * @param ciphertext empty where a list of runs has just given the notice with this nonce
   */
  record Notice(String secret, byte[] nonce, byte[] ciphertext) {}

  /** Places legal holds on bare ids. */
  record Hold(KeyIds ids, String ref, String principal) implements Request {}

  /** Lifts the holds of {@link Hold}: those with the reference, or all. Kept requests then run. */
  record Release(KeyIds ids, @Nullable String ref, Context context) implements Request {}

  /** No plaintext is left of anyone through a position, but in the copies written off. */
  record Erased(long through, List<String> writtenOff) implements Request {}

  record DestroySecret(String name) implements Request {}

  record DestroySlots(int shard, long from, long to) implements Request {}

  record Note(String name, byte[] content) implements Request {}

  record TakeOver() implements OfOwnership {}

  /** Records how far a shard has got, unless it has been further. */
  record Witness(int shard, ShardExtent extent) implements OfOwnership {}

  /** Ends an epoch, and stops these shards until they have been recovered into the next. */
  record RecoverShards(int epoch, List<Integer> shards) implements OfOwnership {}

  /** The operator's word that the disks of former keepers are destroyed. */
  record WriteOffShares(String reason) implements Request {}
}
