package io.shredlog.benchmark.job;

import io.shredlog.benchmark.check.Erasures;
import io.shredlog.benchmark.check.Rule;
import io.shredlog.benchmark.check.Truth;
import io.shredlog.benchmark.clients.Probe;
import io.shredlog.benchmark.operator.Admin;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Erases people, and reads one of their events the moment that the cluster says it is done. */
public final class Eraser implements AutoCloseable {
  private static final int EACH_SECOND = 10;
  private static final int MOST_IN_FLIGHT = 30;
  private static final int IDS_PER_QUESTION = 10_000;
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(30);

  private final Admin admin;
  private final Truth truth;
  private final Probe probe;
  private final Random random;
  private final List<Background> threads = new ArrayList<>();
  private final LongAdder probes = new LongAdder();
  private volatile boolean trickling;

  Eraser(Admin admin, Truth truth, Probe probe) {
    this.admin = admin;
    this.truth = truth;
    this.probe = probe;
    this.random = new Random(truth.traffic().seed());
  }

  /** Erases ten people each second, until {@link #finish}. */
  public void startTrickle() {
    trickling = true;
    threads.add(Background.start("trickle", this::trickle));
  }

  private void trickle() {
    var inFlight = new ArrayList<Background>();
    for (long due = Time.now(); trickling; due += Duration.ofSeconds(1).toNanos()) {
      inFlight.removeIf(Background::finished);
      if (inFlight.size() < MOST_IN_FLIGHT) {
        inFlight.add(Background.start("erasure", () -> eraseAnyone(EACH_SECOND)));
      }
      Time.sleepUntil(due + Duration.ofSeconds(1).toNanos());
    }
    inFlight.forEach(Background::await);
  }

  /** Erases this many people at once, and returns when their keys are destroyed. */
  public Erasures.Batch eraseAnyone(int count) {
    Event witness = eventAboutSomeone();
    // One in twenty is drawn from beyond history: most of those have yet to arrive.
    int range = truth.traffic().population().inHistory() / 20 * 21;
    var candidates =
        IntStream.concat(IntStream.of(witness.person(0)), random.ints(4L * range, 0, range));
    Erasures.Batch batch = erase(candidates, count);
    probe.read(witness.number(), PROBE_LIMIT).ifPresent(_ -> probes.increment());
    return batch;
  }

  /** Erases the first so many of these who aren't erased yet, and returns at key-destroyed. */
  public Erasures.Batch erase(IntStream candidates, int count) {
    Erasures.Batch batch = truth.erasures().request(candidates, count);
    if (batch.people().length > 0) {
      admin.erase(ids(batch.people()), "key-destroyed");
      batch.keyDestroyed().confirm();
    }
    return batch;
  }

  /** An event of history whose first person nobody has asked to erase, if one is easily found. */
  public Event eventAboutSomeone() {
    var event = new Event();
    for (int tries = 0; ; tries++) {
      truth.traffic().generate(random.nextLong(truth.traffic().historyEvents()), event);
      if (event.seats() > 0 && (tries > 100 || !truth.erasures().requested(event.person(0)))) {
        return event;
      }
    }
  }

  /** Stops the trickle, and waits for the erasures under way. */
  public void finish() {
    trickling = false;
    threads.forEach(Background::await);
  }

  /** How many reads were made straight after an erasure. */
  public long probes() {
    return probes.sum();
  }

  /** Checks that everyone asked for ends up erased and with no key. Returns how many they are. */
  int checkEveryoneIsErased() {
    List<String> ids = ids(truth.erasures().everyoneRequested());
    if (!ids.isEmpty()) {
      admin.erase(ids, "erased");
    }
    for (int from = 0; from < ids.size(); from += IDS_PER_QUESTION) {
      List<String> asked = ids.subList(from, Math.min(ids.size(), from + IDS_PER_QUESTION));
      List<JsonNode> answers = admin.erasures(asked);
      for (int i = 0; i < asked.size(); i++) {
        check(asked.get(i), answers.get(i));
      }
    }
    return ids.size();
  }

  private void check(String id, JsonNode answer) {
    if (answer.required("has_key").asBoolean()) {
      truth.violations().add(Rule.ERASED_HAVE_NO_KEY, "person " + id + " has a key");
    }
    String state = answer.required("state").asString();
    if (!state.equals("erased")) {
      truth.violations().add(Rule.ERASURE_NOT_EARLY, "person " + id + " is back at " + state);
    }
  }

  public List<String> ids(int... people) {
    return Arrays.stream(people).mapToObj(truth.traffic().population()::id).toList();
  }

  @Override
  public void close() {
    trickling = false;
    threads.forEach(Background::close);
  }
}
