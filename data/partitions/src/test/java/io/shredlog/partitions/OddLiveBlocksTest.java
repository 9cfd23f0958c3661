package io.shredlog.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.erasureapi.ReadmitHandler;
import io.shredlog.keyshards.Keys;
import io.shredlog.records.AppendTime;
import io.shredlog.records.BatchHeader;
import io.shredlog.records.BatchWriter;
import io.shredlog.records.BlockBatch;
import io.shredlog.records.Compression;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.sealing.KeyBatch;
import io.shredlog.sealing.SealPlan;
import io.shredlog.sealing.block.BlockReader;
import io.shredlog.sealing.block.BlockWriter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No audit reads a live block back before it is acknowledged, so its writer and reader must agree
 * on anything that a producer can send. The streams share nodes, and so share writers.
 */
class OddLiveBlocksTest {
  private static final int BATCHES = 100;
  private static final int TOO_FEW_FOR_A_BLOCK = 11;

  private final LogWorld log = LogWorld.sealed(1);
  private final SealPlan plan = new SealPlan().forBlocks();
  private final BlockWriter writer = new BlockWriter();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aBlockReadsAsItsEventsDoInSmallBatches(int seed) {
    List<PartitionId> streams = createStreams();
    if (seed % 2 == 1) {
      eraseAndReadmit("p2");
    }
    var odd = new OddEvents(seed, node().env().clock().epochMillis());
    int blocks = 0;
    for (int turn = 0; turn < BATCHES; turn++) {
      if (turn == BATCHES / 2) {
        erase("p1", "courier:p3", "device:p4", "17");
      }
      PartitionId stream = streams.get(turn % streams.size());
      List<Event> events = sealable(stream, odd.batch());
      assertComesBackByteForByte(stream, events);
      blocks += assertReadsAsInSmallBatches(stream, events, turn % 7 == 0) ? 1 : 0;
    }
    assertThat(blocks).isGreaterThan(BATCHES / 4);
  }

  private void erase(String... people) {
    var request = ErasureRoutes.Erase.exactly(List.of(people), "GONE", null);
    log.world.await(node().admin().call("admin", ErasureRoutes.ERASE, request));
    log.world.runFor(Duration.ofSeconds(30));
  }

  /** Call it before anything is quarantined, which would hold the erasure up. */
  private void eraseAndReadmit(String person) {
    erase(person);
    new ReadmitHandler(node(), _ -> {}).serve();
    var request = new ReadmitHandler.Readmit(List.of(person), "BACK");
    log.world.await(node().admin().call("admin", ReadmitHandler.READMIT, request));
  }

  private List<PartitionId> createStreams() {
    var tax = new PurposeHandler.Row("tax", null, null);
    log.world.await(node().admin().call("admin", PurposeHandler.SET, tax));
    var streams = new ArrayList<PartitionId>();
    for (String policy : OddEvents.POLICIES) {
      String name = "odd-" + streams.size();
      // Some events are dated in an ended life.
      var stream =
          new Streams.NewStream(
              name, 1, StreamInfo.Contents.SEALED, policy + "\nlate_writes: drop", 0, 0);
      log.world.await(node().streams().create(stream));
      streams.add(new PartitionId(name, 0));
    }
    log.world.runFor(Duration.ofSeconds(5));
    return streams;
  }

  /** Leaves out those for which the whole batch would be refused. */
  private List<Event> sealable(PartitionId stream, List<Event> events) {
    scan(stream, events);
    var kept = new ArrayList<>(events);
    plan.findings().stream()
        .filter(finding -> !finding.quarantined())
        .forEach(finding -> kept.remove(events.get(finding.event())));
    return numbered(kept);
  }

  private KeyBatch scan(PartitionId stream, List<Event> events) {
    Partition partition = partition(stream);
    var people = new KeyBatch();
    var rules = partition.rules(Objects.requireNonNull(partition.state().policy()));
    plan.scanLive(rules, EventBatch.of(events), people);
    return people;
  }

  /** This covers what no reader is shown, such as quarantined values. */
  private void assertComesBackByteForByte(PartitionId stream, List<Event> events) {
    Keys keys = log.keys(leader(stream));
    log.world.await(keys.resolve(scan(stream, events), Keys.Need.CREATE, Keys.Urgency.LIVE));
    var sealed = new EventBatch();
    plan.seal(log.world.random(), sealed);
    writer.begin(plan.rules());
    IntStream.range(0, sealed.count()).forEach(event -> writer.add(sealed, event, plan.cuts()));

    var read = new EventBatch();
    new BlockReader(writer.finish(), _ -> true).read(keys.hasher(), 0, Long.MAX_VALUE, read);

    assertThat(read.events()).containsExactlyElementsOf(sealed.events());
  }

  /** Returns whether the events became a block. */
  private boolean assertReadsAsInSmallBatches(
      PartitionId stream, List<Event> events, boolean stamped) {
    long large = append(stream, events, stamped);
    for (int from = 0; from < events.size(); from += TOO_FEW_FOR_A_BLOCK) {
      int to = Math.min(from + TOO_FEW_FOR_A_BLOCK, events.size());
      append(stream, numbered(events.subList(from, to)), stamped);
    }

    List<Event> read = read(stream, large, 2 * events.size());
    List<Event> ofLarge = numbered(read.subList(0, events.size()));
    assertThat(ofLarge).isEqualTo(numbered(read.subList(events.size(), read.size())));
    ByteBuffer stored =
        log.world
            .await(partition(stream).readStored(1, large, 1, Integer.MAX_VALUE))
            .batches()
            .getFirst()
            .bytes();
    assertThat(BatchHeader.maxTimestamp(stored))
        .isEqualTo(ofLarge.stream().mapToLong(Event::timestamp).max().orElseThrow());
    return BlockBatch.isBlock(stored);
  }

  /** Returns the batch's first offset. */
  private long append(PartitionId stream, List<Event> events, boolean stamped) {
    ByteBuffer bytes = new BatchWriter(Compression.ZSTD).addAll(EventBatch.of(events)).buffer();
    if (stamped) {
      AppendTime.stamp(bytes, 1_800_000_000_000L);
    }
    Appender appender = log.partitions(leader(stream)).appender();
    Appender.Result result =
        log.world.await(appender.append(List.of(new Appender.Batch(stream, bytes)))).getFirst();
    assertThat(result.outcome()).as(result.message()).isEqualTo(Outcome.OK);
    return result.baseOffset();
  }

  /** Waits until the batches have left the leader's memory. */
  private List<Event> read(PartitionId stream, long from, int count) {
    log.world.runFor(Duration.ofSeconds(3));
    var read = new ArrayList<Event>();
    while (read.size() < count) {
      var wants = List.of(new Fetch.Want(stream, from + read.size(), 1 << 20));
      var fetch =
          new Fetch(new Fetch.Reader("reader", false), wants, 1, 1 << 20, Duration.ofSeconds(1));
      Fetch.Answer answer = log.world.await(log.partitions(leader(stream)).fetch(fetch));
      List<Event> more = LogWorld.events(answer.release().getFirst());
      assertThat(more).isNotEmpty();
      read.addAll(more);
    }
    return read;
  }

  private static List<Event> numbered(List<Event> events) {
    var all = new ArrayList<Event>();
    for (Event one : events) {
      all.add(new Event(all.size(), one.timestamp(), one.key(), one.value(), one.headers()));
    }
    return all;
  }

  private NodeContext node() {
    return log.cluster.context(1);
  }

  private Partition partition(PartitionId stream) {
    return log.partitions(leader(stream)).find(stream).orElseThrow();
  }

  private int leader(PartitionId stream) {
    log.world.runUntil("a leader", () -> leaderNow(stream).isPresent());
    return leaderNow(stream).orElseThrow();
  }

  private Optional<Integer> leaderNow(PartitionId stream) {
    return LogWorld.NODES.stream()
        .filter(
            node ->
                log.partitions(node)
                    .find(stream)
                    .filter(partition -> partition.replica().hasLeaderLease())
                    .isPresent())
        .findFirst();
  }
}
