package io.shredlog.scenarios.system;

import io.shredlog.env.Words;
import io.shredlog.partitions.Fetch;
import io.shredlog.partitions.Outcome;
import io.shredlog.partitions.PartitionId;
import io.shredlog.records.Event;
import io.shredlog.records.EventBatch;
import io.shredlog.scenarios.system.Orders.Secret;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One producer, whose every event has a value for each of a person's three keys and who never stops
 * writing about the erased, and a consumer that reads the partition whole, again and again.
 */
final class PurposeClients {
  static final PartitionId PARTITION = new PartitionId("sales", 0);
  static final int PEOPLE = 40;
  static final String WITHOUT_PURPOSES =
      "entities: {sale: {clear: [key, $.id], people: [{id: $.id, owns: [$.own, $.tax, $.marketing]}]}}";
  static final String POLICY =
      """
      entities:
        sale:
          clear: [key, $.id]
          people:
            - {id: $.id, owns: [$.own]}
            - {id: $.id, purpose: tax, owns: [$.tax]}
            - {id: $.id, purpose: marketing, owns: [$.marketing]}
      """;
  private static final int FETCH_BYTES = 64 << 10;

  /** Which of a person's keys. */
  enum Part {
    OWN,
    TAX,
    MARKETING
  }

  /** The values that a reader may miss. */
  final Set<Secret> mayGo = new HashSet<>();

  /** Those that no read may show which begins from now on. */
  final Set<Secret> gone = new HashSet<>();

  private final Site site;
  private final OneProducer producer;
  private long position;
  private int readings;

  PurposeClients(Site site) {
    this.site = site;
    producer = new OneProducer(site, PARTITION);
  }

  static Secret secretOf(int person, Part part) {
    return Orders.secretsOf(Part.values().length * person + List.of(Part.values()).indexOf(part))
        .getFirst();
  }

  /** Runs the world until everyone has an event. */
  void start() {
    site.repeat(
        800,
        () ->
            producer.send(
                () ->
                    IntStream.rangeClosed(0, site.world().random().nextInt(12))
                        .forEach(_ -> write())));
    site.repeat(300, this::fetch);
    site.demand(
        "everyone has an event", () -> producer.acknowledged() >= PEOPLE, site::describeReplicas);
  }

  void demandProgress() {
    int acknowledged = producer.acknowledged();
    site.demand(
        "appends succeed", () -> producer.acknowledged() > acknowledged, site::describeReplicas);
    int before = readings;
    site.demand("the stream is read", () -> readings > before + 1, () -> "at offset " + position);
  }

  private void write() {
    int person = producer.written.size() % PEOPLE;
    String value =
        Stream.of(Part.values())
            .map(part -> ",\"%s\":\"%s\"".formatted(Words.of(part), secretOf(person, part).text()))
            .collect(Collectors.joining("", "{\"id\":" + person, "}"));
    producer.written.add(Event.of(producer.written.size(), "k", value));
  }

  private CompletableFuture<?> fetch() {
    Set<Secret> goneBefore = Set.copyOf(gone);
    return new Chores(site)
        .fetch("till", new Fetch.Want(PARTITION, position, FETCH_BYTES))
        .thenAccept(part -> take(part, goneBefore));
  }

  private void take(Fetch.Part part, Set<Secret> goneBefore) {
    for (ByteBuffer batch : part.batches()) {
      for (Event event : new EventBatch().read(batch.duplicate()).events()) {
        if (event.offset() >= position) {
          site.violations()
              .require(event.offset() == position++, () -> "P1: a gap before " + event.offset());
          check(event, goneBefore);
        }
      }
    }
    if (part.outcome() == Outcome.OK && position >= part.highWatermark()) {
      position = 0;
      readings++;
    }
  }

  private void check(Event event, Set<Secret> goneBefore) {
    int person = (int) (event.offset() % PEOPLE);
    for (Part part : Part.values()) {
      Secret value = secretOf(person, part);
      boolean shown = Objects.requireNonNull(event.valueText()).contains(value.text());
      site.violations()
          .require(
              shown ? !goneBefore.contains(value) : mayGo.contains(value),
              () ->
                  "%s of %d at offset %d is %s"
                      .formatted(
                          part, person, event.offset(), shown ? "shown (P3)" : "missing (P2)"));
    }
  }
}
