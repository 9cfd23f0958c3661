package io.shredlog.sealing;

import io.shredlog.env.Release;
import io.shredlog.records.Bytes;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.PersonalSpans.Kind;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.json.Utf8Names;
import io.shredlog.sealing.schema.Schemas;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checks a sealed event against the plaintext that it was made from. It must open to what masking
 * the plaintext gives, and its envelopes must hold exactly the spans that the policy calls
 * personal, each under its owners' keys.
 *
 * <p>Call {@link #expect} and {@link #open}, then {@link #flaw}. Both bodies are written by the
 * code that serves readers. Reusable, and used by one thread at a time.
 */
public final class SealCheck {
  /** What is wrong with a sealed event that opens. */
  public enum Flaw {
    /** It opens to other bytes. */
    CHANGED,
    /** Something personal can be read without a key, and so would outlive an erasure. */
    IN_THE_CLEAR,
    /** Something would go with the wrong person's erasure, or not with its owner's. */
    WRONG_KEY
  }

  private static final int NONE = -1;

  private final Bytes masked = new Bytes();
  private final Bytes opened = new Bytes();
  private final CRC32C crc = new CRC32C();
  private final BinaryCheck binary = new BinaryCheck();
  private final @Nullable KeyId firstReleaseQuarantineKey;

  private SealPlan plan = new SealPlan();
  private int old;
  private boolean isMasked;
  private SealedPage page = new SealedPage();
  private int event;

  /** The envelope that has been found to be under all of the event's keys, which may be many. */
  private int jointEnvelope;

  // The envelope last found to be under an owner's keys. One person's holes often come in a run.
  private int rightEnvelope;
  private int rightOwner;

  /**
   * @param mayBeOfFirstRelease whether release 0.1.0 may have sealed the events. It read fewer ids,
   *     so what it sealed of a damaged event or a case-blind id need only be under some of its keys
   */
  public SealCheck(StreamRules rules, boolean mayBeOfFirstRelease) {
    firstReleaseQuarantineKey = mayBeOfFirstRelease ? rules.quarantineKey() : null;
  }

  /** Takes a scanned event as the original. It needs each person's outcome, and no keys. */
  public void expect(SealPlan plan, int event) {
    this.plan = plan;
    this.old = event;
    masked.clear();
    isMasked = plan.masker.maskIfNeeded(event, masked);
  }

  /** Opens an event as a reader of everything gets it, and returns whether it opens. */
  public boolean open(SealedPage page, int event) {
    this.page = page;
    this.event = event;
    opened.clear();
    return page.open(event, opened);
  }

  /** The CRC-32C of the original's masked body. */
  public long expectedChecksum() {
    EventBatch events = plan.events();
    return isMasked
        ? checksum(masked.array(), 0, masked.size())
        : checksum(events.bytes(), events.bodyStart(old), events.bodyLength(old));
  }

  /** The CRC-32C of the opened body. */
  public long openedChecksum() {
    return checksum(opened.array(), 0, opened.size());
  }

  private long checksum(byte[] bytes, int start, int length) {
    crc.reset();
    crc.update(bytes, start, length);
    return crc.getValue();
  }

  /**
   * For an event that has {@linkplain Flaw#CHANGED changed}: the event as it opened, if it differs
   * only where the original is erased. Scan that, and {@link #expect} it in the original's place.
   *
   * @param eitherWay whether the sealed event may be the one that lacks more, if someone in it is
   *     erased
   */
  public @Nullable EventBatch unlessErasedSince(boolean eitherWay) {
    EventBatch expected = expectedEvent();
    EventBatch found = openedEvent();
    Schemas schemas = plan.rules().schemas();
    boolean same =
        new ErasedMatch(expected, found, schemas).holds()
            || (eitherWay
                && namesErased(expected)
                && new ErasedMatch(found, expected, schemas).holds());
    return same ? found : null;
  }

  private static boolean namesErased(EventBatch one) {
    return OwnHeaders.find(
            one, 0, OwnHeaders.producerHeaders(one, 0, Form.MASKED), OwnHeaders.ERASED)
        >= 0;
  }

  /** What is wrong with the event that has opened, if anything. */
  public @Nullable Flaw flaw() {
    EventBatch original = plan.events();
    EventBatch sealed = page.events();
    boolean same =
        isMasked
            ? opensTo(masked.array(), 0, masked.size())
            : opensTo(original.bytes(), original.bodyStart(old), original.bodyLength(old));
    if (!same || original.timestamp(old) != sealed.timestamp(event)) {
      return Flaw.CHANGED;
    }
    if (OwnHeaders.hasStray(sealed, event)) {
      return Flaw.IN_THE_CLEAR;
    }
    if (plan.verdicts.isRefusedAsUndeclared(old)) {
      // It was sealed before the cluster's switch, by a guess.
      return Flaw.WRONG_KEY;
    }
    Flaw flaw = flawInHoles();
    return flaw != null || isWithheldRightly() ? flaw : Flaw.WRONG_KEY;
  }

  /**
   * As {@link #flaw}, but allows for a sealer that knew more or less than the plan does: a name
   * that an erasure has taken from only one replica's plaintext, or the cluster's switch to a later
   * release. It may {@link #expect} anew.
   *
   * @param lookUp says who is erased
   */
  public @Nullable Flaw flawWithHindsight(Consumer<KeyBatch> lookUp) {
    Flaw flaw = flaw();
    if (flaw == null) {
      return null;
    }
    StreamRules rules = plan.rules();
    SealPlan own = plan;
    int ownEvent = old;
    for (Release release : List.of(Release.V0_4, Release.V0_5, Release.V0_6, Release.V0_7)) {
      if (flaw != null && release.covers(rules.release())) {
        expect(own, ownEvent);
        flaw = flawUnder(rules.asUnder(release), lookUp);
      }
    }
    return flaw;
  }

  private @Nullable Flaw flawUnder(StreamRules switched, Consumer<KeyBatch> lookUp) {
    Flaw flaw = flaw();
    EventBatch sealed = openedEvent();
    if (ErasedPaths.listsAName(sealed, 0)
        || (page.opening.isBinary(event) && namesErased(sealed))) {
      if (flaw == Flaw.CHANGED && !UnlinkedMatch.holds(switched, expectedEvent(), sealed)) {
        return flaw;
      }
      BitSet filled = page.listed().editor.filledIn(sealed);
      SealPlan knowing = new SealPlan().withHindsight(filled::get);
      expect(knowing, switched, sealed, Form.MASKED, lookUp);
    } else if (!switched.release().equals(plan.rules().release())) {
      var original = new EventBatch();
      original.add(plan.events(), old);
      expect(new SealPlan(), switched, original, plan.form(), lookUp);
    }
    return flaw();
  }

  private EventBatch expectedEvent() {
    EventBatch original = plan.events();
    var expected = new EventBatch();
    if (isMasked) {
      expected.beginEvent().put(masked.array(), 0, masked.size());
      expected.endEvent(original.offset(old), original.timestamp(old));
    } else {
      expected.add(original, old);
    }
    return expected;
  }

  private EventBatch openedEvent() {
    var found = new EventBatch();
    found.beginEvent().put(opened.array(), 0, opened.size());
    found.endEvent(page.events().offset(event), page.events().timestamp(event));
    return found;
  }

  /** Takes one event as the original, by a plan of its own. */
  public void expect(
      SealPlan fresh, StreamRules rules, EventBatch one, Form form, Consumer<KeyBatch> lookUp) {
    var named = new KeyBatch();
    fresh.scan(rules, one, form, named);
    lookUp.accept(named);
    expect(fresh, 0);
  }

  private boolean opensTo(byte[] bytes, int start, int length) {
    return Arrays.equals(opened.array(), 0, opened.size(), bytes, start, start + length);
  }

  /**
   * Pairs each hole of a living owner with one that was filled. The bodies are equal, so what was
   * erased is blank on both sides. A place in JSON is compared as it is with every hole blank.
   */
  private @Nullable Flaw flawInHoles() {
    PersonalSpans due = plan.holes;
    OpenedHoles found = page.opening.opened;
    boolean anyErased = isMasked && plan.anyErased(old);
    int keyShift = page.events().keyStart(event) - plan.events().keyStart(old);
    int shift = page.events().valueStart(event) - plan.events().valueStart(old);
    boolean wrongKey = false;
    boolean hasBinary = page.opening.isBinary(event);
    jointEnvelope = NONE;
    rightEnvelope = NONE;
    int filled = nextFilled(found, 0);
    for (int hole = plan.editedFrom; hole != plan.editedTo; hole++) {
      Kind kind = due.kind(hole);
      if (kind.isBinary()) {
        hasBinary = true;
      } else if (!anyErased || !plan.isErased(old, hole)) {
        int place = due.start(hole) + (kind.isKeyJson() ? keyShift : shift);
        if (filled == found.count() || !isBlankFor(hole, kind, place, found.get(filled))) {
          return sealsMore(hole, found, filled) ? Flaw.WRONG_KEY : Flaw.IN_THE_CLEAR;
        }
        wrongKey |= !hasKeysOf(hole, found.get(filled).envelope);
        filled = nextFilled(found, filled + 1);
      }
      if (kind.isJson()) {
        int growth =
            (kind.isName() ? due.placeholder(hole).length() : "null".length()) - due.length(hole);
        if (kind.isKeyJson()) {
          keyShift += growth;
        } else {
          shift += growth;
        }
      }
    }
    if (wrongKey || filled < found.count()) {
      return Flaw.WRONG_KEY;
    }
    return hasBinary ? binary.flaw(plan, old, page, event, this::hasKeysOf) : null;
  }

  /** Where the holes first differ, whether too much seems to be sealed, and not too little. */
  private boolean sealsMore(int hole, OpenedHoles found, int filled) {
    return found.count() - filled > plan.editedTo - hole
        || (filled < found.count()
            && found.get(filled).kind() == Kind.VALUE
            && plan.holes.kind(hole) == Kind.JSON_VALUE);
  }

  private static int nextFilled(OpenedHoles found, int from) {
    int hole = from;
    while (hole != found.count()
        && (found.get(hole).fillLength < 0 || found.get(hole).kind >= Kind.BINARY.ordinal())) {
      hole++;
    }
    return hole;
  }

  /** Whether a hole that was filled is the one that is due, and has only its placeholder stored. */
  private boolean isBlankFor(int hole, Kind kind, int place, OpenedHoles.Hole filled) {
    PersonalSpans due = plan.holes;
    boolean sameSpan =
        kind.isJson()
            ? filled.place == place && filled.fillLength == due.length(hole)
            : filled.position == due.position(hole);
    return sameSpan
        && filled.kind == kind.ordinal()
        && ((kind == Kind.JSON_VALUE || kind == Kind.KEY_JSON_VALUE)
            ? Utf8Names.isNull(page.events().bytes(), place)
            : hasPlaceholder(hole, kind, filled));
  }

  private boolean hasPlaceholder(int hole, Kind kind, OpenedHoles.Hole filled) {
    PersonalSpans due = plan.holes;
    EventBatch sealed = page.events();
    int header = due.position(hole);
    return switch (kind) {
      case JSON_NAME, KEY_JSON_NAME ->
          isStored(
              filled.place,
              filled.blankLength,
              due.placeholder(hole).getBytes(StandardCharsets.UTF_8));
      case JSON_VALUE, KEY_JSON_VALUE, BINARY, KEY_BINARY, LENGTH, KEY_LENGTH -> false;
      case KEY -> sealed.keyLength(event) < 0;
      case VALUE -> sealed.valueLength(event) < 0;
      case HEADER_VALUE -> sealed.headerValueLength(event, header) < 0;
      case HEADER_NAME ->
          Utf8Names.isPlaceholder(
              sealed.bytes(),
              sealed.headerNameStart(event, header),
              sealed.headerNameLength(event, header),
              header);
    };
  }

  private boolean isStored(int start, int length, byte[] text) {
    return Arrays.equals(page.events().bytes(), start, start + length, text, 0, text.length);
  }

  private boolean hasKeysOf(int hole, int envelope) {
    int owner = plan.holes.owner(hole);
    if ((owner == PersonalSpans.EVERYONE && envelope == jointEnvelope)
        || (owner == rightOwner && envelope == rightEnvelope)) {
      return true;
    }
    boolean right = plan.areKeysOf(old, owner, page.opening, envelope) || isExcused();
    if (right) {
      rightOwner = owner;
      rightEnvelope = envelope;
      jointEnvelope = owner == PersonalSpans.EVERYONE ? envelope : jointEnvelope;
    }
    return right || wasLinked(hole, envelope);
  }

  /** Whether a value went to someone in the event, by a name that has been erased since. */
  private boolean wasLinked(int hole, int envelope) {
    if (!plan.isUnlinked(old, hole)) {
      return false;
    }
    List<KeyId> keys = page.opening.keysOf(envelope);
    return keys.size() <= plan.rowsAPerson(old) && plan.named(old).containsAll(keys);
  }

  /** The mark decides who may read the event. An erasure takes it away, and its values too. */
  private boolean isWithheldRightly() {
    EventBatch original = plan.events();
    return Opening.isQuarantined(page.events(), event) == plan.verdicts.underQuarantineKey.get(old)
        || plan.anyErased(old)
        || (!isMasked && OwnHeaders.find(original, old, 0, OwnHeaders.ERASED) >= 0)
        || isExcused();
  }

  private boolean isExcused() {
    if (firstReleaseQuarantineKey == null || !plan.wasReadDifferently(old)) {
      return false;
    }
    List<KeyId> owners = page.opening.owners(event);
    return owners.stream()
        .allMatch(owner -> owner.equals(firstReleaseQuarantineKey) || plan.names(old, owner));
  }
}
