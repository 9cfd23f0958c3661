package io.shredlog.kafka.groups;

import io.shredlog.cluster.ConsumerInfo;
import io.shredlog.cluster.Image;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Releases;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.env.Release;
import io.shredlog.kafka.Topics;
import io.shredlog.kafka.wire.Request;
import io.shredlog.partitions.LogBounds;
import io.shredlog.raft.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Has a filtered kafkajs consumer commit where its group begins. By itself it commits nothing until
 * its first wanted event, and so would begin at the end again after every restart or rebalance.
 *
 * <p>No request says whether a group begins at the start or the end, but for one: told that it is
 * out of range, kafkajs commits -2 or -1. So it is given a position that is out of range, and that
 * commit is stored as the offset that it stands for. Each connection needs its own. Thread-safe.
 */
public final class FirstPositions {
  /** A position that every leader calls out of range. kafkajs can hold it in a plain number. */
  public static final long NOWHERE = (1L << 53) - 1;

  /** The name of kafkajs's assigner, which no other client has. */
  private static final String KAFKAJS = "RoundRobinAssigner";

  private record Bounds(long start, long end) {}

  private record Place(String group, String streamId, int partition) {}

  private final NodeContext node;
  private final Map<Place, Bounds> asked = new ConcurrentHashMap<>();
  private volatile @Nullable String joined;

  public FirstPositions(NodeContext node) {
    this.node = node;
  }

  void note(Request<JoinGroupRequest> join) {
    var data = join.body().data();
    boolean kafkajs = join.peer().library().isEmpty() && data.protocols().find(KAFKAJS) != null;
    joined = kafkajs ? data.groupId() : null;
    asked.clear();
  }

  /** Puts {@link #NOWHERE} in an answer where it is due, by the time that these steps are done. */
  List<CompletableFuture<?>> ask(String consumer, OffsetFetchResponseGroup found) {
    var steps = new ArrayList<CompletableFuture<?>>();
    Image image = node.metadata().image();
    if (!found.groupId().equals(joined) || !Releases.allows(image, Release.V0_3)) {
      return steps;
    }
    for (var topic : found.topics()) {
      StreamInfo stream = image.get(StreamInfo.TABLE, topic.name());
      if (stream == null || !isFiltered(image, consumer, stream)) {
        continue;
      }
      for (var one : topic.partitions()) {
        if (one.errorCode() == Errors.NONE.code()
            && one.committedOffset() == OffsetFetchResponse.INVALID_OFFSET
            && Topics.hasPartition(image, stream.name(), one.partitionIndex())) {
          var place = new Place(found.groupId(), stream.id(), one.partitionIndex());
          GroupId group = stream.group(one.partitionIndex());
          steps.add(
              LogBounds.start(node, group)
                  .thenCombine(LogBounds.end(node, group), Bounds::new)
                  .thenAccept(
                      bounds -> {
                        asked.putIfAbsent(place, bounds);
                        one.setCommittedOffset(NOWHERE);
                      }));
        }
      }
    }
    return steps;
  }

  /** A commit would end a group's following of an import's source. */
  private boolean isFiltered(Image image, String consumer, StreamInfo stream) {
    ConsumerInfo info = image.get(ConsumerInfo.TABLE, ConsumerInfo.keyOf(stream.id(), consumer));
    return info != null
        && !info.types().isEmpty()
        && !stream.isOwn()
        && !node.streams().isMirror(image, stream.name());
  }

  /** What to store for a commit. One that is left as -1 has its group asked again. */
  long resolve(String group, StreamInfo stream, int partition, long offset) {
    Bounds bounds =
        offset < 0 && group.equals(joined)
            ? asked.remove(new Place(group, stream.id(), partition))
            : null;
    if (bounds == null) {
      return offset;
    }
    return offset == ListOffsetsRequest.EARLIEST_TIMESTAMP ? bounds.start : bounds.end;
  }
}
