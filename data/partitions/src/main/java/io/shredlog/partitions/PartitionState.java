package io.shredlog.partitions;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica has applied of its partition's log.
 *
 * <p>Each migration makes a new <em>generation</em> of the stream, with the same offsets.
 * Generation 0 is plaintext. A stream that is created with a policy has generation 1 from offset 0.
 *
 * @param startOffset the first offset that consumers can read
 * @param appendedEnd the offset after the last event that Raft has committed
 * @param policies every policy attached, oldest first
 * @param boundaries where each generation's sealing began, generation 1 first
 * @param oldestGeneration the generations before this one are retired
 * @param expiredOffset retention has left nothing of the oldest generation below this but the
 *     events of people under a legal hold
 * @param movedOffset what is left of the oldest generation below this has been copied to a later
 *     place in the log, and is read from there. It is no lower than the expired offset.
 * @param firstOpenOffset the first offset of any open transaction's events
 */
public record PartitionState(
    long startOffset,
    @JsonProperty("endOffset") long appendedEnd,
    List<AttachedPolicy> policies,
    @JsonProperty("markers") List<Long> boundaries,
    int oldestGeneration,
    long expiredOffset,
    long movedOffset,
    @Nullable Long firstOpenOffset) {
  /** Release 0.1.0 stored no expired offset, and those before 0.4.0 no moved one. */
  public PartitionState {
    expiredOffset = Math.max(expiredOffset, startOffset);
    movedOffset = Math.max(movedOffset, expiredOffset);
  }

  /** A partition that has had no event, all of whose generations begin at offset 0. */
  public static PartitionState empty(List<AttachedPolicy> policies, int generation) {
    return new PartitionState(
        0, 0, policies, Collections.nCopies(generation, 0L), generation, 0, 0, null);
  }

  /** Where the log ends for whoever reads it: no event below this is in an open transaction. */
  public long stableEnd() {
    return firstOpenOffset == null ? appendedEnd : firstOpenOffset;
  }

  /**
   * A policy's text, its version in the stream (from 1), and the generation that it seals.
   *
   * @param attachedAt the partition's end offset when it was attached, if that is known. Releases
   *     before 0.3.0 did not note it.
   * @param scrubbedThrough the ledger position up to which some disk may have been scrubbed by the
   *     version before
   */
  public record AttachedPolicy(
      int generation, int version, String text, @Nullable Long attachedAt, long scrubbedThrough) {
    /** One that no partition has attached yet. */
    public AttachedPolicy(int generation, int version, String text) {
      this(generation, version, text, null, 0);
    }

    public AttachedPolicy at(long endOffset) {
      return new AttachedPolicy(generation, version, text, endOffset, scrubbedThrough);
    }

    public AttachedPolicy afterScrubs(long position) {
      return new AttachedPolicy(generation, version, text, attachedAt, position);
    }
  }

  /** The generation that new events are stored in. */
  public int generation() {
    return boundaries.size();
  }

  /** The offset S from which a generation's events are in the log; its history holds the rest. */
  public long boundary(int generation) {
    return generation == 0 ? 0 : boundaries.get(generation - 1);
  }

  /** The generation that the log's event at an offset was stored in. */
  public int generationAt(long offset) {
    int generation = generation();
    while (offset < boundary(generation) && generation > 0) {
      generation--;
    }
    return generation;
  }

  /** A generation's newest policy, if it has one. */
  public @Nullable AttachedPolicy policyOf(int generation) {
    for (AttachedPolicy policy : policies.reversed()) {
      if (policy.generation() == generation) {
        return policy;
      }
    }
    return null;
  }

  /** The versions of a generation's policy, oldest first. */
  public List<AttachedPolicy> versionsOf(int generation) {
    return policies.stream().filter(policy -> policy.generation() == generation).toList();
  }

  /** The policies of the generations before one, oldest first. */
  public List<String> textsBefore(int generation) {
    return generation <= 1
        ? List.of()
        : policies.stream()
            .filter(p -> p.generation() < generation)
            .map(AttachedPolicy::text)
            .toList();
  }

  /** The versions that may have sealed a generation's events in the log, from an offset on. */
  public List<AttachedPolicy> sealersFrom(int generation, long offset) {
    List<AttachedPolicy> versions = versionsOf(generation);
    var sealers = new ArrayList<AttachedPolicy>();
    long from = offset;
    for (int n = 0; n < versions.size(); n++) {
      Long replacedAt = n + 1 < versions.size() ? versions.get(n + 1).attachedAt() : null;
      if (replacedAt == null || replacedAt > from) {
        sealers.add(versions.get(n));
      }
      from = replacedAt == null ? from : Math.max(from, replacedAt);
    }
    return sealers;
  }

  /** Whether a newer generation has been begun, and the older one is not retired yet. */
  public boolean migrating() {
    return !policies.isEmpty() && policies.getLast().generation() > oldestGeneration;
  }

  /** This state after more events. */
  public PartitionState endingAt(long offset) {
    return new PartitionState(
        startOffset,
        offset,
        policies,
        boundaries,
        oldestGeneration,
        expiredOffset,
        movedOffset,
        firstOpenOffset);
  }

  /** This state with the first offset of any open transaction's events, or with none open. */
  public PartitionState openFrom(@Nullable Long offset) {
    return new PartitionState(
        startOffset,
        appendedEnd,
        policies,
        boundaries,
        oldestGeneration,
        expiredOffset,
        movedOffset,
        offset);
  }

  /** This state after retention. */
  public PartitionState expiring(long start, long expired) {
    return new PartitionState(
        start,
        appendedEnd,
        policies,
        boundaries,
        oldestGeneration,
        expired,
        movedOffset,
        firstOpenOffset);
  }

  /** This state after compaction has copied what is left below an offset. */
  public PartitionState movedTo(long offset) {
    return new PartitionState(
        startOffset,
        appendedEnd,
        policies,
        boundaries,
        oldestGeneration,
        expiredOffset,
        Math.max(movedOffset, offset),
        firstOpenOffset);
  }

  public PartitionState withPolicies(List<AttachedPolicy> attached) {
    return new PartitionState(
        startOffset,
        appendedEnd,
        attached,
        boundaries,
        oldestGeneration,
        expiredOffset,
        movedOffset,
        firstOpenOffset);
  }

  public PartitionState withBoundaries(List<Long> offsets) {
    return new PartitionState(
        startOffset,
        appendedEnd,
        policies,
        offsets,
        oldestGeneration,
        expiredOffset,
        movedOffset,
        firstOpenOffset);
  }

  /** This state without the generations before one, which holds all that they had left. */
  public PartitionState retiredBefore(int generation) {
    return new PartitionState(
        startOffset,
        appendedEnd,
        policies,
        boundaries,
        generation,
        startOffset,
        startOffset,
        firstOpenOffset);
  }

  /** The first offset for which a generation needs its history's files or its own entries. */
  public long storedFrom(int generation) {
    return generation == oldestGeneration ? movedOffset : startOffset;
  }

  /** Below this, no read reaches an event in the entry that appended it. */
  public long inPlaceFrom() {
    return Math.max(movedOffset, boundary(oldestGeneration));
  }

  /** The newest policy, if any. */
  public @Nullable AttachedPolicy policy() {
    return policies.isEmpty() ? null : policies.getLast();
  }
}
