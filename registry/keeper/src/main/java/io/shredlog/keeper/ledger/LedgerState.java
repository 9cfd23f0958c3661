package io.shredlog.keeper.ledger;

import io.shredlog.env.Codec;
import io.shredlog.env.StoredFormat;
import io.shredlog.keeper.Ledger;
import io.shredlog.keeper.ShardExtent;
import io.shredlog.keeper.keyring.Address;
import io.shredlog.keeper.ledger.LedgerCalls.Outcome;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the keepers replicate. Only {@link #apply} changes it, and it holds no secret. */
public final class LedgerState {
  /** The leaf under which ids are hashed. */
  public static final long HASH_KEY_LEAF = Address.leafOf(Address.SECRETS, 0);

  private static final StoredFormat<Stored> FORMAT =
      new StoredFormat<>("SLLS", 7, Codec.cbor(Stored.class));
  private static final StoredFormat<Erasures.Stored> PART =
      new StoredFormat<>("SLLP", 1, Codec.cbor(Erasures.Stored.class));
  private static final String SNAPSHOT = "The ledger's snapshot";

  /** The registry and the cluster that owns it. Each takeover fences one owner. */
  public record Registry(String id, int shards, String owner, List<String> fenced, int recoveries) {
    /** Each takeover and each recovery of key shards begins an epoch, with slots of its own. */
    public int epoch() {
      return fenced.size() + recoveries;
    }
  }

  /** Leaves to destroy that are no person's: from one, up to but not including another. */
  public record Cut(long from, long to) {}

  /** A named secret's leaf, and the number of the cut that destroys it, or 0. */
  public record Secret(long leaf, int cut) {}

  /** The state at one moment, which another thread may write out. */
  @FunctionalInterface
  public interface Frozen {
    void writeTo(OutputStream out) throws IOException;
  }

  /**
   * All of a snapshot that comes before its erasure entries.
   *
   * @param erasures empty from version 2 on
   * @param parts how many parts of the erasures follow the erasure entries
   * @param version that of the erasures, which is 0 before format version 3
   * @param book from version 6 on
   */
  record Stored(
      @Nullable Registry registry,
      Roots roots,
      List<Cut> cuts,
      int cutsDestroyed,
      SortedMap<String, Secret> secrets,
      SortedMap<String, byte[]> notes,
      List<String> sharesWrittenOff,
      @Nullable SortedMap<Integer, ShardExtent> extents,
      Erasures.Stored erasures,
      int parts,
      long version,
      @Nullable TallyBook book) {}

  private final Erasures erasures;
  private final List<Cut> cuts;
  private final SortedMap<String, Secret> secrets;
  private final SortedMap<String, byte[]> notes;
  private final List<String> sharesWrittenOff;
  private final Ownership ownership;
  private Roots roots;
  private int cutsDestroyed;
  private @Nullable ListErasure prepared;

  public LedgerState() {
    this(
        new Stored(
            null,
            Roots.NONE,
            List.of(),
            0,
            new TreeMap<>(),
            new TreeMap<>(),
            List.of(),
            null,
            Erasures.Stored.EMPTY,
            0,
            0,
            null),
        new Erasures(new ErasureTable(), 0));
  }

  private LedgerState(Stored stored, Erasures erasures) {
    roots = stored.roots;
    cuts = new ArrayList<>(stored.cuts);
    cutsDestroyed = stored.cutsDestroyed;
    secrets = stored.secrets;
    notes = stored.notes;
    sharesWrittenOff = new ArrayList<>(stored.sharesWrittenOff);
    ownership =
        new Ownership(
            stored.registry,
            Objects.requireNonNullElseGet(stored.extents, TreeMap::new),
            Objects.requireNonNullElse(stored.book, TallyBook.NONE));
    this.erasures = erasures;
  }

  /** Reads what {@link #freeze} wrote, sharing memory with a state that is no longer changing. */
  public static LedgerState read(InputStream in, LedgerState old) throws IOException {
    var data = new DataInputStream(in);
    Stored stored = FORMAT.decode(SNAPSHOT, readFrame(data));
    var erasures =
        new Erasures(ErasureTable.read(data, old.erasures.erasureEntries()), stored.version);
    erasures.load(stored.erasures, old.erasures);
    for (int part = 0; part < stored.parts; part++) {
      erasures.load(PART.decode(SNAPSHOT, readFrame(data)), old.erasures);
    }
    return new LedgerState(stored, erasures);
  }

  private static byte[] readFrame(DataInputStream in) throws IOException {
    byte[] frame = new byte[in.readInt()];
    in.readFully(frame);
    return frame;
  }

  private static void writeFrame(byte[] frame, DataOutputStream out) throws IOException {
    out.writeInt(frame.length);
    out.write(frame);
  }

  /** Whether any shard's extent is recorded. */
  public boolean hasExtents() {
    return !ownership.extents().isEmpty();
  }

  public Frozen freeze() {
    return freeze(true);
  }

  /**
   * A snapshot is in the oldest format that holds it, so that every keeper can read it. One that is
   * not in parts is at version 1, which is for keepers of 0.1.0.
   */
  public Frozen freeze(boolean mayBeInParts) {
    boolean inParts = mayBeInParts || erasures.version() > 0;
    Erasures.Stored all = erasures.freeze();
    List<Erasures.Stored> parts = inParts ? all.parts() : List.of();
    int withoutPurposes = erasures.version() > 0 ? 3 : inParts ? 2 : 1;
    int version = all.goesByPerson() ? 5 : all.ofPurposes() == null ? withoutPurposes : 4;
    TallyBook book = ownership.book().number() > 0 ? ownership.book() : null;
    int withBook = all.hasAwaitedRepeats() ? 7 : book == null ? version : 6;
    var format = new StoredFormat<>(FORMAT.magic(), withBook, FORMAT.codec());
    var stored =
        new Stored(
            registry(),
            roots,
            List.copyOf(cuts),
            cutsDestroyed,
            new TreeMap<>(secrets),
            new TreeMap<>(notes),
            List.copyOf(sharesWrittenOff),
            new TreeMap<>(ownership.extents()),
            inParts ? Erasures.Stored.EMPTY : all,
            parts.size(),
            erasures.version(),
            book);
    ErasureTable.Frozen erasureEntries = erasures.erasureEntries().freeze();
    return out -> {
      var data = new DataOutputStream(out);
      writeFrame(format.encode(stored), data);
      erasureEntries.writeTo(data);
      for (Erasures.Stored part : parts) {
        writeFrame(PART.encode(part), data);
      }
      data.flush();
    };
  }

  public @Nullable Registry registry() {
    return ownership.registry();
  }

  /** A copy, which another thread can keep up to date by itself. */
  public Ownership copyOfOwnership() {
    return new Ownership(registry(), new TreeMap<>(ownership.extents()), ownership.book());
  }

  public Roots roots() {
    return roots;
  }

  public Erasures erasures() {
    return erasures;
  }

  /** The last erasure entry's position. */
  public long end() {
    return erasures.erasureEntries().end();
  }

  /** The cuts after the first so many. */
  public List<Cut> cutsAfter(int count) {
    return List.copyOf(cuts.subList(count, cuts.size()));
  }

  public int cutsDestroyed() {
    return cutsDestroyed;
  }

  public @Nullable Secret secret(String name) {
    return secrets.get(name);
  }

  /** The names with a prefix whose secrets have not been asked to be destroyed. */
  public List<String> livingSecrets(String prefix) {
    return withPrefix(secrets, prefix).entrySet().stream()
        .filter(entry -> entry.getValue().cut == 0)
        .map(entry -> entry.getKey())
        .toList();
  }

  public SortedMap<String, byte[]> notes(String prefix) {
    return withPrefix(notes, prefix);
  }

  /** See {@link Ledger#notesPage}. */
  public SortedMap<String, byte[]> notesPage(String prefix, String after) {
    var page = new TreeMap<String, byte[]>();
    String folder = "";
    for (var note : notes.subMap(after + '\0', prefix + Character.MAX_VALUE).entrySet()) {
      String own = note.getKey().substring(0, note.getKey().lastIndexOf('/') + 1);
      if (page.size() >= Ledger.NOTES_A_PAGE && !own.equals(folder)) {
        break;
      }
      folder = own;
      page.put(note.getKey(), note.getValue());
    }
    return page;
  }

  public SortedMap<String, byte[]> drills() {
    return notes(Ledger.DRILL_NOTES);
  }

  /**
   * Does a slice of the work of the command that is to be applied next, of which nothing shows.
   * Says whether the rest is quick.
   */
  public boolean prepare(Command command) {
    if (command instanceof Command.Asked(String cluster, _, Command.ErasePeople erase)
        && ownership.admits(cluster, erase)) {
      return preparedFor(erase).advance();
    }
    return true;
  }

  private ListErasure preparedFor(Command.ErasePeople next) {
    if (prepared == null) {
      prepared = new ListErasure(erasures, next);
    }
    return prepared;
  }

  /** Applies a committed command. One that no longer fits the state changes nothing. */
  public Outcome apply(Command command) {
    switch (command) {
      case Command.Asked(String cluster, long atMillis, Command.Request request) -> {
        return ask(cluster, atMillis, request);
      }
      case Command.Found found -> {
        if (ownership.found(found)) {
          roots = roots.withCustody(found.custody());
        }
      }
      case Command.ChangeCustody(long generation, Custody custody) -> {
        if (generation == roots.generation() + 1) {
          roots = roots.withCustody(custody);
        }
      }
      case Command.CommitRoot(Root root) -> {
        if (root.generation() == roots.generation() + 1) {
          roots = roots.withRoot(root);
        }
      }
      case Command.Destroyed done -> {
        erasures.markKeyDestroyed(done.keyDestroyed(), done.atMillis());
        cutsDestroyed = Math.max(cutsDestroyed, done.cutsDestroyed());
        roots = roots.withoutErasBefore(done.generation());
      }
      case Command.Tallied tallied -> ownership.take(tallied);
      case Command.NameSecret(String name) -> name(name);
    }
    return Outcome.DONE;
  }

  private Outcome ask(String cluster, long atMillis, Command.Request request) {
    if (!ownership.admits(cluster, request)) {
      return Outcome.NOT_THE_OWNER;
    }
    switch (request) {
      case Command.ErasePeople erase -> {
        Outcome outcome = preparedFor(erase).finish(atMillis);
        prepared = null;
        return outcome;
      }
      case Command.HoldPeople hold -> {
        return new Requests(erasures).hold(hold, atMillis);
      }
      case Command.ReleasePeople release -> {
        return new Requests(erasures).release(release, atMillis);
      }
      case Command.Readmit readmit -> {
        return new Readmissions(erasures).readmit(readmit, atMillis);
      }
      case Command.JoinParts join -> {
        return new PurposeRequests(erasures).join(join, atMillis);
      }
      case Command.SetPurpose set -> {
        return new PurposeRequests(erasures).set(set, atMillis);
      }
      case Command.EndKeeps end -> {
        return new PurposeRequests(erasures).endKeeps(end, atMillis);
      }
      case Command.ExpireDay day -> {
        return new Requests(erasures).expire(day, atMillis);
      }
      case Command.EraseUnlessHeld erase -> {
        return new Requests(erasures).erase(erase, atMillis);
      }
      case Command.Erase erase -> {
        return new Requests(erasures).erase(erase, atMillis);
      }
      case Command.Hold hold -> {
        return new Requests(erasures).hold(hold, atMillis);
      }
      case Command.Release release -> {
        return new Requests(erasures).release(release, atMillis);
      }
      case Command.DestroySecret(String name) -> {
        return new Outcome(0, 0, destroy(name));
      }
      case Command.DestroySlots(int shard, long from, long to) -> {
        long first = Address.leafOf(shard, from);
        return new Outcome(0, 0, cut(new Cut(first, first + to - from)));
      }
      case Command.Erased claim -> {
        if (drills().isEmpty()) {
          erasures.markErased(withSharesWrittenOff(claim), atMillis);
        }
      }
      case Command.Note(String name, byte[] content) ->
          notes.compute(name, (_, _) -> content.length == 0 ? null : content);
      case Command.OfOwnership change -> {
        return ownership.ask(cluster, change);
      }
      case Command.WriteOffShares(String reason) -> {
        return new Outcome(writeOffShares(reason) ? 1 : 0, 0, 0);
      }
    }
    return Outcome.DONE;
  }

  private Secret name(String name) {
    return secrets.computeIfAbsent(name, _ -> new Secret(HASH_KEY_LEAF + 1 + secrets.size(), 0));
  }

  private int destroy(String name) {
    long leaf = name(name).leaf;
    int number = cut(new Cut(leaf, leaf + 1));
    secrets.put(name, new Secret(leaf, number));
    erasures.dropNotices(name);
    return number;
  }

  private int cut(Cut cut) {
    if (!cuts.contains(cut)) {
      cuts.add(cut);
    }
    return cuts.indexOf(cut) + 1;
  }

  // Shares that may have survived could open everyone who was living then, so every later receipt
  // says so.
  private boolean writeOffShares(String reason) {
    String words = "lost keepers' shares of an old master key: " + reason;
    Root root = roots.root();
    Roots after = root == null ? roots : roots.withoutErasBefore(root.generation());
    if (!after.equals(roots)) {
      roots = after;
      sharesWrittenOff.add(words);
    }
    return sharesWrittenOff.contains(words);
  }

  private Command.Erased withSharesWrittenOff(Command.Erased claim) {
    return new Command.Erased(
        claim.through(),
        Stream.concat(claim.writtenOff().stream(), sharesWrittenOff.stream()).toList());
  }

  private static <V> SortedMap<String, V> withPrefix(SortedMap<String, V> map, String prefix) {
    return new TreeMap<>(map.subMap(prefix, prefix + Character.MAX_VALUE));
  }
}
