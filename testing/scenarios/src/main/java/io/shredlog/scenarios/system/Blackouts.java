package io.shredlog.scenarios.system;

import io.shredlog.envsim.SimWorld;
import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts each loss of all power by the step of the migration and of the root change that it cut
 * short, once the cluster has recovered from it with no operator. Most steps last milliseconds, so
 * some seeds lie in wait for one.
 */
final class Blackouts {
  private static final List<Stage> STAGES =
      List.of(
          Stage.ATTACHING,
          Stage.MARKING,
          Stage.BACKFILLING,
          Stage.MOVING,
          Stage.CHECKING,
          Stage.DELETING);
  private static final Duration LOOK_EVERY = Duration.ofMillis(10);

  private final Participants cast;
  private final SimWorld world;
  private final RootWatch roots;
  private final List<String> unrecovered = new ArrayList<>();
  private @Nullable RootStep awaitedStep;

  Blackouts(Participants cast, RootWatch roots) {
    this.cast = cast;
    this.world = cast.site().world();
    this.roots = roots;
    RandomGenerator random = world.random();
    roots.onStep(this::entered);
    if (random.nextInt(3) == 0) {
      awaitedStep = RootStep.values()[random.nextInt(RootStep.values().length)];
    }
    if (random.nextInt(3) == 0) {
      await(STAGES.get(random.nextInt(STAGES.size())));
    }
  }

  static Stream<String> required() {
    return Stream.concat(
        STAGES.stream().map(Blackouts::label),
        Arrays.stream(RootStep.values()).map(Blackouts::label));
  }

  /** All power is about to be lost. */
  void struck() {
    roots.step().ifPresent(step -> unrecovered.add(label(step)));
    roots.interrupted();
    Stage stage = stage();
    if (stage == Stage.MOVING) {
      // Only an operator moves consumers, so here recovery is that all of them read on.
      unrecovered.add(label(stage));
    } else if (stage != null && stage.underWay()) {
      cast.operator().leaveDuring(stage.step(), () -> cast.site().coverage().reached(label(stage)));
    }
  }

  /** Appends, reads and the destruction of keys all go on. */
  void recovered() {
    unrecovered.forEach(cast.site().coverage()::reached);
    unrecovered.clear();
  }

  private void entered(RootStep step) {
    if (step == awaitedStep && world.random().nextBoolean()) {
      cutWithin(world.random().nextBoolean() ? 1 : 3_000_000, () -> awaitedStep = null);
    }
  }

  private void await(Stage wanted) {
    Stage stage = stage();
    if (stage == wanted) {
      cutWithin(world.random().nextBoolean() ? 1 : 200_000_000, () -> {});
    } else if (stage == null || stage.isBefore(wanted)) {
      world.after(LOOK_EVERY, () -> await(wanted));
    }
  }

  private void cutWithin(long nanos, Runnable done) {
    world.after(
        Duration.ofNanos(world.random().nextLong(nanos)),
        () -> {
          if (cast.nemesis().cutAllPower()) {
            done.run();
          }
        });
  }

  private @Nullable Stage stage() {
    return cast.site().migration().map(Migration::stage).orElse(null);
  }

  private static String label(Stage stage) {
    return label(
        "migration step %s (%s)"
            .formatted(stage.step().word(), stage.name().toLowerCase(Locale.ROOT)));
  }

  private static String label(RootStep step) {
    return label(step.words());
  }

  private static String label(String step) {
    return "all power lost, and recovered unaided: " + step;
  }
}
