package io.shredlog.simulation;

import io.shredlog.simulator.SimWorld;

/** A seeded run, which throws an {@link AssertionError} if a promise is broken. */
@FunctionalInterface
public interface Scenario {
  void run(SimWorld world, Coverage coverage);
}
