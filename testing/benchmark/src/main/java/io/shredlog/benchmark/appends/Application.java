package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.clients.Latencies;
import io.shredlog.benchmark.operator.Background;
import io.shredlog.benchmark.operator.Time;
import io.shredlog.benchmark.traffic.Event;
import io.shredlog.benchmark.traffic.Traffic;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A program with one producer. It gives up each event that falls due while its backlog is full, as
 * any program must that is offered more than it can send.
 */
final class Application implements Sender.Listener, AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(1);

  /** A stretch of steady load, and what became of the events that fell due in it. Thread-safe. */
  static final class Spell {
    final Latencies latencies = new Latencies();
    final LongAdder givenUp = new LongAdder();
    private final double nanosApart;
    private final long backlog;
    private final long began;

    /** Each application is offered this rate, and lets so many events wait for an answer. */
    Spell(double eventsPerSecond, long backlog) {
      this.backlog = Math.max(1, backlog);
      nanosApart = 1e9 / eventsPerSecond;
      latencies.start();
      began = Time.now();
    }

    private long due(long event) {
      return began + (long) (event * nanosApart);
    }

    private long dueBy(long moment) {
      return (long) ((moment - began) / nanosApart);
    }
  }

  private record Waiting(Spell spell, long due) {}

  private final Traffic traffic;
  private final LongSupplier numbers;
  private final Receipts receipts;
  private final Sender sender;
  private final Map<Long, Waiting> waiting = new ConcurrentHashMap<>();
  private final Background thread;
  private volatile Spell spell = new Spell(0, 1);
  private volatile boolean stopped;

  /** {@code numbers} gives each event's number, and never the same one twice. */
  Application(
      Traffic traffic,
      LongSupplier numbers,
      Receipts receipts,
      Function<Sender.Listener, Sender> connect) {
    this.traffic = traffic;
    this.numbers = numbers;
    this.receipts = receipts;
    sender = connect.apply(this);
    thread = Background.start("writer", this::run);
  }

  void offer(Spell next) {
    spell = next;
  }

  private void run() {
    var event = new Event();
    while (!stopped) {
      Spell current = spell;
      for (long next = 0; !stopped && current.equals(spell); ) {
        long due = current.dueBy(Time.now());
        if (next < due && waiting.size() < current.backlog) {
          long number = numbers.getAsLong();
          waiting.put(number, new Waiting(current, current.due(++next)));
          sender.send(traffic.generate(number, event));
        } else {
          current.givenUp.add(due - next);
          next = due;
          Time.sleep(TICK);
        }
      }
    }
  }

  @Override
  public void acknowledged(long number, int partition, long offset) {
    Waiting sent = Objects.requireNonNull(waiting.get(number));
    sent.spell.latencies.record(sent.due, 1);
    receipts.acknowledged(number, partition, offset);
    waiting.remove(number);
  }

  @Override
  public void failed(long number, String reason) {
    receipts.fail("Event %d was not written: %s".formatted(number, reason));
  }

  /** Sends no more. */
  void stop() {
    stopped = true;
    thread.await();
  }

  boolean isAnswered() {
    return waiting.isEmpty();
  }

  @Override
  public void close() {
    stopped = true;
    sender.close();
  }
}
