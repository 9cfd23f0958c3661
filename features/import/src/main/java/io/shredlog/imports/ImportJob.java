package io.shredlog.imports;

import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.Rows;
import io.shredlog.cluster.SealedSettings;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.NamePatterns;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Has the cluster import each topic of a source that matches, whenever that appears. It takes new
 * ones until all its imports are promoted, and goes with the last of their rows.
 *
 * @param clusterId the job's key: the source's id and, if another job has that, a suffix. Sources
 *     can share an id, and one source has a job for each login that can't read the others' topics.
 * @param orders one for each command that began or extended it, oldest first
 * @param maxRate bytes a second that all the nodes may copy, or 0 for no limit
 */
public record ImportJob(
    String clusterId,
    String servers,
    @Nullable SealedSettings credentials,
    List<Order> orders,
    long maxRate) {
  /** By {@link #clusterId}. */
  public static final Table<ImportJob> TABLE = new Table<>("import-jobs", ImportJob.class);

  /** By that and the topic's name. */
  private static final Table<Topic> TOPICS = new Table<>("import-job-topics", Topic.class);

  private static final String SUFFIX = "~";

  /**
   * Some topics to import.
   *
   * @param sealed none may become a plaintext stream
   * @param afresh it sets earlier orders' options aside
   */
  public record Order(List<String> match, boolean keepAll, boolean sealed, boolean afresh) {
    NamePatterns patterns() {
      return new NamePatterns(match);
    }

    Order keeping(Order other) {
      return new Order(match, keepAll || other.keepAll, sealed || other.sealed, afresh);
    }
  }

  /**
   * A topic that the job knows of, with the policy that it was given for it.
   *
   * @param topicId that of the topic which was taken; absent before release 0.5.0
   * @param streamId that of its stream, unless the import is another job's
   */
  public record Topic(
      String name,
      Turn turn,
      @Nullable String policy,
      @Nullable String topicId,
      @Nullable String streamId) {
    public static Topic waiting(String name, Turn turn, @Nullable String policy) {
      return new Topic(name, turn, policy, null, null);
    }

    public static Topic takenBy(Import row) {
      return new Topic(row.topic(), Turn.TAKEN, null, row.topicId(), row.streamId());
    }

    public static Topic takenByAnotherJob(String name, String topicId) {
      return new Topic(name, Turn.TAKEN, null, topicId, null);
    }

    /** Whether the topic that has this name and that id may have had a stream. */
    public boolean wasTaken(Uuid id) {
      return turn == Turn.TAKEN && (topicId == null || topicId.equals(id.toString()));
    }

    public Topic begunAs(Import row) {
      return new Topic(name, turn, policy, row.topicId(), row.streamId());
    }

    public Topic with(String newPolicy) {
      return new Topic(name, turn, newPolicy, topicId, streamId);
    }

    Topic keepingPolicyOf(Topic earlier) {
      return policy == null && earlier.policy != null ? with(earlier.policy) : this;
    }
  }

  /** Whether a topic's stream is yet to be made. */
  public enum Turn {
    /** The source did not have it when its policy was given. */
    EXPECTED,
    DUE,
    /** A stream that is deleted afterwards is not made again unasked. */
    TAKEN
  }

  /** The job that an import belongs to. */
  public static Optional<ImportJob> of(Rows rows, Import row) {
    return rows.all(TABLE).stream().filter(job -> job.owns(rows, row)).findAny();
  }

  /** The jobs whose sources have this cluster id. */
  public static List<ImportJob> ofSources(Rows rows, String sourceId) {
    return rows.withPrefix(TABLE, sourceId).stream()
        .filter(job -> job.sourceId().equals(sourceId))
        .toList();
  }

  /** A key for one more of those. */
  public static String freeKey(Rows rows, String sourceId) {
    String key = sourceId;
    for (int number = 2; rows.get(TABLE, key) != null; number++) {
      key = sourceId + SUFFIX + number;
    }
    return key;
  }

  String sourceId() {
    return clusterId.split(SUFFIX, 2)[0];
  }

  public Import.Link link() {
    return new Import.Link(servers, credentials, "");
  }

  public Import.Address addressOf(String topic) {
    return new Import.Address(servers, topic, credentials);
  }

  public ImportJob limitedTo(long rate) {
    return new ImportJob(clusterId, servers, credentials, orders, rate);
  }

  public ImportJob boundBy(Order order) {
    return new ImportJob(clusterId, servers, credentials, wishes().boundBy(order).all(), maxRate);
  }

  public Orders wishes() {
    return new Orders(orders);
  }

  public Topic topic(Rows rows, String name) {
    return Objects.requireNonNullElse(
        rows.get(TOPICS, clusterId + "/" + name), Topic.waiting(name, Turn.EXPECTED, null));
  }

  public void put(MetadataEdit tx, Topic topic) {
    tx.put(TOPICS, clusterId + "/" + topic.name, topic);
  }

  /** The policy stays, for a later topic of the same name. */
  public void putTaken(MetadataEdit tx, Topic taken) {
    put(tx, taken.keepingPolicyOf(topic(tx, taken.name)));
  }

  /** Learns the policies that only another job of its source was given. */
  public void learnPolicies(MetadataEdit tx, ImportJob other) {
    tx.withPrefix(TOPICS, other.clusterId + "/").stream()
        .filter(theirs -> theirs.policy != null)
        .forEach(theirs -> put(tx, topic(tx, theirs.name).keepingPolicyOf(theirs)));
  }

  /** Whether a topic of the source is to get a stream, and has none yet. */
  public boolean awaits(Rows rows, String name, Uuid id) {
    return wants(rows, name, id)
        && (topic(rows, name).turn != Turn.TAKEN || rows.get(StreamInfo.TABLE, name) == null);
  }

  /** The same, whatever stream has its name. */
  public boolean wants(Rows rows, String name, Uuid id) {
    return !topic(rows, name).wasTaken(id) && wishes().forTopic(name).isPresent();
  }

  /** Whether a topic of the source has its stream, though the import may be over. */
  public boolean hasStreamFor(Rows rows, String name, Uuid id) {
    StreamInfo stream = rows.get(StreamInfo.TABLE, name);
    Import row = Import.of(rows, name);
    Topic known = topic(rows, name);
    return (row != null && row.streamId() != null && row.topicId().equals(id.toString()))
        || (stream != null
            && known.turn == Turn.TAKEN
            && (known.streamId == null || known.streamId.equals(stream.id())));
  }

  /** The topics that a command found, and whose streams are yet to be made. */
  public List<String> due(Rows rows) {
    return rows.withPrefix(TOPICS, clusterId + "/").stream()
        .filter(topic -> topic.turn == Turn.DUE && wishes().forTopic(topic.name).isPresent())
        .map(Topic::name)
        .toList();
  }

  public boolean takesTopics(Rows rows) {
    return !due(rows).isEmpty() || imports(rows).anyMatch(row -> row.finalOffsets() == null);
  }

  public boolean isOver(Rows rows) {
    return due(rows).isEmpty() && imports(rows).findAny().isEmpty();
  }

  public Stream<Import> imports(Rows rows) {
    return Import.started(rows).stream().filter(row -> owns(rows, row));
  }

  /** Release 0.4.0 kept no ids, and knew a job's imports by their address. */
  private boolean owns(Rows rows, Import row) {
    Topic known = topic(rows, row.stream());
    return known.topicId == null
        ? (known.turn == Turn.TAKEN && row.source().servers().equals(servers))
        : (known.streamId != null && known.streamId.equals(row.streamId()));
  }

  /**
   * Carries it over from the cluster that was taken over, unless it is here already. No topic stays
   * due, or nothing could end a job whose source is lost too.
   */
  public void inherit(MetadataEdit tx, Rows old) {
    if (tx.get(TABLE, clusterId) == null) {
      tx.put(TABLE, clusterId, this);
      for (Topic topic : old.withPrefix(TOPICS, clusterId + "/")) {
        Turn turn = topic.turn == Turn.DUE ? Turn.EXPECTED : topic.turn;
        put(tx, new Topic(topic.name, turn, topic.policy, topic.topicId, topic.streamId));
      }
    }
  }

  void forget(MetadataEdit tx) {
    tx.delete(TABLE, clusterId);
    tx.withPrefix(TOPICS, clusterId + "/")
        .forEach(topic -> tx.delete(TOPICS, clusterId + "/" + topic.name));
  }

  public void saveIn(MetadataEdit tx) {
    tx.put(TABLE, clusterId, this);
  }
}
