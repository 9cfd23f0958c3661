package io.shredlog.sealing;

import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch.Outcome;
import io.shredlog.sealing.StreamRules.Assigned;
import io.shredlog.sealing.block.Cuts;
import io.shredlog.sealing.cipher.Gcm;
import io.shredlog.sealing.ids.AnonymousKey;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.json.JsonText;
import io.shredlog.sealing.schema.SchemaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Whose each part of some plaintext events is. {@link #scan}, look the keys up, then seal, mask or
 * scrub, any number of times. Each of those appends one event for each event scanned, with its
 * offset and timestamp. Reusable, and used by one thread at a time.
 */
public final class SealPlan {
  private static final int FIRST_HOLE = 0;
  private static final int FIRST_PERSON = 1;
  private static final int NO_ENTRY = -1;
  private static final int GONE_ENTRY = -2;
  private static final int ENTRY_DUE = -3;

  // A hole can be two bytes of an event and takes twenty here. Past this share, an event's holes
  // are not kept, and are found again when it is written.
  private static final int EVENT_BYTES_A_KEPT_HOLE = 16;

  // Binary events are dense with holes, so this much is kept of theirs whatever the batch's size.
  private static final int BINARY_BYTES_KEPT = 4 << 20;
  private static final int BYTES_A_BINARY_HOLE = 64;

  // A hole's tag, its place, and its length in its envelope.
  private static final int LEAST_BYTES_A_HOLE = 3;

  // An erased JSON value's path repeats the names above it, and is about this long at most. What
  // that adds to an event counts once it is several times the event's size.
  private static final int BYTES_A_MASKED_HOLE = 150;
  private static final int USUAL_MASKED_GROWTH = 8;

  // Someone who is named and owns nothing adds no output, but takes memory here.
  private static final int WEIGHT_AN_IDLE_ROW = 8;

  /** What the events of one window may grow by, for those who can go on from where it ends. */
  public static final long WINDOW_GROWTH_BYTES = 8 << 20;

  // One row an event, and a last one that ends them.
  private final IntRows starts = new IntRows(2);
  private int count;

  // Only of the events that followed no program.
  private String[] types = {};
  final Verdicts verdicts = new Verdicts();
  private final Set<Walk.KeyGuess> keyGuesses = EnumSet.noneOf(Walk.KeyGuess.class);
  private final BitSet drifted = new BitSet();
  final BitSet reordered = new BitSet();
  private final BitSet holesDropped = new BitSet();
  final BitSet leftAsStored = new BitSet();
  private final Map<Integer, LifeStamp> stamps = new HashMap<>();
  private final Map<Integer, List<KeyId>> aliases = new HashMap<>();

  // In these events someone has a former id, so everyone has two rows, and is sealed under both.
  // Those that stay quarantined have two as well, and the second is the quarantine key.
  private final BitSet paired = new BitSet();

  // Everyone that each event names, with their entry in the keys if they own anything in it.
  private final IntRows keyEntries = new IntRows(1);
  private long[] people = new long[64];

  final PersonalSpans holes = new PersonalSpans();
  private final EventRewriter editor = new EventRewriter(holes);
  final ScannedPrograms programs = new ScannedPrograms();
  final PlanMasker masker = new PlanMasker(this, editor);
  private final Cuts cuts = new Cuts();
  private boolean keepsFits;
  private boolean usesPrograms = true;
  private @Nullable PlanSealer sealer;
  private @Nullable StreamRules rules;
  private @Nullable Attribution attribution;
  private @Nullable IntPredicate sealedStarts;
  private @Nullable LifeStamp assumedStamp;
  private Map<Long, KeyId> daysByOffset = Map.of();
  private EventBatch events = new EventBatch();
  private KeyBatch keys = new KeyBatch();
  private Form form = Form.PRODUCED;
  private long binaryBytes;
  private Outcome goneOutcome = Outcome.ERASED;
  private long growthBytes;
  private long idleRows;

  // What else a window pays for, though sealing adds nothing for it: paths, and vast documents.
  private long burdenBytes;
  private boolean guessedKeyIsFramed;
  private boolean readsWindows;
  private long mostGrowthBytes = Long.MAX_VALUE;
  private long mostWeightBytes = Long.MAX_VALUE;
  private long cutAt;

  // The holes of the event last visited.
  int editedFrom;
  int editedTo;

  /**
   * A plan for reading history a window at a time. A few bytes of an event can seal or mask to
   * thousands, so its scans drop the events past a limit: go on from {@link #endOffset}.
   */
  public static SealPlan forWindows() {
    var plan = new SealPlan().within(WINDOW_GROWTH_BYTES, Long.MAX_VALUE);
    plan.readsWindows = true;
    return plan;
  }

  /**
   * From now on, a scan drops the rest of its events from their batch, once those before have
   * passed a limit on {@link #growthBytes} or {@link #weightBytes}. Their offsets must rise.
   */
  public SealPlan within(long mostGrowthBytes, long mostWeightBytes) {
    this.mostGrowthBytes = mostGrowthBytes;
    this.mostWeightBytes = mostWeightBytes;
    return this;
  }

  /**
   * From now on, a scan keeps every finding whose schema and message it knows, whatever the policy
   * says. It is for events that an earlier version of the policy has taken.
   */
  public SealPlan refusingNothing() {
    verdicts.refusesNothing = true;
    return this;
  }

  /**
   * From now on, the events at these offsets are sealed under these quarantine keys too, whomever
   * the policy finds in them. Each value then goes with its owner, and with that key.
   */
  public SealPlan keepingQuarantined(Map<Long, KeyId> keysByOffset) {
    verdicts.quarantinedUnder = keysByOffset;
    return this;
  }

  /** From now on, anonymous events at these offsets get these keys, in place of today's. */
  public SealPlan keepingDays(Map<Long, KeyId> keysByOffset) {
    daysByOffset = keysByOffset;
    return this;
  }

  /**
   * From now on, an empty value with no id is personal if it starts at one of these places, and not
   * otherwise. It is for an event that has been opened, whose sealer may have known the value's id.
   */
  SealPlan withHindsight(IntPredicate sealedStarts) {
    this.sealedStarts = sealedStarts;
    return refusingNothing();
  }

  /** From now on, {@link #scan} takes producers' events to have been appended with this stamp. */
  public SealPlan assuming(@Nullable LifeStamp stamp) {
    assumedStamp = stamp;
    return this;
  }

  /** From now on, sealing leaves {@link #cuts} for a writer of blocks. */
  public SealPlan forBlocks() {
    return forBlocks(true);
  }

  /** The same, or no longer. */
  public SealPlan forBlocks(boolean leavesCuts) {
    keepsFits = leavesCuts;
    return this;
  }

  /** From now on, every event takes the general path, which the programs must agree with. */
  SealPlan withoutPrograms() {
    usesPrograms = false;
    return this;
  }

  /** Where the last scan's events end, given where they did before it. */
  public long endOffset(long before) {
    return Math.min(before, cutAt);
  }

  /** Whether the last scan dropped any events. */
  public boolean isCut() {
    return cutAt != Long.MAX_VALUE;
  }

  /**
   * The least that sealing adds to the events scanned, if everyone lives. Masking adds about as
   * much.
   */
  public long growthBytes() {
    return growthBytes;
  }

  /** As {@link #growthBytes}, with a share for the memory that the plan needs beyond that. */
  public long weightBytes() {
    return growthBytes + WEIGHT_AN_IDLE_ROW * idleRows;
  }

  /** Reads history, and adds the people it needs to the keys. Both must stay until done. */
  public void scan(StreamRules rules, EventBatch events, Form form, KeyBatch keys) {
    scan(rules, events, form, keys, true);
  }

  /** As {@link #scan}, for events that a producer is sending, and that can still be refused. */
  public void scanLive(StreamRules rules, EventBatch events, KeyBatch keys) {
    // They have no offsets yet.
    scan(rules.assigning(Assigned.NONE), events, Form.PRODUCED, keys, false);
  }

  private void scan(
      StreamRules rules, EventBatch events, Form form, KeyBatch keys, boolean isHistory) {
    if (form == Form.SEALED) {
      throw new IllegalArgumentException("Sealed events must be opened before they are planned");
    }
    StreamRules ofStream = rules.assigning(Assigned.NONE);
    if (attribution == null || !attribution.rules().equals(ofStream)) {
      attribution = new Attribution(ofStream);
    }
    attribution.sealedStarts = sealedStarts;
    programs.clear();
    this.rules = rules;
    this.events = events;
    this.form = form;
    this.keys = keys;
    starts.truncate(0);
    keyEntries.truncate(0);
    holes.clear();
    count = 0;
    verdicts.clear();
    guessedKeyIsFramed = false;
    binaryBytes = 0;
    drifted.clear();
    reordered.clear();
    holesDropped.clear();
    leftAsStored.clear();
    aliases.clear();
    stamps.clear();
    attribution.lives.goBy(null);
    boolean watchesLives = !isHistory && Life.anyIn(rules.erasureEntries());
    boolean mayBeStamped = watchesLives || form != Form.PRODUCED || assumedStamp != null;
    growthBytes = 0;
    idleRows = 0;
    burdenBytes = 0;
    cutAt = Long.MAX_VALUE;
    paired.clear();
    addStarts();
    for (int event = 0; event < events.count(); event++) {
      if (growthBytes + burdenBytes > mostGrowthBytes || weightBytes() > mostWeightBytes) {
        cutAt = events.offset(event);
        events.keep(Long.MIN_VALUE, cutAt);
        break;
      }
      if (mayBeStamped) {
        findStamp(attribution.lives, event, watchesLives);
      }
      scanEvent(attribution, event, isHistory, watchesLives);
      count++;
      addStarts();
    }
    attribution.release();
    addToKeys();
  }

  /** In loops of their own, the waits for the keys' table overlap. */
  private void addToKeys() {
    keys.readAhead(people, keyEntries.size());
    for (int row = 0; row < keyEntries.size(); row++) {
      if (keyEntries.get(row, 0) == ENTRY_DUE) {
        keyEntries.set(row, 0, keys.add(people[2 * row], people[2 * row + 1]));
      }
    }
  }

  private void addStarts() {
    int row = starts.add();
    starts.set(row, FIRST_HOLE, holes.size());
    starts.set(row, FIRST_PERSON, keyEntries.size());
  }

  private void findStamp(EventLives lives, int event, boolean watchesLives) {
    if (watchesLives) {
      lives.watch(events.timestamp(event));
    } else {
      useStamp(lives, event, form == Form.PRODUCED ? assumedStamp : LifeStamp.of(events, event));
    }
  }

  private void useStamp(EventLives lives, int event, @Nullable LifeStamp stamp) {
    lives.goBy(stamp);
    if (stamp != null) {
      stamps.put(event, stamp);
    }
  }

  /** Which of an event's people are in a later life, if any are. */
  public @Nullable LifeStamp stampOf(int event) {
    return stamps.isEmpty() ? null : stamps.get(event);
  }

  private void scanEvent(Attribution found, int event, boolean isHistory, boolean watchesLives) {
    long offset = events.offset(event);
    List<KeyId> owners = rules().assigned().ownersAt(offset);
    found.hasItsKeys = !owners.isEmpty() || verdicts.keyThatStaysAt(offset) != null;
    found.earlierDay = daysByOffset.isEmpty() ? null : daysByOffset.get(offset);
    found.usesPrograms =
        usesPrograms
            && sealedStarts == null
            && owners.isEmpty()
            && verdicts.quarantinedUnder.isEmpty()
            && stampOf(event) == null;
    found.attribute(events, event, form, holes);
    LifeStamp due = watchesLives ? found.lives.due() : null;
    if (due != null) {
      holes.truncate(firstHole(event));
      useStamp(found.lives, event, due);
      scanEvent(found, event, isHistory, false);
      return;
    }
    EventProgram program = found.program;
    if (program != null) {
      programs.set(event, program, keepsFits ? found.plainFit() : null);
      addFollowers(program, found.followedIds);
      account(found, event, program.drifts(), program.pathBytes());
    } else {
      programs.set(event, null, null);
      if (event >= types.length) {
        types = Arrays.copyOf(types, events.count());
      }
      types[event] = found.type();
      addPeople(found, event, judge(found, event, owners, isHistory));
      account(found, event, owners.isEmpty() && found.drifted, found.pathBytes());
    }
  }

  private void addFollowers(EventProgram program, long[] ids) {
    Stake[] stakes = program.stakes();
    for (int person = 0; person != stakes.length; person++) {
      addPerson(
          ids[2 * person],
          ids[2 * person + 1],
          stakes[person] == Stake.NONE ? NO_ENTRY : ENTRY_DUE);
      weigh(stakes[person], 1);
    }
  }

  private void weigh(Stake stake, int rowsAPerson) {
    if (stake == Stake.OWN) {
      growthBytes += KeyId.SIZE + (rowsAPerson == 1 ? Gcm.TAG_SIZE : Gcm.TAG_SIZE / 2);
    } else if (stake == Stake.SHARED) {
      growthBytes += KeyId.SIZE;
    } else {
      idleRows++;
    }
  }

  /** Returns the key that is to be everyone's second, if any. */
  private @Nullable KeyId judge(
      Attribution found, int event, List<KeyId> owners, boolean isHistory) {
    if (found.isReordered()) {
      reordered.set(event);
    }
    if (found.keyGuess() != null) {
      keyGuesses.add(found.keyGuess());
      guessedKeyIsFramed |= found.keyGuess() == Walk.KeyGuess.FRAMED;
    }
    KeyId alsoUnder = verdicts.judge(found, event, events.offset(event), owners, isHistory);
    if (found.reason != null || verdicts.isAssigned(event)) {
      verdicts.settleOwners(event, holes, firstHole(event));
    }
    if (!found.aliases().isEmpty()) {
      aliases.put(event, List.copyOf(found.aliases()));
    }
    return alsoUnder;
  }

  private void addPeople(Attribution found, int event, @Nullable KeyId alsoUnder) {
    KeyBatch named = found.people();
    int first = keyEntries.size();
    int rows = found.formerIds().isEmpty() && alsoUnder == null ? 1 : 2;
    if (rows == 2) {
      paired.set(event);
    }
    for (int person = 0; person < named.size(); person++) {
      addPerson(named.hi(person), named.lo(person), NO_ENTRY);
      if (alsoUnder != null) {
        addPerson(alsoUnder.hi(), alsoUnder.lo(), NO_ENTRY);
      } else if (rows == 2) {
        KeyId former = found.formerIds().getOrDefault(named.id(person), named.id(person));
        addPerson(former.hi(), former.lo(), NO_ENTRY);
      }
    }
    boolean needsAll = false;
    for (int hole = firstHole(event); hole < holes.size(); hole++) {
      if (holes.owner(hole) == PersonalSpans.EVERYONE) {
        needsAll = true;
      } else if (holes.owner(hole) != PersonalSpans.NOBODY) {
        int row = first + rows * holes.owner(hole);
        needKey(row);
        if (rows == 2) {
          needKey(row + 1);
        }
      }
    }
    for (int row = first; row < keyEntries.size(); row++) {
      Stake stake = Stake.of(keyEntries.get(row, 0) != NO_ENTRY, needsAll);
      weigh(stake, rows);
      if (stake == Stake.SHARED) {
        needKey(row);
      }
    }
  }

  /** Counts what the holes of the event just scanned add, and drops them if they are too many. */
  private void account(Attribution found, int event, boolean drifts, int pathBytes) {
    int first = firstHole(event);
    int holeCount = holes.size() - first;
    if (drifts) {
      drifted.set(event);
    }
    growthBytes += pathBytes + (long) LEAST_BYTES_A_HOLE * holeCount;
    if (readsWindows) {
      burdenBytes +=
          found.wasVast ? WINDOW_GROWTH_BYTES : burdenOf(event, pathBytes > 0 ? 0 : holeCount);
    }
    // The schema may have come by the time that the holes were found again.
    if (found.unknownSchema == null && !hasRoomForHoles(holeCount, pathBytes)) {
      holes.truncate(first);
      holesDropped.set(event);
    }
  }

  private long burdenOf(int event, long jsonHoles) {
    return Math.max(
        0, BYTES_A_MASKED_HOLE * jsonHoles - (long) USUAL_MASKED_GROWTH * events.bodyLength(event));
  }

  private boolean hasRoomForHoles(int holeCount, int pathBytes) {
    if (pathBytes == 0) {
      return holes.size() <= events.sizeBytes() / EVENT_BYTES_A_KEPT_HOLE;
    }
    binaryBytes += pathBytes + (long) BYTES_A_BINARY_HOLE * holeCount;
    return binaryBytes <= BINARY_BYTES_KEPT + 16L * events.sizeBytes();
  }

  void beginEditing(int event) {
    visit(event);
    editor.begin(events, event, form, editedFrom);
    LifeStamp stamp = stampOf(event);
    if (stamp != null) {
      editor.useStamp(stamp);
    }
  }

  /** Sets the range of the event's holes. */
  void visit(int event) {
    editedFrom = firstHole(event);
    editedTo = firstHole(event + 1);
    if (!holesDropped.isEmpty() && holesDropped.get(event)) {
      editedFrom = firstHole(count);
      holes.truncate(editedFrom);
      Objects.requireNonNull(attribution).hasItsKeys =
          !rules().assigned().ownersAt(events.offset(event)).isEmpty()
              || verdicts.keyThatStaysAt(events.offset(event)) != null;
      attribution.earlierDay = daysByOffset.get(events.offset(event));
      attribution.lives.goBy(stampOf(event));
      attribution.attribute(events, event, form, holes);
      attribution.release();
      verdicts.settleOwners(event, holes, editedFrom);
      editedTo = holes.size();
    }
  }

  private void addPerson(long hi, long lo, int entry) {
    int row = keyEntries.add();
    keyEntries.set(row, 0, entry);
    if (2 * row == people.length) {
      people = Arrays.copyOf(people, 2 * people.length);
    }
    people[2 * row] = hi;
    people[2 * row + 1] = lo;
  }

  private void needKey(int row) {
    boolean gone =
        people[2 * row] == EventPeople.GONE.hi() && people[2 * row + 1] == EventPeople.GONE.lo();
    keyEntries.set(row, 0, gone ? GONE_ENTRY : ENTRY_DUE);
  }

  /** The rules of the last scan. */
  public StreamRules rules() {
    return Objects.requireNonNull(rules);
  }

  /** The keys of the last scan. */
  public KeyBatch keys() {
    return keys;
  }

  /** The event's entity type. */
  public String type(int event) {
    EventProgram program = programs.of(event);
    return program != null ? program.type() : types[event];
  }

  /** The events that cannot be wholly attributed, in order, quarantined ones included. */
  public List<Finding> findings() {
    return Collections.unmodifiableList(verdicts.findings);
  }

  /** The schemas that the events name and the rules lack. Those events can't be sealed yet. */
  public Set<SchemaId> unknownSchemas() {
    return Collections.unmodifiableSet(verdicts.unknownSchemas);
  }

  /** Whether every finding is quarantined, as {@link #seal} needs. */
  public boolean sealable() {
    return verdicts.refused.isEmpty();
  }

  /** Whether the event is a finding that names nobody. */
  public boolean nameless(int event) {
    return verdicts.nameless.get(event);
  }

  /**
   * Whether the event is quarantined and names someone, but may also hold values of someone whose
   * id can't be read. It is sealed under the quarantine key together with those it names.
   */
  public boolean mayHideSomeone(int event) {
    return verdicts.underQuarantineKey.get(event) && !verdicts.nameless.get(event);
  }

  /** Whether the quarantine key would have only the event's values that are nobody's. */
  public boolean isPartlyQuarantined(int event) {
    return verdicts.partlyQuarantined.get(event);
  }

  /** Whether any event would be sealed under the quarantine key, alone or with others. */
  public boolean usesQuarantineKey() {
    return !verdicts.underQuarantineKey.isEmpty();
  }

  /** Whether the event had an undeclared field, which went to its one person. */
  public boolean drifted(int event) {
    return drifted.get(event);
  }

  /**
   * Everyone whom the event names, whether or not they own anything in it, by every id that they
   * have had.
   */
  public List<KeyId> named(int event) {
    var named = new ArrayList<>(aliases.getOrDefault(event, List.of()));
    for (int row = firstPerson(event); row < firstPerson(event + 1); row++) {
      named.add(new KeyId(people[2 * row], people[2 * row + 1]));
    }
    return named;
  }

  /** Whether one of those {@linkplain #named named} stands for an id that an erasure took. */
  public static boolean isGone(KeyId named) {
    return named.equals(EventPeople.GONE);
  }

  /** Which of the event's places it would seal, for tools that explain a policy. */
  public SealedPlaces places(int event) {
    if (verdicts.refused.get(event) || verdicts.damaged.get(event)) {
      return SealedPlaces.UNKNOWN;
    }
    beginEditing(event);
    return new SealedPlaces(editor.pathsOfAll(editedTo), List.of());
  }

  /** Whether the event names the person. */
  public boolean names(int event, KeyId person) {
    for (int row = firstPerson(event); row < firstPerson(event + 1); row++) {
      if (people[2 * row] == person.hi() && people[2 * row + 1] == person.lo()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Gives the stored form. Everyone must be live or erased. Returns how many events lost an erased
   * person's values.
   */
  public int seal(RandomGenerator entropy, EventBatch out) {
    if (!sealable()) {
      throw new IllegalStateException("An event that the policy refuses cannot be sealed");
    }
    return sealAll(entropy, out, false);
  }

  /**
   * As {@link #seal}, for events that have been masked and are only to be served. One that can't be
   * attributed loses what is unattributed in it, and holds no reader up.
   */
  public void sealMasked(RandomGenerator entropy, EventBatch out) {
    sealAll(entropy, out, true);
  }

  /** What the last sealing knows of its events' parts. It is nothing unless {@link #forBlocks}. */
  public Cuts cuts() {
    return cuts;
  }

  private int sealAll(RandomGenerator entropy, EventBatch out, boolean masked) {
    sealer = sealer != null ? sealer : new PlanSealer(this, editor, keyEntries);
    cuts.clear();
    // Other work has had the processor's cache while the keys were found.
    events.readAhead();
    starts.readAhead();
    holes.readAhead();
    programs.readAhead();
    keys.readAhead(keyEntries);
    return sealer.sealAll(entropy, out, masked, cuts);
  }

  /** Writes the key and the value of the event last visited, with every hole blank. */
  void writeBlank(int event, Bytes body) {
    editor.begin(events, event, form, editedFrom);
    for (int hole = editedFrom; hole < editedTo; hole++) {
      editor.blank();
    }
    editor.writeKeyAndValue(body);
  }

  /** The length that {@link #writeBlank} gave a hole. */
  int blankLength(int hole) {
    return editor.fillLength(hole - editedFrom);
  }

  /**
   * Gives what an open reader may see. It needs each person's outcome, and no keys. Returns how
   * many events lost values.
   */
  public int mask(EventBatch out) {
    return masker.mask(out, true);
  }

  /** As {@link #mask}, for one event. */
  public void maskOne(int event, EventBatch out) {
    masker.mask(event, event + 1, out, true);
  }

  /** Appends one event as a reader without the quarantine grant gets one that is quarantined. */
  public void withhold(int event, EventBatch out) {
    masker.withhold(event, out);
  }

  /**
   * Whether an event that was opened and scanned here has an owner whose key it was not stored
   * under.
   *
   * @param stored has collected the same events as they are stored
   */
  boolean lacksAnOwner(int event, Opening stored) {
    return !lackedOwners(event, stored).isEmpty();
  }

  /** Those owners' keys. */
  List<KeyId> lackedOwners(int event, Opening stored) {
    var lacked = new ArrayList<KeyId>();
    List<KeyId> owners = stored.owners(event);
    int rows = rowsAPerson(event);
    for (int row = firstPerson(event); row < firstPerson(event + 1); row += rows) {
      var person = new KeyId(people[2 * row], people[2 * row + 1]);
      var former = new KeyId(people[2 * (row + rows - 1)], people[2 * (row + rows - 1) + 1]);
      if (keyEntries.get(row, 0) >= 0
          && !person.equals(rules().quarantineKey())
          && !owners.contains(person)
          && !owners.contains(former)
          && !(AnonymousKey.is(person) && owners.stream().anyMatch(AnonymousKey::is))) {
        lacked.add(person);
      }
    }
    return lacked;
  }

  /**
   * Whether, over all its scans, a policy that {@linkplain Policy#guessesAtKeys guesses} took some
   * binary record keys for framed ones and others not. The former then likely name the wrong
   * people.
   */
  public boolean guessedKeysBothWays() {
    return keyGuesses.size() > 1;
  }

  /** Whether such a policy took any key of the last scan for a framed one. */
  public boolean guessedKeyIsFramed() {
    return guessedKeyIsFramed;
  }

  /**
   * Those under whose keys an event that was opened and scanned here is stored, though it does not
   * name them, if all of it is sealed as one. That is how an assigned event is stored.
   *
   * @param stored has collected and opened the same events
   */
  public List<KeyId> unnamedOwners(int event, Opening stored) {
    if (!stored.isOneOpenEnvelope(event)
        || Opening.isQuarantined(stored.events(), event)
        || lacksAnOwner(event, stored)) {
      return List.of();
    }
    var named = new HashSet<>(named(event));
    List<KeyId> unnamed = stored.owners(event).stream().filter(id -> !named.contains(id)).toList();
    // Without its schema an event names nobody.
    return verdicts.lacksSchema.get(event) ? List.of() : unnamed;
  }

  /**
   * Has {@link #mask} pass over the events that can't be decoded now, and were sealed field by
   * field under this very policy. Their keys know better whose each value is, unless the event may
   * have been read as another message, which has other owners.
   *
   * @param stored has collected the same events as they are stored
   */
  public void trustWhatWasDecoded(Opening stored) {
    verdicts.findings.stream()
        .filter(
            one ->
                one.reason() == Finding.Reason.MALFORMED_BINARY
                    || one.reason() == Finding.Reason.REPEATED_MEMBER)
        .filter(one -> stored.isBinary(one.event()))
        .filter(one -> !verdicts.mayHaveBeenMisread.get(one.event()))
        .forEach(one -> leftAsStored.set(one.event()));
  }

  /** Whether the event has anything personal left in it that is not empty. */
  public boolean hasValues(int event) {
    visit(event);
    for (int hole = editedFrom; hole < editedTo; hole++) {
      if (holes.owner(hole) != PersonalSpans.NOBODY && !isEmpty(hole)) {
        return true;
      }
    }
    return false;
  }

  boolean isEmpty(int hole) {
    int length = holes.length(hole);
    return length <= 0
        || (holes.kind(hole).isJson()
            && length == "[]".length()
            && JsonText.isEmpty(events.bytes(), holes.start(hole), length));
  }

  /**
   * Whether the event has values whose key is erased. Avro and Protobuf can't always leave one out,
   * so one that is blank already doesn't count. It needs each person's outcome.
   */
  public boolean losesValues(int event) {
    if (!anyErased(event)) {
      return false;
    }
    visit(event);
    for (int hole = editedFrom; hole < editedTo; hole++) {
      if (isErased(event, hole) && !holes.isBlank(hole, events.bytes())) {
        return true;
      }
    }
    return false;
  }

  /** Whether the event has a value, neither empty nor blank, that needs such a key. */
  public boolean hasValuesUnder(int event, Predicate<KeyId> keys) {
    if (named(event).stream().noneMatch(keys)) {
      return false;
    }
    visit(event);
    return IntStream.range(editedFrom, editedTo)
        .filter(hole -> !isEmpty(hole) && !holes.isBlank(hole, events.bytes()))
        .map(holes::owner)
        .filter(owner -> owner != PersonalSpans.NOBODY)
        .distinct()
        .anyMatch(owner -> keysOf(event, owner).stream().anyMatch(keys));
  }

  /** Whether {@link #mask} would give the events as they are. */
  public boolean masksNothing() {
    return masker.masksNothing();
  }

  /** As {@link #mask}, but a finding that awaits an amendment keeps its values. For disks. */
  public int scrub(EventBatch out) {
    return masker.mask(out, false);
  }

  /**
   * As {@link #scrub}, for an earlier version of the policy. An id that is gone may have gone
   * since, so it is not taken for one of that version's erasures.
   */
  public int scrubAgain(EventBatch out) {
    goneOutcome = Outcome.LIVE;
    try {
      return scrub(out);
    } finally {
      goneOutcome = Outcome.ERASED;
    }
  }

  /** The events last scanned. */
  public EventBatch events() {
    return events;
  }

  /** How many they were. */
  int count() {
    return count;
  }

  public Form form() {
    return form;
  }

  /** The holes, of which the event's are now from {@link #editedFrom} to {@link #editedTo}. */
  PersonalSpans holesOf(int event) {
    visit(event);
    return holes;
  }

  /** The keys that a hole of this owner is sealed under. */
  List<KeyId> keysOf(int event, int owner) {
    return IntStream.range(firstRow(event, owner), endRow(event, owner))
        .mapToObj(row -> new KeyId(people[2 * row], people[2 * row + 1]))
        .toList();
  }

  private int firstRow(int event, int owner) {
    return firstPerson(event) + rowsAPerson(event) * Math.max(owner, 0);
  }

  private int endRow(int event, int owner) {
    return owner == PersonalSpans.EVERYONE
        ? firstPerson(event + 1)
        : firstRow(event, owner) + rowsAPerson(event);
  }

  /** Whether an envelope's keys are exactly those that a hole of this owner is sealed under. */
  boolean areKeysOf(int event, int owner, Opening opening, int envelope) {
    int first = firstRow(event, owner);
    int count = owner >= 0 ? rowsAPerson(event) : endRow(event, owner) - first;
    boolean same = count == opening.keyCount(envelope);
    for (int key = 0; same && key != count; key++) {
      same =
          opening.hasKey(envelope, key, people[2 * (first + key)], people[2 * (first + key) + 1]);
    }
    return same;
  }

  /** Whether an erased name may have parted a hole from its owner's id. */
  boolean isUnlinked(int event, int hole) {
    return verdicts.unlinked.getOrDefault(event, Set.of()).contains(holes.start(hole));
  }

  /** Whether release 0.1.0 may have found fewer of the event's people, or fewer of their ids. */
  boolean wasReadDifferently(int event) {
    return paired.get(event) || verdicts.damaged.get(event);
  }

  boolean anyErased(int event) {
    return anyErased(event, false);
  }

  /** Also checks that the look-up has settled everyone who owns anything in the event. */
  boolean anyErased(int event, boolean needsKeys) {
    boolean any = false;
    for (int row = firstPerson(event), end = firstPerson(event + 1); row != end; row++) {
      Outcome outcome = outcome(row);
      if (outcome == Outcome.ERASED) {
        any = true;
      } else if (outcome == Outcome.PENDING || (needsKeys && outcome != Outcome.LIVE)) {
        throw new IllegalStateException(
            "A person's key is " + outcome + " at offset " + events.offset(event));
      }
    }
    return any;
  }

  /** Whether erasures take all that is personal in the event. It needs each person's outcome. */
  public boolean isWhollyErased(int event) {
    boolean any = anyErased(event);
    visit(event);
    for (int hole = editedFrom; hole < editedTo; hole++) {
      if (holes.owner(hole) != PersonalSpans.NOBODY && !(any && isErased(event, hole))) {
        return false;
      }
    }
    return true;
  }

  /** For an event in which someone is erased, so that what is everyone's goes too. */
  boolean isErased(int event, int hole) {
    int owner = holes.owner(hole);
    if (owner == PersonalSpans.NOBODY) {
      return false;
    }
    int rows = rowsAPerson(event);
    int row = firstPerson(event) + rows * owner;
    return owner == PersonalSpans.EVERYONE
        || outcome(row) == Outcome.ERASED
        || outcome(row + rows - 1) == Outcome.ERASED;
  }

  int peopleIn(int event) {
    return (firstPerson(event + 1) - firstPerson(event)) / rowsAPerson(event);
  }

  public int rowsAPerson(int event) {
    return !paired.isEmpty() && paired.get(event) ? 2 : 1;
  }

  Outcome outcome(int row) {
    int entry = keyEntries.get(row, 0);
    return switch (entry) {
      case NO_ENTRY -> Outcome.LIVE;
      case GONE_ENTRY -> goneOutcome;
      default -> keys.outcome(entry);
    };
  }

  private int firstHole(int event) {
    return starts.get(event, FIRST_HOLE);
  }

  int firstPerson(int event) {
    return starts.get(event, FIRST_PERSON);
  }
}
