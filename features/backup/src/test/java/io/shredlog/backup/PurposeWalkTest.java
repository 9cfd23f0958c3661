package io.shredlog.backup;

import static io.shredlog.backup.MovingValuesTest.HEAD;
import static io.shredlog.backup.MovingValuesTest.role;
import static io.shredlog.keeper.ErasureState.KEY_DESTROYED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.env.Refusal;
import io.shredlog.erasureapi.ErasureRoutes;
import io.shredlog.erasureapi.Kept;
import io.shredlog.erasureapi.PurposeHandler;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded changes of policy that add, fold and keep purposes, among erasures and backups. Whatever
 * the cluster accepts, it and a restore have every value that nobody asked to erase.
 */
class PurposeWalkTest {
  private static final String OWN = "";
  private static final String UNDECLARED = "undeclared";
  private static final List<String> KEYS = List.of(OWN, "tax", "audit", "ads");
  private static final List<String> OWNERS = List.of(OWN, "ads", "tax", "audit", "tax", "audit");
  private static final List<String> PEOPLE = IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();
  private static final String DAMAGED =
      "{\"type\":\"visit\",\"id\":\"p0\",\"name\":\"A\",\"name\":\"Hull\"}";

  private final MemoryStore store = new MemoryStore();
  private final Site site = MovingValuesTest.withPurposes(null);
  private final Set<String> kept = new HashSet<>(Set.of("tax"));
  // Keys, each as its person and purpose: all that have gone, and those that went as unused.
  private final Set<String> erased = new HashSet<>();
  private final Set<String> unused = new HashSet<>();
  private final Set<String> withoutCity = new HashSet<>();
  private boolean damagedMayGo;
  // Whom the policy in force gives the city to, and whom stored events may still give it to.
  private String owner = UNDECLARED;
  private final Set<String> stored = new HashSet<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(
      longs = {
        1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 45,
        46, 52, 54, 62
      })
  void whateverThePoliciesARestoreHasEveryValueThatNobodyErased(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    site.call(PurposeHandler.SET, new PurposeHandler.Row("audit", null, null));
    site.visit(PEOPLE.toArray(String[]::new)).tryAppend(List.of(DAMAGED));
    migrate(0, any(OWNERS));
    site.backUp(store);
    for (int change = 1; change <= 5; change++) {
      if (random.nextBoolean() && kept.add("audit")) {
        site.call(PurposeHandler.SET, new PurposeHandler.Row("audit", "10y", null));
      }
      tryToErase();
      migrate(change, random.nextInt(4) == 0 ? UNDECLARED : any(OWNERS));
      if (change < 5 && random.nextBoolean()) {
        site.backUp(store);
      }
    }

    List<Boolean> live = cities(site);
    assertRight(live);
    assertThat(live.get(PEOPLE.size()) || damagedMayGo).as("the damaged event").isTrue();
    if (random.nextBoolean()) {
      site.world.await(site.node().streams().delete(Site.STREAM));
    } else {
      site.writeOff("backup-");
    }
    site.sleep(Duration.ofSeconds(5));
    IntStream.range(0, 16).forEach(_ -> tryToErase());
    site.loseLogNodes();
    assertRight(cities(site.attached().restoreAndTakeOver(store)));
  }

  private void migrate(int change, String to) {
    if (!tryToGive(to, () -> site.migrate(policy(change, to), Step.READERS, Step.READERS))) {
      return;
    }
    for (Step step : EnumSet.range(Step.WRITERS, Step.RETIRE)) {
      if (step == Step.BACKFILL && to.equals(UNDECLARED) && random.nextInt(4) > 0) {
        String purpose = any(KEYS.subList(1, KEYS.size()));
        tryToGive(
            purpose,
            () ->
                site.call(
                    MigrationRoutes.AMEND,
                    new MigrationRoutes.Amend(Site.STREAM, policy(change, purpose))));
      }
      if (change > 0 && random.nextInt(3) == 0) {
        tryToErase();
      }
      site.migrate("", step, step);
    }
    stored.retainAll(Set.of(key()));
    tryToErase();
  }

  private static String policy(int change, String owner) {
    return switch (owner) {
          case UNDECLARED -> HEAD;
          case OWN -> Site.STRICTER;
          default -> HEAD + role(owner, "$.city");
        }
        + "unattributed: quarantine\n# "
        + change
        + "\n";
  }

  /**
   * A city may go by moving to an erased key, but not from a kept purpose to one that was unused.
   */
  private boolean tryToGive(String to, Runnable order) {
    if (isRefused(order, "would destroy")) {
      return false;
    }
    owner = to;
    stored.add(key());
    PEOPLE.stream()
        .filter(id -> erased.contains(id + key()) && !unused.contains(id + key()))
        .forEach(withoutCity::add);
    return true;
  }

  private void tryToErase() {
    String id = any(PEOPLE);
    String only = random.nextBoolean() ? OWN : any(KEYS);
    Runnable request =
        only.equals(OWN)
            ? () -> site.erase(id, KEY_DESTROYED)
            : () -> MovingValuesTest.eraseOnly(site, id, only);
    if (erased.contains(id + only) || isRefused(request, "nobody was erased")) {
      return;
    }
    List<Kept> shown =
        site.call(ErasureRoutes.SHOW, new ErasureRoutes.Ids(List.of(id)))
            .people()
            .getFirst()
            .kept();
    for (String key : only.equals(OWN) ? KEYS : List.of(only)) {
      boolean stays =
          !key.equals(only)
              && shown != null
              && shown.stream().anyMatch(one -> one.purpose().equals(key));
      if (stays || !erased.add(id + key)) {
        continue;
      } else if (!key.equals(only) && kept.contains(key)) {
        unused.add(id + key);
      } else if (key.equals(key())) {
        withoutCity.add(id);
      }
      damagedMayGo |= id.equals("p0") && (key.equals(OWN) || stored.contains(key));
    }
  }

  private static boolean isRefused(Runnable request, String why) {
    try {
      request.run();
      return false;
    } catch (Refusal refusal) {
      assertThat(refusal).hasMessageContaining(why);
      return true;
    }
  }

  private String key() {
    return owner.equals(UNDECLARED) ? OWN : owner;
  }

  /** A city that may go needn't: an amendment can give it back before it has been moved. */
  private void assertRight(List<Boolean> cities) {
    assertThat(PEOPLE.stream().filter(id -> cities.get(PEOPLE.indexOf(id))))
        .noneMatch(id -> erased.contains(id + key()));
    assertThat(PEOPLE.stream().filter(id -> !cities.get(PEOPLE.indexOf(id))))
        .isSubsetOf(withoutCity);
  }

  private static List<Boolean> cities(Site site) {
    return site.read().stream()
        .map(event -> String.valueOf(event.valueText()).contains("Hull"))
        .toList();
  }

  private String any(List<String> all) {
    return all.get(random.nextInt(all.size()));
  }
}
