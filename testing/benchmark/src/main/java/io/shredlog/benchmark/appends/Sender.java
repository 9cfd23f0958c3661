package io.shredlog.benchmark.appends;

import io.shredlog.benchmark.traffic.Event;

/** One stock producer. Its library chooses each event's partition. */
interface Sender extends AutoCloseable {
  /** Hears each event's fate, on a thread of the producer's. */
  interface Listener {
    void acknowledged(long number, int partition, long offset);

    void failed(long number, String reason);
  }

  void send(Event event);

  @Override
  void close();
}
