package io.shredlog.raft;

import io.shredlog.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to open one replica.
 *
 * @param founders the group's first voters, the same list everywhere and for ever; the first of
 *     them campaigns at once
 * @param log a store already open in {@link GroupId#logFolder}, which the replica will close; by
 *     default the host's factory opens one
 * @param oneOfMany whether a node may hold thousands like it, as it does partitions. Such groups
 *     take turns to campaign and share the sync of their votes. The others wait for nobody.
 * @param prompt whether its callers make their few changes one after another, so that holding a
 *     proposal or a sync for company would only delay the next
 * @param leastVoters no voter is removed from a group that has only so many. It must be the same
 *     everywhere and for ever, since a starting disk relies on it.
 * @param foundingEra for a founder, its disk's {@linkplain GroupHost#partitionEra era} when the
 *     group was founded. In any other era the disk may have forgotten the whole group.
 */
public record GroupSpec<R>(
    GroupId id,
    List<NodeId> founders,
    Origin origin,
    StateMachine<R> machine,
    @Nullable LogStore log,
    boolean oneOfMany,
    boolean prompt,
    int leastVoters,
    long foundingEra) {

  /** What it means if this disk holds nothing of the group. Otherwise it is ignored. */
  public enum Origin {
    /** The group was founded on this very disk, so this replica has promised nothing yet. */
    FOUNDER,
    /** Nobody recorded the founding disks, so the first election needs every founder's vote. */
    BOOTSTRAP,
    /** A later member, or a founder's new disk. It counts once it has caught up from a leader. */
    JOINER
  }

  public GroupSpec {
    founders = List.copyOf(founders);
  }

  public GroupSpec(
      GroupId id,
      List<NodeId> founders,
      Origin origin,
      StateMachine<R> machine,
      @Nullable LogStore log) {
    this(id, founders, origin, machine, log, false, false, 1, 0);
  }

  /** A replica of a group whose founding disks are on record. */
  public static <R> GroupSpec<R> of(
      GroupId id, List<NodeId> founders, boolean foundedOnThisDisk, StateMachine<R> machine) {
    Origin origin = foundedOnThisDisk ? Origin.FOUNDER : Origin.JOINER;
    return new GroupSpec<>(id, founders, origin, machine, null);
  }

  /** A replica of a group that is founded from settings alone, such as the controller. */
  public static <R> GroupSpec<R> bootstrap(
      GroupId id, List<NodeId> founders, StateMachine<R> machine) {
    return new GroupSpec<>(id, founders, Origin.BOOTSTRAP, machine, null);
  }

  public GroupSpec<R> withLog(LogStore own) {
    return new GroupSpec<>(
        id, founders, origin, machine, own, oneOfMany, prompt, leastVoters, foundingEra);
  }

  public GroupSpec<R> asOneOfMany() {
    return new GroupSpec<>(
        id, founders, origin, machine, log, true, prompt, leastVoters, foundingEra);
  }

  public GroupSpec<R> foundedInEra(long era) {
    return new GroupSpec<>(id, founders, origin, machine, log, oneOfMany, prompt, leastVoters, era);
  }

  public GroupSpec<R> asPrompt() {
    return new GroupSpec<>(
        id, founders, origin, machine, log, oneOfMany, true, leastVoters, foundingEra);
  }

  /** For a group whose voters are only ever replaced, by adding one before removing another. */
  public GroupSpec<R> neverShrinking() {
    return new GroupSpec<>(
        id, founders, origin, machine, log, oneOfMany, prompt, founders.size(), foundingEra);
  }
}
