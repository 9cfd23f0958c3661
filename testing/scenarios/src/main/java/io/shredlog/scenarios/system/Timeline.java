package io.shredlog.scenarios.system;

import io.shredlog.migration.model.Migration;
import io.shredlog.migration.model.Stage;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A seed's migrations as a row of moments: 0 is before the first, and each stage of each is one
 * more. Most stages last milliseconds, so it lies in wait for them.
 */
final class Timeline {
  private static final int STAGES = Stage.values().length;
  private static final Duration LOOK_EVERY = Duration.ofMillis(2);
  private static final String BEFORE = "before a migration";

  private final Business business;
  private final Site site;
  private final RandomGenerator random;
  private final int last;

  Timeline(Business business, int migrations) {
    this.business = business;
    this.site = business.site();
    this.random = site.world().random();
    last = migrations * STAGES;
  }

  /** The moment at which the last migration has ended. */
  int last() {
    return last;
  }

  /** Any moment from the last migration's beginning on. */
  int drawInLastMigration() {
    return last - random.nextInt(STAGES);
  }

  /** Every moment's name. */
  static Stream<String> names() {
    return Stream.concat(Stream.of(BEFORE), Arrays.stream(Stage.values()).map(Timeline::nameOf));
  }

  /** Two moments in order, of which either the first or the second may be any, with equal odds. */
  int[] drawSpan() {
    int any = random.nextInt(last + 1);
    return random.nextBoolean()
        ? new int[] {any, random.nextInt(any, last + 1)}
        : new int[] {random.nextInt(any + 1), any};
  }

  /** Migrates until that moment has come, or the time is up, and gives no order after. */
  void advanceTo(int moment, Duration limit) {
    long deadline = site.world().nanos() + limit.toNanos();
    business.migrator().hold(false);
    while (now() < moment && site.world().nanos() < deadline) {
      site.world().runFor(LOOK_EVERY);
    }
    business.migrator().hold(true);
    if (random.nextBoolean()) {
      // Some partitions have then acted on the stage, and some have not.
      site.world().runFor(Duration.ofMillis(random.nextInt(30)));
    }
  }

  /** Migrates until the last moment before that one at which the cluster waits for an order. */
  void restBefore(int moment, Duration limit) {
    int rest = moment - 1;
    while (rest > 0 && Stage.values()[(rest - 1) % STAGES].underWay()) {
      rest--;
    }
    advanceTo(rest, limit);
  }

  /** The present moment's name. */
  String name() {
    return site.migration().map(Migration::stage).map(Timeline::nameOf).orElse(BEFORE);
  }

  /** Whether any partition may have deleted its plaintext. */
  boolean mayHaveRetired() {
    return now() > Stage.DELETING.ordinal();
  }

  private int now() {
    return site.migration()
        .map(one -> (one.generation() - 1) * STAGES + one.stage().ordinal() + 1)
        .orElse(0);
  }

  private static String nameOf(Stage stage) {
    return "in step %s (%s)".formatted(stage.step().word(), stage.name().toLowerCase(Locale.ROOT));
  }
}
