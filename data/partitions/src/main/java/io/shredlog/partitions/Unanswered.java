package io.shredlog.partitions;

import io.shredlog.partitions.Appender.Result;
import java.util.function.Consumer;

/**
 * How to append an unnumbered batch whose producer hears of no refusal. Its bad events are left
 * out, and the rest are written in the batch's own turn.
 *
 * @param line shared with the earlier batches of its partition that it must not overtake
 * @param waitsForSchemas whether an event whose schema is missing postpones it, or is a bad one
 * @param dropped is told of each refusal for which events are left out
 */
public record Unanswered(Line line, boolean waitsForSchemas, Consumer<Result> dropped) {
  /** Once one of its batches is postponed, so is every later one. Thread-safe. */
  public static final class Line {
    private volatile boolean stopped;

    public void stop() {
      stopped = true;
    }

    public boolean isStopped() {
      return stopped;
    }
  }
}
