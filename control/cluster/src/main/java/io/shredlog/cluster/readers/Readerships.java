package io.shredlog.cluster.readers;

import io.shredlog.cluster.Image;
import io.shredlog.cluster.MetadataEdit;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Rows;
import io.shredlog.env.RequestScope;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Writes {@link Readership} rows in the background, so that no client waits. Thread-safe. */
public final class Readerships {
  private static final Duration DELAY = Duration.ofMillis(250);
  private static final int MOST_PENDING = 20_000;

  /** A new consumer's own row is written apart, and one of a full stream never is. */
  private static final int MOST_TRIES_WITHOUT_ROW = 20;

  private sealed interface Sign {
    /** Its consumer's. */
    String key();

    boolean isIn(Rows rows);

    void addTo(MetadataEdit tx);
  }

  private record Reads(String streamId, String consumer, @Nullable String group, boolean startsOver)
      implements Sign {
    Reads(String streamId, String consumer, @Nullable String group) {
      this(streamId, consumer, group, false);
    }

    @Override
    public String key() {
      return ConsumerInfo.keyOf(streamId, consumer);
    }

    @Override
    public boolean isIn(Rows rows) {
      Readership row = rows.get(Readership.TABLE, key());
      return row != null && addedTo(row).equals(row);
    }

    @Override
    public void addTo(MetadataEdit tx) {
      Readership row = tx.get(Readership.TABLE, key());
      row = row == null ? new Readership(streamId, consumer, List.of(), false) : row;
      addedTo(row).saveIn(tx);
    }

    private Readership addedTo(Readership row) {
      return startsOver ? row.startingOver() : row.with(group);
    }
  }

  private record Asks(String streamId, String key, String group, boolean gotNone) implements Sign {
    @Override
    public boolean isIn(Rows rows) {
      return !AskedGroups.lacks(rows, streamId, key, group, gotNone);
    }

    @Override
    public void addTo(MetadataEdit tx) {
      AskedGroups.add(tx, streamId, key, group, gotNone);
    }
  }

  /** The ids of the streams that each group commits on, by one version of the table. */
  private record Streams(long version, Map<String, Set<String>> byGroup) {
    static Streams in(Image image) {
      Map<String, Set<String>> byGroup = new HashMap<>();
      for (Readership row : image.all(Readership.TABLE)) {
        for (String group : row.groups()) {
          byGroup.computeIfAbsent(group, _ -> new TreeSet<>()).add(row.streamId());
        }
      }
      return new Streams(image.versionOf(Readership.TABLE), byGroup);
    }
  }

  private final NodeContext node;
  private volatile Streams streams = new Streams(-1, Map.of());

  // Guarded by this: how often each has been tried, and whether a try is due or under way.
  private final Map<Sign, Integer> pending = new LinkedHashMap<>();
  private boolean writing;

  public Readerships(NodeContext node) {
    this.node = node;
  }

  /** Notes that a consumer has fetched some partition of the stream. */
  public void fetches(String consumer, String streamId) {
    note(new Reads(streamId, consumer, null));
  }

  /** Notes that a group's commits on the stream are this consumer's. */
  public void commits(String consumer, String streamId, String group) {
    note(new Reads(streamId, node.consumers().recordedName(consumer), group));
  }

  /** Notes that a consumer has asked a group for a position on the stream, and got none. */
  public void startsOver(String consumer, String streamId) {
    note(new Reads(streamId, node.consumers().recordedName(consumer), null, true));
  }

  /**
   * Notes which group a consumer has asked. A monitor asks them all, so these get half the room.
   */
  public synchronized void asks(String consumer, String streamId, String group, boolean gotNone) {
    if (pending.size() < MOST_PENDING / 2) {
      note(
          new Asks(
              streamId,
              ConsumerInfo.keyOf(streamId, node.consumers().recordedName(consumer)),
              group,
              gotNone));
    }
  }

  /** Notes that a member answers for the others' commits, on the streams that it reads too. */
  public void isMember(String consumer, String group) {
    Image image = node.metadata().image();
    Streams known = streams;
    if (known.version != image.versionOf(Readership.TABLE)) {
      known = Streams.in(image);
      streams = known;
    }
    for (String streamId : known.byGroup.getOrDefault(group, Set.of())) {
      var sign = new Reads(streamId, node.consumers().recordedName(consumer), group);
      if (image.get(Readership.TABLE, sign.key()) != null) {
        note(sign);
      }
    }
  }

  /** Forgets a deleted group. If that fails, it has no commits to mislead with. */
  public void forget(String group) {
    List<String> keys =
        node.metadata().image().all(Readership.TABLE).stream()
            .filter(row -> row.groups().contains(group))
            .map(Readership::key)
            .toList();
    if (!keys.isEmpty() || !UnclaimedGroup.abandoned(node.metadata().image(), group).isEmpty()) {
      RequestScope.apart(() -> node.metadata().update(tx -> drop(tx, keys, group)));
    }
    List<String> askers = AskedGroups.keysWith(node.metadata().image(), group);
    if (!askers.isEmpty()) {
      RequestScope.apart(
          () ->
              node.metadata()
                  .update(tx -> askers.forEach(key -> AskedGroups.drop(tx, key, group))));
    }
  }

  private static void drop(MetadataEdit tx, List<String> keys, String group) {
    UnclaimedGroup.forgetGroup(tx, group);
    for (String key : keys) {
      Readership row = tx.get(Readership.TABLE, key);
      if (row != null) {
        row.without(group).saveIn(tx);
      }
    }
  }

  private void note(Sign sign) {
    Image image = node.metadata().image();
    if (!sign.isIn(image)) {
      synchronized (this) {
        if (pending.size() < MOST_PENDING) {
          pending.putIfAbsent(sign, 0);
        }
        writeSoon();
      }
    }
  }

  private synchronized void writeSoon() {
    if (!writing && !pending.isEmpty()) {
      writing = true;
      RequestScope.apart(() -> node.env().threads().sharedLoop().after(DELAY, this::write));
    }
  }

  private void write() {
    List<Sign> batch;
    synchronized (this) {
      batch = List.copyOf(pending.keySet());
    }
    var written = node.metadata().transact(tx -> add(tx, batch));
    node.alarms()
        .watch("record what consumers read", written)
        .whenComplete((done, _) -> tried(batch, done));
  }

  /** Gives the signs that need no other try. */
  private static List<Sign> add(MetadataEdit tx, List<Sign> batch) {
    List<Sign> known =
        batch.stream().filter(sign -> tx.get(ConsumerInfo.TABLE, sign.key()) != null).toList();
    for (Sign sign : known) {
      if (!sign.isIn(tx)) {
        sign.addTo(tx);
      }
    }
    return known;
  }

  private synchronized void tried(List<Sign> batch, @Nullable List<Sign> done) {
    if (done != null) {
      done.forEach(pending::remove);
      batch.forEach(
          sign ->
              pending.computeIfPresent(
                  sign, (_, tries) -> tries < MOST_TRIES_WITHOUT_ROW ? tries + 1 : null));
    }
    writing = false;
    writeSoon();
  }
}
