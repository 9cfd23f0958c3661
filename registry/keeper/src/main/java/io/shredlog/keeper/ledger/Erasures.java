package io.shredlog.keeper.ledger;

import io.shredlog.env.Sha256;
import io.shredlog.keeper.ErasureState;
import io.shredlog.keeper.ledger.Command.Context;
import io.shredlog.keeper.ledger.Command.Notice;
import io.shredlog.keeper.ledger.Holds.Asker;
import io.shredlog.keeper.ledger.Holds.HeldId;
import io.shredlog.keeper.ledger.Repeats.Repeat;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.KeyIds;
import io.shredlog.sealing.ids.Purpose;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the ledger that says who asked for what, and how far it has all got. */
public final class Erasures {
  // What each takes on the heap, but for the text of its reference and its notice.
  private static final int RUN_BYTES = 360;
  private static final int MARK_BYTES = 48;

  private static final int PART_BYTES = 1 << 20;

  /**
   * A run of erasure entries that one request wrote.
   *
   * @param people how many of them are not case-blind
   */
  public record Run(
      long after,
      long through,
      int people,
      @Nullable String ref,
      String principal,
      long atMillis,
      Context context,
      @Nullable Terms terms) {
    /** Its terms, which are stored only if they are unusual. */
    public Terms termsInForce() {
      return Terms.orUsual(terms);
    }

    /** When its wait began. The keeper that dated it may have had a clock that was ahead. */
    public long waitingSinceMillis() {
      return Math.min(atMillis, context.sentAtMillis(atMillis));
    }

    /** Its notice counts only if the run before it has another. */
    long heapBytesAfter(@Nullable Run previous) {
      return RUN_BYTES
          + (ref == null ? 0L : ref.length())
          + context.spellingBytes()
          + (sharesNoticeWith(previous) ? 0 : context.noticeBytes());
    }

    /** The runs of one release follow each other, and have one notice between them. */
    public boolean sharesNoticeWith(@Nullable Run previous) {
      Notice own = context.notice();
      Notice other = previous == null ? null : previous.context.notice();
      return own != null
          && other != null
          && own.secret().equals(other.secret())
          && Arrays.equals(own.nonce(), other.nonce())
          && (own.ciphertext().length == 0 || Arrays.equals(own.ciphertext(), other.ciphertext()));
    }

    /** The same for a list of runs, in which a notice that is shared is given once. */
    public Run listedAfter(@Nullable Run previous) {
      Notice own = context.notice();
      return own != null && sharesNoticeWith(previous)
          ? withNotice(new Notice(own.secret(), own.nonce(), new byte[0]))
          : this;
    }

    Run withNotice(@Nullable Notice notice) {
      return new Run(
          after, through, people, ref, principal, atMillis, context.withNotice(notice), terms);
    }
  }

  /** A watermark's step: everyone through the position had reached its state by then. */
  public record Mark(long through, long atMillis, List<String> writtenOff) {}

  /**
   * A run with the steps that finished it, where they have, and what it left to be erased later.
   *
   * @param shared its people's ids that earlier runs have, if there are any
   * @param awaited for a repeat, the later position from which its steps come
   * @param plaintextAt for a repeat that found plaintext after its people were erased, its
   *     position. Consumers may have read that since their notices.
   */
  public record Story(
      Run run,
      @Nullable Mark keyDestroyed,
      @Nullable Mark erased,
      List<Sequel> sequels,
      @Nullable KeyIds shared,
      @Nullable Long awaited,
      @Nullable Long plaintextAt) {
    /** A keeper of an earlier release sends none. */
    public Story {
      sequels = Objects.requireNonNullElse(sequels, List.of());
    }

    public Story of(Run other) {
      return new Story(other, keyDestroyed, erased, sequels, shared, awaited, plaintextAt);
    }

    /** The position whose state is this story's. */
    public long position() {
      return awaited == null ? run.through : awaited;
    }

    public Story withoutNotice() {
      return of(run.withNotice(null));
    }

    /** The step by which the last of its people's purposes was erased too, if that has come. */
    public @Nullable Mark finished() {
      if (erased == null || !kept().isEmpty()) {
        return null;
      }
      Mark last = marks().max(Comparator.comparingLong(Mark::through)).orElseThrow();
      return awaited != null && awaited > last.through ? erased : last;
    }

    /** The steps by which its own entries, and then its kept purposes, have been erased so far. */
    public Stream<Mark> marks() {
      return Stream.concat(
          Stream.ofNullable(erased),
          sequels.stream().flatMap(sequel -> Stream.ofNullable(sequel.erased)));
    }

    /** What is not erased yet. */
    public List<Keeps.Kept> kept() {
      return sequels.stream().filter(sequel -> sequel.erased == null).map(Sequel::kept).toList();
    }

    public ErasureState state() {
      if (erased == null) {
        return keyDestroyed == null ? ErasureState.ACCEPTED : ErasureState.KEY_DESTROYED;
      }
      return finished() == null ? ErasureState.ERASED_IN_PART : ErasureState.ERASED;
    }
  }

  /**
   * A purpose that a run kept, and the step by which it was erased for all its people, if it is.
   *
   * @param namedAfter if the notice of its end points to ones whose ids have expired, the position
   *     that those follow
   * @param ids for a request about one person, see {@link KeptWhere}
   * @param span whose keep it is; absent before release 0.7.0
   */
  public record Sequel(
      Keeps.Kept kept,
      @Nullable Mark erased,
      @Nullable Long namedAfter,
      @Nullable String ids,
      @Nullable Span span) {
    /** Whether it may be the keep of the own id at a position. */
    public boolean mayBeOf(long position) {
      return span == null || (span.after < position && position <= span.through);
    }
  }

  /** The positions after one, through another. */
  public record Span(long after, long through) {}

  /**
   * The people who were asked for under a reference when they had their erasure entries already.
   *
   * @param story as of a run from the first of those erasure entries to the last
   */
  public record Repeated(Story story, KeyIds ids) {}

  record Stored(
      List<Run> runs,
      List<Mark> keyDestroyed,
      List<Mark> erased,
      List<HeldId> held,
      @Nullable List<Repeat> repeats,
      @Nullable OfPurposes ofPurposes) {
    Stored(
        List<Run> runs,
        List<Mark> keyDestroyed,
        List<Mark> erased,
        List<HeldId> held,
        @Nullable List<Repeat> repeats) {
      this(runs, keyDestroyed, erased, held, repeats, null);
    }

    static final Stored EMPTY = new Stored(List.of(), List.of(), List.of(), List.of(), null);

    /** Whether a keeper of release 0.4.0 would misread it. */
    boolean goesByPerson() {
      return held.stream()
              .flatMap(id -> id.requests().stream())
              .anyMatch(request -> request.settings() != null)
          || (repeats != null && repeats.stream().anyMatch(repeat -> repeat.purpose() != null))
          || (ofPurposes != null
              && ofPurposes.reaches.stream().anyMatch(reach -> reach.named() != null));
    }

    /** Whether a keeper of release 0.6.0 would. */
    boolean hasAwaitedRepeats() {
      return runs.stream().anyMatch(run -> run.termsInForce().kind() == Terms.Kind.REPEAT)
          || (repeats != null && repeats.stream().anyMatch(repeat -> repeat.awaited() != null));
    }

    /** The same in parts of about a megabyte, so that no copy of the whole is ever made. */
    List<Stored> parts() {
      var parts = new ArrayList<Stored>();
      split(runs, run -> run.heapBytesAfter(null))
          .forEach(some -> parts.add(new Stored(some, List.of(), List.of(), List.of(), null)));
      split(keyDestroyed, _ -> MARK_BYTES)
          .forEach(some -> parts.add(new Stored(List.of(), some, List.of(), List.of(), null)));
      split(erased, _ -> MARK_BYTES)
          .forEach(some -> parts.add(new Stored(List.of(), List.of(), some, List.of(), null)));
      split(held, HeldId::heapBytes)
          .forEach(some -> parts.add(new Stored(List.of(), List.of(), List.of(), some, null)));
      split(repeats == null ? List.of() : repeats, Repeat::heapBytes)
          .forEach(some -> parts.add(new Stored(List.of(), List.of(), List.of(), List.of(), some)));
      if (ofPurposes != null) {
        ofPurposes
            .parts()
            .forEach(
                some ->
                    parts.add(new Stored(List.of(), List.of(), List.of(), List.of(), null, some)));
      }
      return parts;
    }

    private static <T> List<List<T>> split(List<T> all, ToLongFunction<T> size) {
      var parts = new ArrayList<List<T>>();
      for (int first = 0, end = 0; first < all.size(); first = end) {
        for (long bytes = 0; end < all.size() && bytes < PART_BYTES; end++) {
          bytes += size.applyAsLong(all.get(end));
        }
        parts.add(all.subList(first, end));
      }
      return parts;
    }
  }

  record OfPurposes(
      List<Purposes.Setting> settings, List<Keeps.Keep> keeps, List<Keeps.Reach> reaches) {
    List<OfPurposes> parts() {
      var parts = new ArrayList<>(List.of(new OfPurposes(settings, List.of(), List.of())));
      Stored.split(keeps, _ -> RUN_BYTES)
          .forEach(some -> parts.add(new OfPurposes(List.of(), some, List.of())));
      Stored.split(reaches, _ -> MARK_BYTES)
          .forEach(some -> parts.add(new OfPurposes(List.of(), List.of(), some)));
      return parts;
    }
  }

  private final ErasureTable erasureEntries;
  private final List<Run> runs = new ArrayList<>();
  private final List<Mark> keyDestroyed = new ArrayList<>();
  private final List<Mark> erased = new ArrayList<>();
  private final Holds holds = new Holds();
  private final Repeats repeats = new Repeats();
  private final Purposes purposes = new Purposes();
  private final Keeps keeps = new Keeps();

  private long runBytes;
  private long version;
  private int stagedPeople;

  Erasures(ErasureTable erasureEntries, long version) {
    this.erasureEntries = erasureEntries;
    this.version = version;
  }

  /**
   * Takes in the next part of a snapshot, sharing the runs that the state which it replaces has.
   */
  void load(Stored part, Erasures old) {
    for (Run run : part.runs) {
      Run same = runs.size() < old.runs.size() ? old.runs.get(runs.size()) : null;
      add(same != null && isSame(same, run) ? same : run);
    }
    keyDestroyed.addAll(part.keyDestroyed);
    erased.addAll(part.erased);
    part.held.forEach(holds::put);
    if (part.repeats != null) {
      part.repeats.forEach(repeats::add);
    }
    if (part.ofPurposes != null) {
      part.ofPurposes.settings.forEach(purposes::put);
      part.ofPurposes.keeps.forEach(keeps::put);
      part.ofPurposes.reaches.forEach(keeps::add);
    }
  }

  // A notice's nonce is drawn for it alone.
  private static boolean isSame(Run a, Run b) {
    Notice first = a.context.notice();
    Notice second = b.context.notice();
    return a.withNotice(null).equals(b.withNotice(null))
        && Arrays.equals(
            first == null ? null : first.nonce(), second == null ? null : second.nonce());
  }

  private void add(Run run) {
    Run previous = runBefore(runs.size());
    runs.add(
        previous != null && run.sharesNoticeWith(previous)
            ? run.withNotice(previous.context.notice())
            : run);
    runBytes += run.heapBytesAfter(previous);
  }

  private @Nullable Run runBefore(int index) {
    return index == 0 ? null : runs.get(index - 1);
  }

  /** About how much of the heap the requests, their notices and the holds take. */
  public long heapBytes() {
    return runBytes
        + (long) MARK_BYTES * (keyDestroyed.size() + erased.size())
        + holds.heapBytes()
        + repeats.heapBytes()
        + keeps.heapBytes();
  }

  /** How many commands that name people it has applied. None was, before release 0.3.0. */
  public long version() {
    return version;
  }

  long nextVersion() {
    return ++version;
  }

  public ErasureTable erasureEntries() {
    return erasureEntries;
  }

  public long keyDestroyedThrough() {
    return keyDestroyed.isEmpty() ? 0 : keyDestroyed.getLast().through;
  }

  public long erasedThrough() {
    return erased.isEmpty() ? 0 : erased.getLast().through;
  }

  public Holds holds() {
    return holds;
  }

  public Purposes purposes() {
    return purposes;
  }

  public Keeps keeps() {
    return keeps;
  }

  /** The keep under which someone's purpose is still waiting for its erasure entry, if it is. */
  Keeps.@Nullable Keep keepOf(KeyId own, Purpose purpose) {
    return erasureEntries.positionOf(purpose.idOf(own)) > 0
        ? null
        : keeps.at(erasureEntries.positionOf(own), purpose.name());
  }

  boolean keepsAnyOf(KeyId own) {
    return purposes.all().stream().anyMatch(purpose -> keepOf(own, purpose) != null);
  }

  Repeats repeats() {
    return repeats;
  }

  Run runAt(long position) {
    return runs.get(firstReaching(runs, Run::through, position));
  }

  /** The runs that hold the positions after the one given, up to a number of them. */
  public List<Story> stories(long after, int limit) {
    int first = firstReaching(runs, Run::through, after + 1);
    return runs.subList(first, Math.min(runs.size(), first + limit)).stream()
        .map(run -> storyOf(run))
        .toList();
  }

  public List<Repeated> repeated(String ref) {
    return repeats.of(ref).stream().map(this::repeated).toList();
  }

  private Repeated repeated(Repeat repeat) {
    String purpose = repeat.purpose();

    long[] positions = repeat.positions();
    List<KeyId> ids = Arrays.stream(positions).mapToObj(erasureEntries::at).toList();
    long awaited = repeat.lastAwaited();
    boolean unsealed =
        LongStream.concat(LongStream.of(positions), LongStream.of(awaited))
            .anyMatch(p -> runAt(p).context.unsealedHistory());
    var run =
        new Run(
            positions[0] - 1,
            positions[positions.length - 1],
            repeat.people(position -> !erasureEntries.at(position).caseBlind()),
            repeat.ref(),
            repeat.principal(),
            repeat.atMillis(),
            new Context(null, unsealed),
            purpose == null ? null : Terms.of(Terms.Kind.PURPOSE, purpose));
    Mark before = markOf(erased, positions[0] - 1, positions[0]);
    Long plaintextAt =
        repeat
            .eachAwaited()
            .distinct()
            .filter(at -> runAt(at).context.unsealedHistory())
            .filter(at -> before != null && before.atMillis < runAt(at).atMillis)
            .boxed()
            .max(Long::compare)
            .orElse(null);
    var story =
        new Story(
            run,
            markOfRepeat(keyDestroyed, run, repeat),
            markOfRepeat(erased, run, repeat),
            new Sequels(this).of(positions),
            null,
            awaited > run.through ? awaited : null,
            plaintextAt);
    return new Repeated(story, KeyIds.of(ids));
  }

  /**
   * The time is that of the repeat's own step. The position stays that of the last of its people's
   * notices, which is as far as a consumer can commit.
   */
  private static @Nullable Mark markOfRepeat(List<Mark> marks, Run run, Repeat repeat) {
    Mark own = markOf(marks, repeat.lastAwaited() - 1, repeat.lastAwaited());
    if (own == null) {
      return null;
    }
    List<String> writtenOff =
        Stream.concat(
                Stream.ofNullable(markOf(marks, run.after, run.through)),
                repeat.eachAwaited().distinct().mapToObj(at -> markOf(marks, at - 1, at)))
            .flatMap(mark -> Objects.requireNonNull(mark).writtenOff.stream())
            .distinct()
            .toList();
    return new Mark(run.through, own.atMillis, writtenOff);
  }

  /** The same for the newest few references that contain a text, which is in lower case. */
  public List<Story> repeatsLike(String text) {
    return repeats.newestLike(text).map(repeat -> repeated(repeat).story()).toList();
  }

  /** The same for those that asked again for any of these positions. */
  public List<Story> repeatsOf(long[] positions) {
    return repeats.newestOf(positions).map(repeat -> repeated(repeat).story()).toList();
  }

  /** The step by which the entries after one position, through another, were erased. */
  @Nullable Mark erasedMark(long after, long through) {
    return markOf(erased, after, through);
  }

  /** For an entry that has reached that state. */
  long keyDestroyedAtMillis(long position) {
    return keyDestroyed.get(firstReaching(keyDestroyed, Mark::through, position)).atMillis;
  }

  private Story storyOf(Run run) {
    long[] shared = keeps.reachOf(run.through).shared();
    return new Story(
        run,
        markOf(keyDestroyed, run.after, run.through),
        markOf(erased, run.after, run.through),
        new Sequels(this).ofRun(run.through),
        shared.length == 0
            ? null
            : KeyIds.of(Arrays.stream(shared).mapToObj(erasureEntries::at).toList()),
        null,
        null);
  }

  /**
   * Gives an erasure entry to each id that has none, and returns the last position of any of them.
   */
  long addRun(List<KeyId> ids, Asker asker, Context context, long atMillis) {
    long last = stage(ids);
    endRun(asker, context, atMillis);
    return last;
  }

  /** The same, but nothing shows until {@link #endRun}. */
  long stage(List<KeyId> ids) {
    long last = 0;
    for (KeyId id : ids) {
      long before = erasureEntries.stagedEnd();
      long position = erasureEntries.stage(id.hi(), id.lo());
      if (position > before) {
        countStaged(id);
      }
      last = Math.max(last, position);
    }
    return last;
  }

  /**
   * The position of an entry that is nobody's, and a wait for which goes by what is kept of the
   * people at some positions. It is the same one each time.
   */
  long addMark(long last, long[] heeded, String principal, long atMillis) {
    var nobody = new Asker(null, principal, new Terms(Terms.Kind.START, null, null));
    return addMark(last, heeded, nobody, Context.NONE, atMillis);
  }

  /** The same, but it is a new one, and waits for the plaintext that there is now. */
  long addRepeatMark(long[] heeded, int people, Asker asker, Context context, long atMillis) {
    stagedPeople = people;
    var again =
        new Asker(
            asker.ref(), asker.principal(), new Terms(Terms.Kind.REPEAT, asker.purpose(), null));
    return addMark(~erasureEntries.end(), heeded, again, context.withNotice(null), atMillis);
  }

  private long addMark(long salt, long[] heeded, Asker nobody, Context context, long atMillis) {
    var name = ByteBuffer.allocate(Long.BYTES * (1 + heeded.length));
    name.asLongBuffer().put(salt).put(heeded);
    KeyId mark =
        KeyId.read(ByteBuffer.wrap(HexFormat.of().parseHex(Sha256.hex(name.array())))).blind();
    long before = erasureEntries.end();
    long position = addRun(List.of(mark), nobody, context, atMillis);
    if (position > before && (heeded.length > 0 || !context.followsRelease07())) {
      keeps.add(new Keeps.Reach(position, position, new long[0], heeded));
    }
    return position;
  }

  /** Notes that an entry is staged for someone's id, or for a purpose of it alone. */
  void countStaged(KeyId own) {
    stagedPeople += own.caseBlind() ? 0 : 1;
  }

  /** Makes one run of all that is staged. */
  void endRun(Asker asker, Context context, long atMillis) {
    long before = erasureEntries.end();
    erasureEntries.show();
    if (erasureEntries.end() > before) {
      add(
          new Run(
              before,
              erasureEntries.end(),
              stagedPeople,
              asker.ref(),
              asker.principal(),
              atMillis,
              context,
              asker.terms()));
    }
    stagedPeople = 0;
  }

  void markKeyDestroyed(long through, long atMillis) {
    if (through > keyDestroyedThrough()) {
      keyDestroyed.add(new Mark(through, atMillis, List.of()));
      passNobodys(atMillis);
    }
  }

  void markErased(Command.Erased claim, long atMillis) {
    long through = Math.min(claim.through(), keyDestroyedThrough());
    if (through > erasedThrough()) {
      erased.add(new Mark(through, atMillis, claim.writtenOff()));
      passNobodys(atMillis);
    }
  }

  /** No plaintext holds up an entry that is nobody's, so it raises no alarm. */
  private void passNobodys(long atMillis) {
    while (erasedThrough() < Math.min(keyDestroyedThrough(), erasureEntries.end())
        && runAt(erasedThrough() + 1).termsInForce().isNobodys()) {
      long through = Math.min(runAt(erasedThrough() + 1).through, keyDestroyedThrough());
      erased.add(new Mark(through, atMillis, List.of()));
    }
  }

  /** Drops the notices that a destroyed secret has made unreadable. */
  void dropNotices(String secret) {
    runs.replaceAll(
        run -> {
          Notice notice = run.context.notice();
          return notice != null && notice.secret().equals(secret) ? run.withNotice(null) : run;
        });
    runBytes =
        IntStream.range(0, runs.size())
            .mapToLong(i -> runs.get(i).heapBytesAfter(runBefore(i)))
            .sum();
  }

  Stored freeze() {
    // Keepers from before release 0.3.0 need each run's notice in full.
    List<Run> listed =
        version == 0
            ? List.copyOf(runs)
            : IntStream.range(0, runs.size())
                .mapToObj(i -> runs.get(i).listedAfter(runBefore(i)))
                .toList();
    return new Stored(
        listed,
        List.copyOf(keyDestroyed),
        List.copyOf(erased),
        holds.all(),
        version == 0 ? null : repeats.all(),
        (purposes.all().isEmpty() && keeps.reaches().isEmpty())
            ? null
            : new OfPurposes(purposes.settings(), keeps.all(), keeps.reaches()));
  }

  // A run may take several steps to finish. What any of them wrote off counts against it.
  private static @Nullable Mark markOf(List<Mark> marks, long after, long through) {
    int first = firstReaching(marks, Mark::through, after + 1);
    int last = firstReaching(marks, Mark::through, through);
    if (last == marks.size()) {
      return null;
    }
    List<String> writtenOff =
        marks.subList(first, last + 1).stream()
            .flatMap(mark -> mark.writtenOff.stream())
            .distinct()
            .toList();
    return new Mark(through, marks.get(last).atMillis, writtenOff);
  }

  private static <T> int firstReaching(List<T> rising, ToLongFunction<T> through, long position) {
    int low = 0;
    for (int high = rising.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (through.applyAsLong(rising.get(middle)) < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
