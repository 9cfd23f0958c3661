package io.shredlog.scenarios.system;

import io.shredlog.envsim.SimMachine;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A producer who never stops writing about {@link Returner}s, and a consumer that reads the
 * partition whole, again and again. No read may show an ended life, or lack a present one.
 */
final class LivesClients {
  static final PartitionId PARTITION = new PartitionId("sales", 0);
  static final String POLICY =
      """
      version: 2
      ids: ignore-case
      late_writes: drop
      entities:
        sale:
          clear: [key, $.buyer]
          people:
            - {id: $.buyer, owns: [$.address]}
            - {id: $.buyer, purpose: tax, owns: [$.invoice]}
            - {id: $.seller, owns: [$.shop]}
      """;
  static final String LATER = "lives: a later one's value was read";
  static final String REPLAYED = "lives: an earlier one's event was sent again";

  private static final int FETCH_BYTES = 64 << 10;

  /** One value of an event, which is in one of a range of its person's lives. */
  private static final class Value {
    final Returner person;
    final String text;
    final boolean isKept;
    final int firstLife;
    int lastLife = Integer.MAX_VALUE;

    /** Whether it was acknowledged before its life could end, so that it was surely stored. */
    boolean isStored;

    Value(Returner person, String text, boolean isKept, int firstLife) {
      this.person = person;
      this.text = text;
      this.isKept = isKept;
      this.firstLife = firstLife;
    }
  }

  /** Whether the dates of what was kept may have come, and whether they have been acted on. */
  boolean keptMayGo;

  boolean keptIsGone;

  private final Site site;
  private final List<Returner> people;
  private final OneProducer producer;
  private final List<List<Value>> values = new ArrayList<>();
  private final Reading reading;
  private int settled;

  LivesClients(Site site, List<Returner> people) {
    this.site = site;
    this.people = people;
    producer = new OneProducer(site, PARTITION);
    reading = new Reading(site);
  }

  static LongSummaryStatistics wallClocks(Site site) {
    return site.world().machines().stream().mapToLong(SimMachine::epochMillis).summaryStatistics();
  }

  /** Runs the world until there is some history. */
  void start() {
    site.repeat(
        800,
        () ->
            producer
                .send(() -> IntStream.rangeClosed(0, random().nextInt(8)).forEach(_ -> write()))
                .thenRun(this::settle));
    site.repeat(300, reading::fetch);
    site.demand("there is history", () -> producer.acknowledged() >= 30, site::describeReplicas);
  }

  void demandProgress() {
    int acknowledged = producer.acknowledged();
    site.demand(
        "appends succeed", () -> producer.acknowledged() > acknowledged, site::describeReplicas);
    int before = reading.count;
    site.demand("the stream is read", () -> reading.count > before + 1, site::describeReplicas);
  }

  int acknowledged() {
    return producer.acknowledged();
  }

  /** Reads a restored copy, which must reach an offset. */
  void checkCopyIn(Site drill, long end) {
    var copy = new Reading(drill);
    drill.demand(
        "a restored stream is read",
        () -> site.world().await(copy.fetch().handle((_, _) -> copy.count > 0)),
        () -> "at offset " + copy.position);
    site.violations().require(copy.lastEnd >= end, () -> "P1: a copy stops at " + copy.lastEnd);
  }

  private RandomGenerator random() {
    return site.world().random();
  }

  /** Some events are dated years ahead, and some are a past life's, as a replay sends them. */
  private void write() {
    Returner buyer = people.get(random().nextInt(people.size()));
    boolean isReplay = buyer.life > 0 && random().nextInt(6) == 0;
    Returner seller = isReplay ? buyer : people.get(random().nextInt(people.size()));
    int life = isReplay ? random().nextInt(buyer.life) : buyer.life;
    long timestamp =
        isReplay
            ? buyer.aliveAtMillis.get(life)
            : wallClocks(site).getMax()
                + 1
                + Duration.ofDays(random().nextInt(2) * 999L).toMillis();
    int n = values.size();
    var own =
        List.of(
            new Value(buyer, "address-" + n + ".", false, life),
            new Value(buyer, "invoice-" + n + ".", true, life),
            new Value(seller, "shop-" + n + ".", false, isReplay ? life : seller.life));
    if (isReplay) {
      own.forEach(value -> value.lastLife = life);
      site.coverage().reached(REPLAYED);
    }
    values.add(own);
    String json =
        "{\"buyer\":\"%s\",\"address\":\"%s\",\"invoice\":\"%s\",\"seller\":\"%s\",\"shop\":\"%s\"}"
            .formatted(buyer.id, own.get(0).text, own.get(1).text, seller.id, own.get(2).text);
    Event event = Event.of(n, "k", json);
    producer.written.add(new Event(n, timestamp, event.key(), event.value(), List.of()));
  }

  private void settle() {
    for (; settled < producer.acknowledged(); settled++) {
      for (Value value : values.get(settled)) {
        value.lastLife = Math.min(value.lastLife, value.person.mayHaveBegun);
        value.isStored = value.person.mayHaveEnded < value.firstLife;
      }
    }
  }

  /** Reads one cluster's partition from its start, again and again. */
  private final class Reading {
    private final Site of;
    long position;
    long lastEnd;
    int count;

    Reading(Site of) {
      this.of = of;
    }

    CompletableFuture<?> fetch() {
      List<Integer> endedBefore = people.stream().map(person -> person.ended).toList();
      boolean keptWasGone = keptIsGone;
      return new Chores(of)
          .fetch("till", new Fetch.Want(PARTITION, position, FETCH_BYTES))
          .thenAccept(part -> take(part, endedBefore, keptWasGone));
    }

    private void take(Fetch.Part part, List<Integer> endedBefore, boolean keptWasGone) {
      for (ByteBuffer batch : part.batches()) {
        for (Event event : new EventBatch().read(batch.duplicate()).events()) {
          if (event.offset() >= position) {
            require(event.offset() == position++, event, "P1: it follows a gap");
            require(
                event.headers().stream().allMatch(one -> one.name().equals("shredlog-erased")),
                event,
                "P2: it has a header of ours");
            for (Value value : values.get((int) event.offset())) {
              check(event, value, endedBefore.get(people.indexOf(value.person)), keptWasGone);
            }
          }
        }
      }
      if (part.outcome() == Outcome.OK && position >= part.highWatermark()) {
        lastEnd = position;
        position = 0;
        count++;
      }
    }

    private void check(Event event, Value value, int ended, boolean keptWasGone) {
      if (Objects.requireNonNull(event.valueText()).contains(value.text)) {
        boolean isGone = value.lastLife <= ended && (!value.isKept || keptWasGone);
        require(!isGone, event, "P3: " + value.text + " of an ended life is shown");
        if (value.firstLife > 0) {
          site.coverage().reached(LATER);
        }
      } else {
        boolean mayGo =
            value.firstLife <= value.person.mayHaveEnded
                && !(value.isKept && value.isStored && !keptMayGo);
        require(mayGo, event, "P2: " + value.text + " of a present life is missing");
      }
    }

    private void require(boolean holds, Event event, String otherwise) {
      site.violations().require(holds, () -> otherwise + ", at offset " + event.offset());
    }
  }
}
