package io.shredlog.sealing;

import io.shredlog.env.Refusal;
import io.shredlog.env.Release;
import io.shredlog.sealing.ids.KeyId;
import io.shredlog.sealing.ids.Life;
import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.policy.Entity;
import io.shredlog.sealing.schema.Payload;
import io.shredlog.sealing.schema.Schemas;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that planning needs to know of a stream.
 *
 * @param quarantineKey from {@link PersonHasher#quarantine}; looked up only if an event needs it
 * @param erasureEntries asked only about the id that a person had under an earlier spelling
 * @param schemas asked only if the policy {@linkplain Policy#readsFraming reads framing}
 * @param assigned of one partition, so the events planned must have their offsets in it
 * @param release the one that the cluster has switched to. Until then, every node must name people
 *     as the oldest does.
 * @param epochDay the day on which anonymous events are sealed
 */
public record StreamRules(
    Policy policy,
    PersonHasher hasher,
    KeyId quarantineKey,
    ErasureEntries erasureEntries,
    Schemas schemas,
    Assigned assigned,
    Release release,
    long epochDay) {

  /** The people whom an operator has named as the owners of quarantined events. */
  public interface Assigned {
    Assigned NONE = _ -> List.of();

    /**
     * Follows the one owner of an event that was quarantined only for values that were nobody's.
     * Those are theirs, and the rest stays with the people whom it names. No hash is ever this.
     */
    KeyId ONLY_UNNAMED = new KeyId(0, 1);

    /** Those of the event at an offset; usually none. */
    List<KeyId> ownersAt(long offset);
  }

  /** Who is erased, as far as this node has heard. */
  public interface ErasureEntries {
    /** The position of a person's erasure entry, or 0. */
    long erasedAt(long idHi, long idLo);

    /** The entry at a position, if this node has it. Only a {@link Life} needs that. */
    default @Nullable KeyId entryAt(long position) {
      return null;
    }
  }

  private static final ErasureEntries NONE = (_, _) -> 0;

  public StreamRules {
    schemas = policy.compiled().counting().applyTo(schemas);
  }

  /** For a dry run, in which nobody is erased. */
  public StreamRules(Policy policy, PersonHasher hasher, KeyId quarantineKey) {
    this(policy, hasher, quarantineKey, NONE);
  }

  /** With no schemas and no assignments. */
  public StreamRules(
      Policy policy, PersonHasher hasher, KeyId quarantineKey, ErasureEntries erasureEntries) {
    this(
        policy,
        hasher,
        quarantineKey,
        erasureEntries,
        Schemas.NONE,
        Assigned.NONE,
        Release.CURRENT,
        0);
  }

  /** A new reader of keys or of values, which sees framing only if the policy does. */
  public Payload payload(boolean isKey) {
    return new Payload(policy.readsFraming() ? schemas : null, isKey, !EarlierReading.isIn(this));
  }

  /**
   * Whether what is nobody's in a sound event is kept, under the quarantine key alone. Version 2
   * refuses it, and before 0.4.0 version 1 sealed it under everyone named.
   */
  boolean quarantinesUnowned() {
    return policy.version() == 1 && policy.quarantines() && release.covers(Release.V0_4);
  }

  /**
   * Whether an undeclared value can be the one person's whom an event of this entity names. Among
   * several people it may be an absent one's, under a new name. Releases before 0.6.0 guessed.
   */
  boolean takesUndeclared(Entity entity) {
    return !release.covers(Release.V0_6) || !entity.hasSeveralPeople();
  }

  /**
   * The id that a person's values for a purpose are under. Someone who was erased before the
   * purpose was set keeps their own. It never changes, once the node has heard of the purpose's
   * start.
   */
  public KeyId idFor(Purpose purpose, KeyId person) {
    long erasedAt = erasureEntries.erasedAt(person.hi(), person.lo());
    return erasedAt != 0 && erasedAt < startOf(purpose) ? person : purpose.idOf(person);
  }

  /** These people's ids, and those that they have for any of some purposes. */
  public List<KeyId> withIdsFor(List<Purpose> purposes, List<KeyId> people) {
    return Stream.concat(
            people.stream(),
            purposes.stream().flatMap(purpose -> people.stream().map(id -> idFor(purpose, id))))
        .distinct()
        .toList();
  }

  /** Returns these rules, or refuses while {@link #idFor} could give the erased a fresh key. */
  public StreamRules requirePurposesStarted() {
    for (Purpose purpose : policy.purposes()) {
      if (startOf(purpose) == 0) {
        throw Refusal.unavailable(
            "This node has yet to hear from the keepers of the purpose %s. Try again, and see `shredlog purpose list`."
                .formatted(purpose));
      }
    }
    return this;
  }

  private long startOf(Purpose purpose) {
    return erasureEntries.erasedAt(purpose.start().hi(), purpose.start().lo());
  }

  /** The rules that the stream would have under another policy. */
  public StreamRules under(Policy other, Schemas ofCluster) {
    return new StreamRules(
        other, hasher, quarantineKey, erasureEntries, ofCluster, assigned, release, epochDay);
  }

  /** The same rules, with these schemas. */
  public StreamRules with(Schemas schemas) {
    return new StreamRules(
        policy, hasher, quarantineKey, erasureEntries, schemas, assigned, release, epochDay);
  }

  /** The same rules, as they are until the cluster switches past that release. */
  public StreamRules asUnder(Release release) {
    return new StreamRules(
        policy, hasher, quarantineKey, erasureEntries, schemas, assigned, release, epochDay);
  }

  /** The same rules, on another day. */
  public StreamRules onDay(long epochDay) {
    return new StreamRules(
        policy, hasher, quarantineKey, erasureEntries, schemas, assigned, release, epochDay);
  }

  /** The same rules, with another quarantine key. */
  public StreamRules quarantiningUnder(KeyId quarantineKey) {
    return new StreamRules(
        policy, hasher, quarantineKey, erasureEntries, schemas, assigned, release, epochDay);
  }

  /** The same rules, for a partition with these assignments. */
  public StreamRules assigning(Assigned assigned) {
    return new StreamRules(
        policy, hasher, quarantineKey, erasureEntries, schemas, assigned, release, epochDay);
  }
}
