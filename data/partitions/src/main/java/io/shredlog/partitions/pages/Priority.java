package io.shredlog.partitions.pages;

import io.shredlog.env.Threads;
import io.shredlog.env.Workers;
import io.shredlog.keyshards.Keys;

/** Whether a read runs beside appends or behind them. */
public enum Priority {
  LIVE(Keys.Urgency.LIVE),
  BULK(Keys.Urgency.BULK);

  final Keys.Urgency urgency;

  Priority(Keys.Urgency urgency) {
    this.urgency = urgency;
  }

  public Workers workers(Threads threads) {
    return this == LIVE ? threads.serving() : threads.bulk();
  }
}
