package io.shredlog.keeper.leader;

import io.shredlog.env.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** Runs steps in order on a loop, whose other tasks get their turn between a long step's slices. */
final class StepQueue {
  private static final Duration REST = Duration.ofNanos(100_000);

  private final Loop loop;
  private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();

  StepQueue(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may add a step. */
  void add(Runnable step) {
    addInSlices(
        () -> {
          step.run();
          return true;
        });
  }

  /** The step is called until it says that it is done. */
  void addInSlices(BooleanSupplier step) {
    loop.execute(
        () -> {
          steps.add(step);
          if (steps.size() == 1) {
            advance();
          }
        });
  }

  private void advance() {
    while (!steps.isEmpty() && steps.getFirst().getAsBoolean()) {
      steps.removeFirst();
    }
    if (!steps.isEmpty()) {
      loop.after(REST, this::advance);
    }
  }
}
