package io.shredlog.backup;

import static io.shredlog.backup.Site.POLICY;
import static io.shredlog.backup.Site.STREAM;
import static io.shredlog.env.Nothing.NOTHING;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.backup.api.PartitionRestoreRoutes;
import io.shredlog.backup.api.PartitionRestoreRoutes.Target;
import io.shredlog.backup.client.AdminCalls;
import io.shredlog.backup.client.PartitionRestoreJob;
import io.shredlog.backup.client.Repository;
import io.shredlog.backup.client.RestoreJob;
import io.shredlog.backup.client.TakeoverJob;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.admin.OffsetRoutes.Committed;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.envsim.SimDisk;
import io.shredlog.migration.api.MigrationRoutes;
import io.shredlog.migration.api.Step;
import io.shredlog.partitions.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Between two of a restore's calls, what it has loaded is lost, or another run finishes. */
class InterruptedRestoreTest {
  private static final List<String> EVERYONE = List.of("ADA", "BEN", "CY");
  private static final String AMENDED = POLICY + "  ping: {clear: [key, $.type]}\n";

  private final MemoryStore store = new MemoryStore();
  private final Repository repository = new Repository(store);

  /** Its backup has a chunk for each visit. */
  private Site backedUp(Site site) {
    List.of("ada", "ben", "cy").forEach(person -> site.visit(person).backUp(store));
    return site;
  }

  /** Does something just before a command's call of that path, counted from 0. */
  private static AdminCalls before(AdminCalls site, String path, int number, Runnable meanwhile) {
    var seen = new AtomicInteger();
    return new AdminCalls() {
      @Override
      public <Q, R> R call(Route<Q, R> route, Q request) {
        if (route.path().matches(path) && seen.getAndIncrement() == number) {
          meanwhile.run();
        }
        return site.call(route, request);
      }
    };
  }

  private PartitionRestoreJob inPlace(Site site, AdminCalls calls) {
    return new PartitionRestoreJob(
        calls, repository, repository.newest(), site, new Target(STREAM, 0));
  }

  private RestoreJob whole(Site site, AdminCalls calls) {
    return new RestoreJob(calls, repository, repository.newest(), site);
  }

  /** A follower that stops after a restore's first chunk, and is later the only survivor. */
  private static final class Laggard {
    private final Site site;
    private int node;

    Laggard(Site site) {
      this.site = site;
    }

    AdminCalls calls() {
      return before(site, "restore/events", 1, this::stop);
    }

    private void stop() {
      site.sleep(ofSeconds(2));
      int leader = site.leader();
      node = site.logNodes().reversed().stream().filter(n -> n != leader).findFirst().orElseThrow();
      site.cluster.machine(node).kill();
    }

    void survive() {
      String folder = "groups/" + StreamInfo.require(site.rows(), STREAM).group(0).name();
      for (int other : site.logNodes()) {
        if (other != node) {
          site.cluster.machine(other).kill();
          SimDisk disk = site.cluster.machine(other).disk();
          List.copyOf(disk.contents().keySet()).stream()
              .filter(path -> path.startsWith(folder))
              .forEach(disk::remove);
        }
      }
      site.cluster.startAll();
      site.cluster.awaitJoined();
      site.sleep(ofSeconds(10));
      site.call(PartitionRecovery.RECOVER_ALL, NOTHING);
      site.sleep(ofSeconds(10));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"restore/events", "restore/open-partition"})
  void aPartitionThatIsEmptiedAgainOpensOnlyOnceItIsLoadedFromTheStart(String call) {
    Site site = backedUp(Site.withBareLogNodes(1, 3).withStream(POLICY));
    PartitionRestoreTest.loseEveryReplica(site);
    PartitionRestoreJob second = inPlace(site, site);
    Runnable again =
        () -> {
          PartitionRestoreTest.loseEveryReplica(site);
          second.begin();
        };
    PartitionRestoreJob first =
        inPlace(site, before(site, call, call.endsWith("events") ? 1 : 0, again));
    first.begin();

    assertThatThrownBy(first::finish).hasMessageContaining("Run the restore again");

    second.finish();
    assertThat(site.names()).isEqualTo(EVERYONE);
  }

  @Test
  void aBeginningThatAnotherRunOvertakesClosesNothing() {
    Site site = backedUp(Site.withBareLogNodes(1, 3).withStream(POLICY));
    PartitionRestoreTest.loseEveryReplica(site);
    var late = new ArrayList<CompletableFuture<?>>();
    var slow = new AtomicBoolean(true);
    site.world
        .network()
        .intercept(
            (_, _, method, reply) ->
                reply && slow.get() && method.equals("recovery.status")
                    ? Duration.ofMillis(2500)
                    : Duration.ZERO);
    AdminCalls twice =
        new AdminCalls() {
          @Override
          public <Q, R> R call(Route<Q, R> route, Q request) {
            if (route.equals(PartitionRestoreRoutes.BEGIN)) {
              late.add(site.node().admin().call("tester", route, request));
              site.sleep(Duration.ofMillis(200));
              slow.set(false);
            }
            return site.call(route, request);
          }
        };
    PartitionRestoreJob job = inPlace(site, twice);
    job.begin();
    job.finish();
    assertThat(late.getFirst()).isNotDone();

    site.sleep(ofSeconds(5));

    assertThat(site.tryVisit("di")).isEqualTo(Outcome.OK);
  }

  @Test
  void givingUpAPartitionThatIsLostAgainLeavesItServing() {
    Site site = backedUp(Site.withBareLogNodes(1, 3).withStream(POLICY));
    PartitionRestoreTest.loseEveryReplica(site);
    PartitionRestoreTest.restore(site, store, 0);
    PartitionRestoreTest.loseEveryReplica(site);

    site.call(PartitionRestoreRoutes.GIVE_UP, new Target(STREAM, 0));

    assertThat(PartitionRestoreTest.eventsFrom(site.visit("di"), 0))
        .map(Site::nameIn)
        .containsExactly("DI");
  }

  /** Loads a drill, one of whose replicas gets only the first chunk. */
  private Laggard loadWithLaggard(Site drill) {
    var laggard = new Laggard(drill);
    whole(drill, laggard.calls()).run(List.of());
    return laggard;
  }

  @Test
  void aDrillThatIsRecoveredTakesOverOnlyOnceItIsLoadedAgain() {
    Site owner = backedUp(Site.owner(1, POLICY));
    Site heir = owner.attached();
    loadWithLaggard(heir).survive();
    assertThat(heir.names()).containsExactly("ADA");

    assertThatThrownBy(() -> heir.takeOver(store, null))
        .hasMessageContaining("Run the restore again");
    assertThat(owner.ownsKeepers()).isTrue();

    assertThat(heir.restoreAndTakeOver(store).names()).isEqualTo(EVERYONE);
  }

  @Test
  void norDoesOneFinishThatIsRecoveredAfterTheFence() {
    Site heir = backedUp(Site.owner(1, POLICY)).attached();
    Laggard laggard = loadWithLaggard(heir);
    var job = new TakeoverJob(heir, heir);
    job.fence(repository, repository.newest(), null);
    laggard.survive();

    assertThatThrownBy(job::complete).hasMessageContaining("Run the restore again");

    assertThat(heir.restoreAndTakeOver(store).names()).isEqualTo(EVERYONE);
  }

  @Test
  void norDoesOneOpenThatIsRecoveredAfterItsLastChunk() {
    Site drill = backedUp(Site.owner(1, POLICY)).attached();
    var laggard = new Laggard(drill);
    AdminCalls calls = before(laggard.calls(), "restore/open", 0, laggard::survive);

    assertThatThrownBy(() -> whole(drill, calls).run(List.of()))
        .hasMessageContaining("Run the restore again");

    assertThat(drill.restore(store).names()).isEqualTo(EVERYONE);
  }

  @Test
  void eventsAreNotLoadedUnderALaterPolicyAndANewClusterIsTheWayOn() {
    Site owner = backedUp(Site.owner(1, null));
    owner.migrate(POLICY, Step.READERS, Step.READERS);
    Site drill = owner.attached();
    loadWithLaggard(drill).survive();

    assertThatThrownBy(() -> drill.restoreAndTakeOver(store)).hasMessageContaining("new cluster");

    assertThat(owner.attached().restoreAndTakeOver(store).names()).isEqualTo(EVERYONE);
  }

  @Test
  void aRunThatSkipsAStreamDoesNotOpenItForAnotherThatIsLoadingIt() {
    Site drill = backedUp(Site.owner(1, POLICY)).attached();
    Runnable killed =
        () -> {
          throw new IllegalStateException("killed");
        };
    Runnable other =
        () ->
            assertThatThrownBy(
                    () -> whole(drill, before(drill, "restore/events", 1, killed)).run(List.of()))
                .hasMessage("killed");

    assertThatThrownBy(
            () -> whole(drill, before(drill, "restore/open", 0, other)).run(List.of(STREAM)))
        .hasMessageContaining("Run the restore again");

    assertThat(drill.restore(store).names()).isEqualTo(EVERYONE);
  }

  @Test
  void aRunThatWakesAfterAnothersTakeoverMovesNoGroup() {
    Site owner = Site.owner(1, POLICY).visit("ada");
    owner.offsets.add(new Committed("billing", STREAM, 0, 1, ""));
    owner.backUp(store);
    Site heir = owner.attached();
    var live =
        List.of(
            new Committed("billing", STREAM, 0, 7, ""), new Committed("mailer", STREAM, 0, 7, ""));
    Runnable other =
        () -> {
          heir.restoreAndTakeOver(store).offsets.clear();
          heir.offsets.addAll(live);
        };

    assertThatThrownBy(
            () -> whole(heir, before(heir, "offsets/list", 0, other)).runForTakeover(List.of()))
        .hasMessageContaining("not being restored");

    assertThat(heir.offsets).isEqualTo(live);
  }

  @Test
  void norDoesItPutAnOlderPolicyBack() {
    Site owner = backedUp(Site.owner(1, POLICY));
    owner.call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, AMENDED));
    Site heir = owner.attached();
    String latest = AMENDED + "# As reviewed.\n";
    Runnable other =
        () ->
            heir.restoreAndTakeOver(store)
                .call(MigrationRoutes.AMEND, new MigrationRoutes.Amend(STREAM, latest));

    assertThatThrownBy(
            () ->
                whole(heir, before(heir, "policy/apply|restore/amend", 0, other))
                    .runForTakeover(List.of()))
        .hasMessageContaining("not being restored");

    assertThat(StreamInfo.require(heir.rows(), STREAM).policy()).isEqualTo(latest);
  }
}
