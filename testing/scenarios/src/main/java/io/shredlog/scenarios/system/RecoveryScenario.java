package io.shredlog.scenarios.system;

import io.shredlog.envsim.SimMachine;
import io.shredlog.envsim.SimWorld;
import io.shredlog.scenarios.Coverage;
import io.shredlog.scenarios.Fault;
import io.shredlog.scenarios.Nemesis;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * More is lost than mends itself, at any stage of a migration and under load. The operator follows
 * the manual. Only what the manual names may then be gone, and the migration must end.
 */
public final class RecoveryScenario implements Nemesis.Target {
  private final SimWorld world;
  private final RandomGenerator random;
  private final Coverage coverage;
  private final Site site;
  private final Business business;
  private final Timeline timeline;
  private final Catastrophes catastrophes;
  private final boolean losesPartition;

  private RecoveryScenario(SimWorld world, Coverage coverage) {
    this.world = world;
    this.random = world.random();
    this.coverage = coverage;
    // By the seed's number, so that the other seeds draw as they did.
    losesPartition = world.seed() % 7 == 6;
    site =
        new Site(
            world,
            losesPartition ? Layouts.drawWithBareLogNodes(world) : Layouts.drawSound(world),
            coverage);
    world.runUntil("the nodes start", site::allStarted);
    var truth = new Truth(random.nextInt(1, 4), Plan.PLAIN, site.violations(), coverage);
    int migrations = random.nextInt(5) == 0 ? 2 : 1;
    var restored = new HashSet<SimMachine>();
    business = new Business(site, truth, restored::contains, migrations);
    timeline = new Timeline(business, migrations);
    catastrophes = new Catastrophes(business, timeline, restored);
  }

  /** Runs one seed. */
  public static void run(SimWorld world, Coverage coverage) {
    if (world.seed() % 3 == 0) {
      // In a world of its own, since it ends in another cluster.
      Dynasty.run(new SimWorld(world.seed()), coverage);
    }
    new RecoveryScenario(world, coverage).play();
  }

  /** What a long run must have reached. */
  public static Stream<String> required() {
    return Stream.concat(
        Arrays.stream(Catastrophes.Kind.values()).flatMap(Catastrophes.Kind::required),
        Stream.of(
                Stream.of(Catastrophes.ROOT_BEFORE),
                LostPartition.required(),
                Dynasty.required(),
                EarlierDisks.required(),
                Trims.required())
            .flatMap(some -> some));
  }

  @Override
  public void boot(SimMachine machine) {
    site.boot(machine);
  }

  @Override
  public List<SimMachine> important() {
    return site.leaders();
  }

  @Override
  public boolean mayDamage(String path) {
    return false;
  }

  private void play() {
    if (random.nextBoolean()) {
      site.repeat(600, site::snapshotSomething);
    }
    List<String> reached =
        losesPartition ? new LostPartition(business, timeline).strike() : catastrophes.strike();
    business.migrator().hold(random.nextBoolean());
    var faults = EnumSet.allOf(Fault.class);
    faults.removeIf(Fault::losesData);
    var nemesis = new Nemesis(world, this, faults, coverage);
    if (random.nextInt(3) == 0) {
      nemesis.storm(Duration.ofSeconds(random.nextInt(2, 10)));
      nemesis.heal();
    }
    business.demandProgress();
    catastrophes.tidyUp();
    business.demandCompletion();
    // The last reading is from disk alone, with every cache and key in memory gone.
    world.machines().forEach(SimMachine::cutPower);
    nemesis.heal();
    business.demandProgress();
    business.lastPass();
    catastrophes.checkEnd();
    // Violations are thrown at the next step.
    world.runFor(Duration.ofMillis(1));
    reached.forEach(coverage::reached);
  }
}
