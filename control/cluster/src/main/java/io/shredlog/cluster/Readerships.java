package io.shredlog.cluster;

import io.shredlog.env.Release;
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

  private record Sign(
      String streamId, String consumer, @Nullable String group, boolean startsOver) {
    Sign(String streamId, String consumer, @Nullable String group) {
      this(streamId, consumer, group, false);
    }

    Readership addedTo(Readership row) {
      return startsOver ? row.startingOver() : row.with(group);
    }

    String key() {
      return ConsumerInfo.keyOf(streamId, consumer);
    }

    boolean isIn(Rows rows) {
      Readership row = rows.get(Readership.TABLE, key());
      return row != null && addedTo(row).equals(row);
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
    note(new Sign(streamId, consumer, null));
  }

  /** Notes that a group's commits on the stream are this consumer's. */
  public void commits(String consumer, String streamId, String group) {
    note(new Sign(streamId, node.consumers().recordedName(consumer), group));
  }

  /** Notes that a consumer has asked a group for a position on the stream, and got none. */
  public void startsOver(String consumer, String streamId) {
    note(new Sign(streamId, node.consumers().recordedName(consumer), null, true));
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
      var sign = new Sign(streamId, node.consumers().recordedName(consumer), group);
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
  }

  private static void drop(MetadataEdit tx, List<String> keys, String group) {
    UnclaimedGroup.forgetGroup(tx, group);
    for (String key : keys) {
      Readership row = tx.get(Readership.TABLE, key);
      if (row != null) {
        tx.put(Readership.TABLE, key, row.without(group));
      }
    }
  }

  private void note(Sign sign) {
    Image image = node.metadata().image();
    if (!sign.isIn(image) && Releases.allows(image, Release.V0_4)) {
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
        Readership row = tx.get(Readership.TABLE, sign.key());
        row = row == null ? new Readership(sign.streamId, sign.consumer, List.of(), false) : row;
        tx.put(Readership.TABLE, sign.key(), sign.addedTo(row));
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
