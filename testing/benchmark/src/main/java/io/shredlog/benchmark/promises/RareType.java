package io.shredlog.benchmark.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.clients.Connection;
import io.shredlog.benchmark.operator.Admin;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Http;
import io.shredlog.benchmark.operator.Site;
import io.shredlog.benchmark.operator.Time;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * A librdkafka consumer wants one type, of which there is one event a round. It then sits through
 * many separate appends of another type, and is stopped. The stream is trimmed to its end, and the
 * consumer must resume from its commit with the next round's event.
 */
public final class RareType implements AutoCloseable {
  private static final String POLICY =
      """
      type: $.type
      entities:
        recall:
          clear: [$.type, $.by]
          people: [{id: $.by, kind: inspector, owns: [$.name]}]
        check:
          clear: [$.type, $.by]
          people: [{id: $.by, kind: inspector, owns: [$.name]}]
      """;
  private static final String READER = "recalls";

  /** librdkafka gives up at the eleventh answer that has bytes and no event. */
  private static final int EVENTS_PER_ROUND = 17;

  private static final Duration BETWEEN_EVENTS = Duration.ofMillis(250);
  private static final Duration CALL = Duration.ofSeconds(10);

  private final Site site;
  private final Truth truth;
  private final Http http;
  private final Admin admin;
  private final List<String> types;
  private final String name;
  private final SideStream stream;
  private final Background reading;
  private int rounds;
  private volatile boolean going = true;

  /** The consumer is declared to want these types, and is held to getting each {@code recall}. */
  public RareType(Site site, Truth truth, List<String> types) {
    this.site = site;
    this.truth = truth;
    this.http = new Http(site.profile());
    this.name = "inspections-" + Long.toUnsignedString(truth.traffic().seed());
    this.types = types;
    this.admin = new Admin(site, name);
    admin.createSealedStream(1, POLICY);
    admin.declare(READER, false, types);
    this.stream = new SideStream(site, name, truth.transcript());
    this.reading = Background.start("recalls", this::roundAfterRound);
  }

  private void roundAfterRound() {
    boolean sound = Kcat.isInstalled();
    while (sound && (going || rounds < 2)) {
      sound = round((long) rounds++ * EVENTS_PER_ROUND);
    }
  }

  private boolean round(long recall) {
    append(recall);
    String expected = recall + " " + value(recall);
    try (var kcat = new Kcat(site, READER, name, recall == 0 ? "earliest" : "error")) {
      if (!await(kcat, "get offset " + recall, () -> !kcat.events().isEmpty())) {
        return false;
      }
      for (int n = 1; n < EVENTS_PER_ROUND; n++) {
        append(recall + n);
        Time.sleep(BETWEEN_EVENTS);
      }
      // Until it has committed, it may rightly ask for the event again.
      if (!await(kcat, "commit past offset " + recall, () -> committed() > recall)) {
        return false;
      }
      List<String> got = kcat.events();
      truth.transcript().add("rare-read", recall, got.size());
      if (!got.stream().allMatch(expected::equals)) {
        return broken("got %s instead of offset %d alone".formatted(got, recall));
      }
    }
    if (recall == 0) {
      // From here on, beginning at the start would hide a lost commit.
      admin.startAtTheEnd(READER, types);
    }
    long end = recall + EVENTS_PER_ROUND;
    http.post("stream/trim", Map.of("stream", name, "partition", 0, "offset", end));
    return true;
  }

  private boolean await(Kcat kcat, String what, BooleanSupplier done) {
    boolean inTime = Time.within(SideStream.PATIENCE, () -> !kcat.isAlive() || done.getAsBoolean());
    return (inTime && kcat.isAlive()) || broken("did not " + what + ": " + kcat.lastWords());
  }

  private boolean broken(String how) {
    truth.violations().add(Rule.RARE_TYPE_DELIVERED, "librdkafka, reading " + name + ", " + how);
    return false;
  }

  private long committed() {
    return new Connection(site.logins(), name).committed(READER, 0, CALL);
  }

  private void append(long offset) {
    stream.await(List.of(stream.send(0, offset, value(offset).getBytes(UTF_8))));
  }

  private String value(long offset) {
    return "{\"type\":\"%s\",\"by\":%d,\"name\":\"%s\"}"
        .formatted(
            offset % EVENTS_PER_ROUND == 0 ? "recall" : "check", offset, truth.traffic().marker());
  }

  /** Returns how many rounds there were: none, if kcat is not installed. */
  public int finish() {
    going = false;
    reading.await();
    return rounds;
  }

  @Override
  public void close() {
    going = false;
    reading.close();
    stream.close();
  }
}
