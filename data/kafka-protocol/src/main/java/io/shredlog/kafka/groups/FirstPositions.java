package io.shredlog.kafka.groups;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Futures;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.LogBounds;
import io.shredlog.raft.GroupId;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Has a filtered kafkajs consumer commit where its group begins. By itself it commits nothing until
 * its first wanted event, and so would begin at the end again after every restart or rebalance.
 *
 * <p>No request says whether a group begins at the start or the end, but for one: told that it is
 * out of range, kafkajs commits -2 or -1. So it is given a position that is out of range, and that
 * commit is stored as the offset that it stands for. A node has one for all its connections, since
 * kafkajs makes a new one without joining again. Thread-safe.
 */
public final class FirstPositions {
  // Positions that every replica calls out of range. kafkajs can hold them in a plain number.
  private static final int NOWHERE_BITS = 32;
  private static final long FIRST_NOWHERE = (1L << 53) - (1L << NOWHERE_BITS);

  // kafkajs gives no name. It joins as of Kafka 2.3 and asks as of Kafka 2.0, as no other does.
  private static final int ITS_JOIN_VERSION = 5;
  private static final int ITS_OFFSET_FETCH_VERSION = 4;

  /** A member asks at once. Whoever asks later under its name is a tool. */
  private static final Duration ASKS_WITHIN = Duration.ofMinutes(2);

  private static final int MOST_MEMBERS = 10_000;

  private record Client(String group, String consumer, InetAddress address) {
    static Client of(Request<?> request, String group) {
      return new Client(group, request.consumer(), request.clientAddress());
    }
  }

  /**
   * What a partition held when a member asked.
   *
   * @param end as it was when the group first asked
   * @param nowhere the position that it was given, which tells its fetch from any other group's
   * @param atNanos when it asked, or when it last answered
   */
  private record Bounds(long start, long end, long nowhere, boolean answered, long atNanos) {}

  private static final class Member {
    final Map<GroupId, Bounds> asked = new ConcurrentHashMap<>();

    /** When it last did something after which it asks. */
    volatile long dueAtNanos;
  }

  private final NodeContext node;
  private final NowhereFetches fetches;
  private final FirstEnds ends = new FirstEnds();

  // Guarded by this.
  private final LinkedHashMap<Client, Member> members = new LinkedHashMap<>();

  public FirstPositions(NodeContext node, NowhereFetches fetches) {
    this.node = node;
    this.fetches = fetches;
  }

  /** Whether an offset is one of those that are given out to be out of range. */
  public static boolean isNowhere(long offset) {
    return offset >> NOWHERE_BITS == FIRST_NOWHERE >> NOWHERE_BITS;
  }

  /** Notes a join that has succeeded. */
  void joined(Request<?> join, String group) {
    if (join.peer().library().isEmpty() && join.requestVersion() == ITS_JOIN_VERSION) {
      var member = new Member();
      member.dueAtNanos = nanos();
      synchronized (this) {
        members.putLast(Client.of(join, group), member);
        if (members.size() > MOST_MEMBERS) {
          members.pollFirstEntry();
        }
      }
    }
  }

  private @Nullable Member memberOf(Request<?> request, String group) {
    if (!request.peer().library().isEmpty()) {
      return null;
    }
    synchronized (this) {
      return members.get(Client.of(request, group));
    }
  }

  /** Puts such a position in an answer where it is due, by the time that these steps are done. */
  List<CompletableFuture<?>> ask(Request<?> request, OffsetFetchResponseGroup found) {
    var steps = new ArrayList<CompletableFuture<?>>();
    Image image = node.metadata().image();
    Member member = memberOf(request, found.groupId());
    if (member == null
        || request.requestVersion() != ITS_OFFSET_FETCH_VERSION
        || nanos() - member.dueAtNanos > ASKS_WITHIN.toNanos()) {
      return steps;
    }
    for (var topic : found.topics()) {
      StreamInfo stream = image.get(StreamInfo.TABLE, topic.name());
      if (stream == null || !isFiltered(image, request.consumer(), stream)) {
        continue;
      }
      for (var one : topic.partitions()) {
        if (one.errorCode() == Errors.NONE.code()
            && one.committedOffset() == OffsetFetchResponse.INVALID_OFFSET
            && Topics.hasPartition(image, stream.name(), one.partitionIndex())) {
          GroupId group = stream.group(one.partitionIndex());
          long nowhere =
              FIRST_NOWHERE + (node.env().entropy().nextLong() >>> (Long.SIZE - NOWHERE_BITS));
          steps.add(
              LogBounds.start(node, group)
                  .thenCombine(
                      LogBounds.end(node, group),
                      (start, end) -> {
                        long then = ends.earliest(found.groupId(), group, end, nanos());
                        return new Bounds(start, Math.max(start, then), nowhere, false, nanos());
                      })
                  .thenAccept(
                      bounds -> {
                        Bounds first =
                            member.asked.merge(
                                group, bounds, (old, _) -> old.answered ? bounds : old);
                        one.setCommittedOffset(Objects.requireNonNull(first).nowhere);
                      }));
        }
      }
    }
    return steps;
  }

  private static boolean isFiltered(Image image, String consumer, StreamInfo stream) {
    ConsumerInfo info = image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), consumer));
    return info != null && !info.types().isEmpty() && !stream.isOwn();
  }

  /**
   * Turns a commit's answers to such positions into offsets. One that is left as -1 has its group
   * asked again.
   */
  CompletableFuture<?> resolve(Request<?> request, OffsetCommitRequestData commit) {
    Member member = memberOf(request, commit.groupId());
    if (member == null || commit.generationIdOrMemberEpoch() < 0) {
      return Futures.done();
    }
    Image image = node.metadata().image();
    var steps = new ArrayList<CompletableFuture<Void>>();
    for (var topic : commit.topics()) {
      StreamInfo stream = StreamInfo.require(image, topic.name());
      for (var one : topic.partitions()) {
        if (one.committedOffset() >= 0) {
          continue;
        }
        member.dueAtNanos = nanos();
        GroupId group = stream.group(one.partitionIndex());
        Bounds bounds = member.asked.remove(group);
        if (bounds == null) {
          continue;
        }
        boolean fromStart = one.committedOffset() == ListOffsetsRequest.EARLIEST_TIMESTAMP;
        // An own commit would end the group's following of an import's source.
        boolean follows = node.streams().isMirror(image, stream.name());
        steps.add(
            isReset(group, bounds)
                .thenAccept(
                    reset -> {
                      if (reset) {
                        member.asked.put(
                            group,
                            new Bounds(bounds.start, bounds.end, bounds.nowhere, true, nanos()));
                        one.setCommittedOffset(fromStart ? bounds.start : bounds.end)
                            .setCommittedLeaderEpoch(
                                follows ? CommittedOffsets.COPIED : CommittedOffsets.OWN);
                      } else {
                        ends.forget(commit.groupId(), group);
                      }
                    }));
      }
    }
    return Futures.all(steps);
  }

  /** Notes the positions that a group now has. */
  void stored(OffsetCommitRequestData commit, OffsetCommitResponseData reply) {
    if (ends.isEmpty()
        || !new OffsetCommitResponse(reply).errorCounts().keySet().equals(Set.of(Errors.NONE))) {
      return;
    }
    for (var topic : commit.topics()) {
      StreamInfo stream = node.metadata().image().get(StreamInfo.TABLE, topic.name());
      for (var one : topic.partitions()) {
        if (stream != null && one.committedOffset() >= 0) {
          ends.forget(commit.groupId(), stream.group(one.partitionIndex()));
        }
      }
    }
  }

  /** A new group of that name begins afresh. */
  void deleted(String group) {
    ends.forget(group);
  }

  /**
   * Whether a commit follows a fetch at that position, and so is not the program's own seek. It
   * comes again if its reply is lost. A first one in doubt counts, which may only repeat events.
   */
  private CompletableFuture<Boolean> isReset(GroupId partition, Bounds bounds) {
    Duration age = Duration.ofNanos(nanos() - bounds.atNanos);
    if (bounds.answered) {
      return fetches.cameWithin(age, bounds.nowhere, partition).exceptionally(_ -> false);
    }
    return age.compareTo(NowhereFetches.LIMIT) < 0
        ? CompletableFuture.completedFuture(true)
        : fetches
            .cameWithin(age.plus(NowhereFetches.LIMIT), bounds.nowhere, partition)
            .exceptionally(_ -> true);
  }

  private long nanos() {
    return node.env().clock().nanos();
  }
}
