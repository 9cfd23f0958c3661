package io.shredlog.migration.model;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.partitions.PartitionState.AttachedPolicy;
import io.shredlog.sealing.Policy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The policy that each of a stream's partitions is to attach, unless it has the founding one.
 * Releases before 0.3.0 stored only the first three members.
 *
 * @param beganWith the text that the latest migration began with, before any amendment
 * @param earlier the last policy of each earlier generation, as far as they are known, oldest first
 * @param retiredWith the policy that the latest migration ended with, if it has been amended since
 * @param quarantined whether an earlier version of this generation's policy kept what it could not
 *     attribute
 * @param scrubReaches for each version that an amendment replaced, the ledger position up to which
 *     some disk may have been scrubbed by it
 */
public record OrderedPolicy(
    String streamId,
    AttachedPolicy policy,
    @Nullable String beganWith,
    List<AttachedPolicy> earlier,
    @Nullable AttachedPolicy retiredWith,
    boolean quarantined,
    Map<Integer, Long> scrubReaches) {
  /** By stream id. */
  public static final Table<OrderedPolicy> TABLE = new Table<>("policies", OrderedPolicy.class);

  public OrderedPolicy {
    earlier = Objects.requireNonNullElse(earlier, List.of());
    scrubReaches = Objects.requireNonNullElse(scrubReaches, Map.of());
  }

  public static @Nullable OrderedPolicy find(Rows rows, String streamId) {
    return rows.get(TABLE, streamId);
  }

  /** The stream's row or, if nothing has been ordered since its founding policy, one for that. */
  public static @Nullable OrderedPolicy inForce(Rows rows, StreamInfo stream) {
    OrderedPolicy ordered = find(rows, stream.id());
    String founding = stream.foundingPolicy();
    return ordered != null || founding == null ? ordered : first(stream.id(), founding);
  }

  /** A stream's first policy. */
  public static OrderedPolicy first(String streamId, String text) {
    return new OrderedPolicy(
        streamId, new AttachedPolicy(1, 1, text), text, List.of(), null, false, Map.of());
  }

  /** The version of the stream's newest policy, or 0 if it has none. */
  public static int versionOf(Rows rows, StreamInfo stream) {
    OrderedPolicy ordered = inForce(rows, stream);
    return ordered == null ? 0 : ordered.policy.version();
  }

  /** Whether some of the generation's events may have been sealed by another version. */
  public boolean amended() {
    return !policy.text().equals(beganWith);
  }

  /** Whether any version of this generation's policy keeps what it can't attribute. */
  public boolean mayHaveQuarantined(StreamInfo stream) {
    String began = beganWith != null ? beganWith : stream.foundingPolicy();
    return quarantined
        || Policy.parse(policy.text()).quarantines()
        || (began != null && Policy.parse(began).quarantines());
  }

  /** The last policy of every generation that is known, oldest first. */
  public List<AttachedPolicy> lineage() {
    return Stream.concat(earlier.stream(), Stream.of(policy)).toList();
  }

  /** With a policy for the next generation. */
  public OrderedPolicy succeededBy(int generation, String text) {
    return new OrderedPolicy(
        streamId,
        new AttachedPolicy(generation, policy.version() + 1, text),
        text,
        lineage(),
        null,
        false,
        scrubReaches);
  }

  /** With the next version of its policy. */
  public OrderedPolicy amendedTo(
      String text, boolean migrating, boolean hasQuarantined, long scrubbedThrough) {
    var next =
        new AttachedPolicy(policy.generation(), policy.version() + 1, text)
            .afterScrubs(scrubbedThrough);
    var reaches = new TreeMap<>(scrubReaches);
    reaches.put(policy.version(), scrubbedThrough);
    return new OrderedPolicy(
        streamId,
        next,
        beganWith,
        earlier,
        migrating ? null : migratedWith(),
        hasQuarantined,
        reaches);
  }

  /** With another policy in place of one that has sealed nothing. */
  public OrderedPolicy replacedBy(String text) {
    var next = new AttachedPolicy(policy.generation(), policy.version() + 1, text);
    return new OrderedPolicy(streamId, next, text, earlier, null, false, scrubReaches);
  }

  /** A policy as it is to follow a partition's own, which may be several versions before it. */
  public AttachedPolicy following(int version, AttachedPolicy next) {
    return next.afterScrubs(scrubReaches.getOrDefault(version, 0L));
  }

  /** The policy of the latest migration, whatever has been amended since its end. */
  public AttachedPolicy migratedWith() {
    return retiredWith == null ? policy : retiredWith;
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, streamId, this);
  }

  public static void remove(MetadataEdit tx, String streamId) {
    tx.delete(TABLE, streamId);
  }
}
