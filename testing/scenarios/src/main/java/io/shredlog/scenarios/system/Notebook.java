package io.shredlog.scenarios.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.partitions.holds.EventDeletion;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** A quiet stream of two partitions, in one cluster. Each event is known by its timestamp. */
record Notebook(Site site) {
  static final String NAME = "notebook";
  static final int PARTITIONS = 2;

  private static final String POLICY =
      "entities: {note: {clear: [key, $.id], people: [{id: $.id, owns: [$.name]}]}}";

  void create(Contents contents) {
    new Terminal(site)
        .call(StreamRoutes.CREATE, new Streams.NewStream(NAME, PARTITIONS, contents, null, 0, 0));
  }

  StreamInfo info() {
    var rows =
        new Terminal(site)
            .persist(
                () ->
                    site.ask(site.logNodes().getFirst(), one -> one.context().metadata().latest()));
    return StreamInfo.require(rows, NAME);
  }

  void append(int partition, long number) {
    String value = "{\"id\":%d,\"name\":\"Someone\"}".formatted(number);
    new SideStream(site, new PartitionId(NAME, partition)).append(number, value.getBytes(UTF_8));
  }

  void classify(Contents contents) {
    new Terminal(site).call(StreamRoutes.CLASSIFY, new StreamRoutes.Classification(NAME, contents));
  }

  /** Deletes a partition's first event, if it has one, and gives what it deleted. */
  Set<Long> trim(int partition) {
    SortedMap<Long, Long> events = read(partition);
    if (events.isEmpty()) {
      return Set.of();
    }
    new Terminal(site)
        .call(
            EventDeletion.TRIM,
            new EventDeletion.Trim(NAME, partition, events.firstKey() + 1, null));
    return Set.of(events.firstEntry().getValue());
  }

  /** Takes whatever steps are left, and writes off the lost disks that retirement waits for. */
  void migrate() {
    var chores = new Chores(site);
    var terminal = new Terminal(site, Duration.ofMinutes(5));
    for (Step step : EnumSet.range(Step.READERS, Step.RETIRE)) {
      site.demand(
          step + " ends",
          () -> {
            terminal.persist(chores::writeOffLostDisks);
            return terminal.persist(() -> chores.order(step, NAME, POLICY)).hasFinished(step);
          },
          site::describeReplicas);
    }
  }

  Set<Long> events() {
    var events = new TreeSet<Long>();
    for (int partition = 0; partition < PARTITIONS; partition++) {
      events.addAll(read(partition).values());
    }
    return events;
  }

  /** By offset. */
  private SortedMap<Long, Long> read(int partition) {
    var events = new TreeMap<Long, Long>();
    var terminal = new Terminal(site);
    for (long next = 0; ; ) {
      var want = new Fetch.Want(new PartitionId(NAME, partition), next, 1 << 20);
      Fetch.Part part = terminal.persist(() -> new Chores(site).fetch("reader", want));
      for (ByteBuffer batch : part.batches()) {
        for (Event event : new EventBatch().read(batch.duplicate()).events()) {
          events.put(event.offset(), event.timestamp());
        }
        next = BatchHeader.lastOffset(batch) + 1;
      }
      next = Math.max(next, part.logStartOffset());
      if (part.outcome() == Outcome.OK && next >= part.highWatermark()) {
        return events;
      }
      terminal.sleep(Duration.ofMillis(100));
    }
  }
}
