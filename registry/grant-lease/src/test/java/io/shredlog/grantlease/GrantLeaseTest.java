package io.shredlog.grantlease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.Role;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.access.Quota;
import io.shredlog.cluster.access.Revocations;
import io.shredlog.cluster.access.User;
import io.shredlog.cluster.access.UserAdmin;
import io.shredlog.cluster.access.UserRoutes;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.UserRoutes.Named;
import io.shredlog.cluster.access.Users;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.recovery.PartitionRecovery;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.envsim.SimDisk;
import io.shredlog.envsim.SimWorld;
import io.shredlog.keeper.KeeperService;
import io.shredlog.keeper.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 1 to 3 are the controller. Nodes 4 and 5 are cut off from it, and hear no hearsay. */
class GrantLeaseTest {
  private static final List<NodeId> CONTROLLERS = nodes(1, 3);
  private static final List<NodeId> OUTLYING = nodes(4, 5);
  private static final List<String> LODGING = List.of("metadata.stamp", "metadata.seed");
  private static final List<Integer> SURVIVORS = List.of(3, 4, 5);
  private static final List<NodeId> KEEPERS =
      nodes(ClusterSettings.FIRST_KEEPER, ClusterSettings.FIRST_KEEPER + 3);

  private final SimWorld world = new SimWorld(5);
  private final SimCluster<GrantLease> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 5, 4, 9092, true), this::start);

  /** Revocations are only noted in the ledger, as release 0.3.0 could leave them. */
  private boolean onlyNotes;

  @BeforeEach
  void twoUsersMayOpen() {
    world.runFor(Duration.ofSeconds(5));
    for (String user : List.of("ada", "ben")) {
      call(UserRoutes.ADD, new UserRoutes.Wanted(user));
      call(UserRoutes.GRANT, open(user));
    }
    world.runFor(Duration.ofSeconds(1));
    assertThat(serves(4, "ada")).isTrue();
  }

  @Test
  void aNodeThatHearsOnlyTheKeepersRefusesTheRevokedUserAndServesTheRest() {
    world.network().partition(CONTROLLERS, OUTLYING);

    call(UserRoutes.REVOKE, open("ada"));

    assertThat(serves(4, "ada")).isFalse();
    assertThat(serves(4, "ben")).isTrue();
  }

  @Test
  void aRevocationDropsNoNoteOfAUserWhoseNameGoesOnFromThatOnes() {
    call(UserRoutes.ADD, new UserRoutes.Wanted("ada/ben"));

    Stream.of("ada/ben", "ada").forEach(user -> call(UserRoutes.REMOVE, new Named(user)));

    assertThat(
            world.await(Ledger.connect(cluster.context(1)).notes(Ledger.REVOCATION_NOTES)).values())
        .map(note -> Revocations.Note.read(note).orElseThrow().user())
        .containsExactlyInAnyOrder("ada/ben", "ada");
  }

  @Test
  void aNodeThatHasJustCaughtUpDeniesNobodyOnALookUpFromBefore() {
    cluster.machine(4).pause();
    world.runFor(Duration.ofSeconds(6));
    cluster.machine(4).resume();
    world.runFor(Duration.ofMillis(300));

    assertThat(cluster.services(4).isCurrent()).isFalse();
    world.runFor(Duration.ofSeconds(4));
    assertThat(cluster.services(4).isCurrent()).isTrue();
  }

  @Test
  void aNodeThatHearsNobodyHasStoppedServingWhenARemovalIsReported() {
    world.network().partition(CONTROLLERS, OUTLYING);
    world.runFor(Duration.ofSeconds(10));
    world.network().partition(KEEPERS, OUTLYING);

    call(UserRoutes.REMOVE, new Named("ada"));

    assertThat(serves(4, "ada")).isFalse();
    world.network().heal();
    world.runUntil("the others are served again", () -> serves(4, "ben"));
    assertThat(serves(4, "ada")).isFalse();
  }

  @Test
  void aNodeWithNoLeaseTakesNobodyForAnAdministratorUntilHalfOfTheKeepersAnswer() {
    call(UserRoutes.GRANT, new Change("ada", List.of(Grant.ADMIN), null, null));
    world.network().isolate(new NodeId(4));
    call(UserRoutes.REMOVE, new Named("ada"));

    assertThatThrownBy(() -> world.await(cluster.services(4).standInForLease("ada")))
        .hasMessageContaining("Half of the keepers");

    Stream.of(1, 2, 3, 5, 101, 102).forEach(node -> cluster.machine(node).kill());
    world.network().heal();
    world.await(cluster.services(4).standInForLease("ada"));
    assertThat(cluster.context(4).access().allows("ada", Grant.ADMIN, null)).isFalse();
  }

  @Test
  void keepersThatAreCutOffFromTheControllerAreGivenARemovalBeforeItIsReported() {
    world.network().partition(CONTROLLERS, KEEPERS);
    world.runFor(Duration.ofSeconds(3));

    world.await(cluster.context(5).admin().call("test", UserRoutes.REMOVE, new Named("ada")));

    assertThat(KEEPERS)
        .filteredOn(
            id -> cluster.context(id.value()).metadata().image().get(User.TABLE, "ada") == null)
        .hasSizeGreaterThan(2);
  }

  @Test
  void aQuotaThatTheKeepersCannotDropDoesNotKeepARemovalFromBeingEnforced() {
    var quota = new Quota("ada", 5, 5);
    world.await(cluster.context(1).metadata().update(tx -> tx.put(Quota.TABLE, "ada", quota)));
    world.network().partition(CONTROLLERS, OUTLYING);
    keepFromKeepers(method -> method.startsWith("metadata.") && !LODGING.contains(method));

    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new Named("ada")))
        .hasMessageContaining("have not saved it");

    assertThat(serves(4, "ada")).isFalse();
    assertThat(serves(4, "ben")).isTrue();
  }

  @Test
  void aNodeWithNoLeaseLearnsOfARemovalFromKeepersThatHadStoppedFollowingTheController() {
    call(UserRoutes.GRANT, new Change("ada", List.of(Grant.ADMIN), null, null));
    loseEveryLeaderAfter(() -> call(UserRoutes.REMOVE, new Named("ada")));

    var heard = cluster.services(3).standInForLease("ada");
    world.runUntil("the keepers have answered", heard::isDone);

    assertThat(
            !heard.isCompletedExceptionally()
                && !cluster.services(3).lacksRevocationOf("ada")
                && cluster.context(3).access().allows("ada", Grant.ADMIN, null))
        .isFalse();
  }

  @Test
  void suchANodeRefusesAResetTokenButNotAnAdministratorWhoLostAnotherRight() {
    Stream.of("ada", "ben")
        .forEach(
            user -> call(UserRoutes.GRANT, new Change(user, List.of(Grant.ADMIN), null, null)));
    String old = call(UserRoutes.RESET, new UserRoutes.Wanted("ada")).token();
    loseEveryLeaderAfter(
        () -> {
          call(UserRoutes.RESET, new UserRoutes.Wanted("ada"));
          call(UserRoutes.REVOKE, open("ben"));
        });

    assertThat(standsIn("ada")).isTrue();
    assertThat(Users.principalOfToken(cluster.context(3).metadata().image(), old, () -> 0))
        .isEmpty();
    assertThat(standsIn("ben")).isTrue();
    assertThat(standsIn(ClusterSettings.ADMINISTRATOR)).isTrue();
  }

  @Test
  void itTakesTheSuccessorOfTheOnlyAdministratorOfWhomItKnew() {
    loseEveryLeaderAfter(this::adaSucceedsTheAdministrator);

    assertThat(rescues(3, ClusterSettings.ADMINISTRATOR)).isFalse();
    assertThat(rescues(3, "ada")).isTrue();
  }

  @Test
  void itTakesAnAdministratorWhoWasDemotedAndPromotedManyTimes() {
    var admin = new Change("ada", List.of(Grant.ADMIN), null, null);
    for (int round = 0; round < 3; round++) {
      call(UserRoutes.GRANT, admin);
      call(UserRoutes.REVOKE, admin);
    }
    loseEveryLeaderAfter(
        () -> {
          call(UserRoutes.GRANT, admin);
          call(UserRoutes.REVOKE, open("ben"));
        });

    assertThat(rescues(3, "ada")).isTrue();
  }

  @Test
  void aRevocationIsNotReportedUntilMostKeepersHaveItsMetadata() {
    keepFromKeepers(method -> method.startsWith("metadata."));

    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new Named("ada")))
        .hasMessageContaining("run the command again");
  }

  private void adaSucceedsTheAdministrator() {
    call(UserRoutes.GRANT, new Change("ada", List.of(Grant.ADMIN), null, null));
    call(UserRoutes.REMOVE, new Named(ClusterSettings.ADMINISTRATOR));
  }

  @Test
  void aRestartFromAnOldImageBringsNoGrantBack() {
    world.network().partition(CONTROLLERS, OUTLYING);
    call(UserRoutes.REVOKE, open("ada"));

    cluster.machine(4).kill();
    cluster.startAll();

    assertThat(serves(4, "ada")).isFalse();
    world.runUntil("the others are served again", () -> serves(4, "ben"));
    assertThat(serves(4, "ada")).isFalse();
  }

  @Test
  void serviceNeverPausesForTheLossOfEitherTheControllerOrTheKeepers() {
    for (List<NodeId> lost : List.of(CONTROLLERS, KEEPERS)) {
      lost.forEach(world.network()::isolate);
      for (int step = 0; step < 300; step++) {
        world.runFor(Duration.ofMillis(100));
        assertThat(serves(4, "ada")).isTrue();
      }
      world.network().heal();
      world.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void withoutTheKeepersNothingIsReportedEnforcedAndARetryFinishesIt() {
    world.network().partition(CONTROLLERS, OUTLYING);
    world.network().partition(CONTROLLERS, KEEPERS);

    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new Named("ada")))
        .hasMessageContaining("may not enforce it");
    assertThat(call(UserRoutes.RESET, new UserRoutes.Wanted("ben")).enforced()).isFalse();
    assertThat(serves(4, "ada")).as("the warning is true").isTrue();

    world.network().heal();
    world.network().partition(CONTROLLERS, OUTLYING);
    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new Named("ada")))
        .hasMessageContaining("no user");
    assertThat(serves(4, "ada")).isFalse();
  }

  @Test
  void aRecoveryOfTheControllerKeepsOutAUserWhoseRemovalOnlyTheLedgerKnows() {
    loseTheControllerAfter(() -> call(UserRoutes.REMOVE, new Named("ada")));
    assertThat(serves(3, "ben")).isTrue();
    assertThat(serves(3, "ada")).as("served before the recovery").isFalse();

    recover();
    for (int step = 0; step < 1000; step++) {
      world.runFor(Duration.ofMillis(10));
      assertThat(SURVIVORS)
          .as("the nodes that serve the removed user after the recovery")
          .filteredOn(id -> serves(id, "ada"))
          .isEmpty();
    }

    assertThat(serves(3, "ben")).isTrue();
  }

  @Test
  void aRecoveryWithoutTheKeepersServesNoUserUntilItHasTheirNewSecretsAndRights() {
    var issued = new AtomicReference<UserRoutes.Issued>();
    loseTheControllerAfter(
        () -> {
          call(UserRoutes.REVOKE, open("ada"));
          issued.set(call(UserRoutes.RESET, new UserRoutes.Wanted("ben")));
        });
    // They are in reach for the recovery, which needs them, but their ledger is not.
    world
        .network()
        .intercept(
            (from, to, method, _) ->
                !method.startsWith("metadata.")
                        && !method.equals("raft.disk")
                        && (KEEPERS.contains(from) || KEEPERS.contains(to))
                    ? null
                    : Duration.ZERO);

    recover();
    world.runFor(Duration.ofSeconds(10));
    assertThat(serves(3, "ada") || serves(3, "ben")).isFalse();
    assertThat(cluster.services(3).coversRescueBy(ClusterSettings.ADMINISTRATOR)).isTrue();
    assertThat(cluster.services(3).covers(ClusterSettings.ADMINISTRATOR)).isFalse();

    world.network().heal();
    world.runUntil("ben is served", () -> serves(3, "ben"));
    assertThat(serves(3, "ada")).isFalse();
    assertThat(
            Users.principalOfToken(
                cluster.context(3).metadata().image(), issued.get().token(), () -> 0))
        .contains("ben");
  }

  @Test
  void aRecoveryTakesBackNoRightThatWasGivenAgain() {
    call(UserRoutes.REVOKE, open("ada"));
    call(UserRoutes.GRANT, open("ada"));
    world.runFor(Duration.ofSeconds(1));
    loseTheControllerAfter(() -> {});

    recover();

    world.runUntil("ada is served", () -> serves(3, "ada"));
  }

  @Test
  void aRecoveryBringsNoPasswordBackHoweverManyResetsTheKeepersHaveMissed() {
    String old = call(UserRoutes.RESET, new UserRoutes.Wanted("ben")).token();
    KEEPERS.forEach(keeper -> cluster.machine(keeper.value()).kill());
    String latest = old;
    for (int reset = 0; reset < 33; reset++) {
      latest = call(UserRoutes.RESET, new UserRoutes.Wanted("ben")).token();
    }
    world.runFor(Duration.ofSeconds(30));
    cluster.startAll();
    world.runFor(Duration.ofSeconds(10));
    loseTheControllerAfter(() -> {});

    recover();

    world.runFor(Duration.ofSeconds(10));
    assertThat(serves(3, "ben")).isTrue();
    var image = cluster.context(3).metadata().image();
    assertThat(Users.principalOfToken(image, old, () -> 0)).isEmpty();
    assertThat(Users.principalOfToken(image, latest, () -> 0)).contains("ben");
  }

  @Test
  void aRecoveryKeepsTheSuccessorOfTheOnlyAdministratorWhomTheSurvivorsKnew() {
    loseTheControllerAfterReported(this::adaSucceedsTheAdministrator);

    recover();
    world.runFor(Duration.ofSeconds(10));

    assertThat(rescues(3, ClusterSettings.ADMINISTRATOR)).isFalse();
    assertThat(rescues(3, "ada")).isTrue();
    assertThat(cluster.services(3).covers("ada")).isTrue();
  }

  @Test
  void anAdministratorWhoseResetNoSurvivorHasIsKnownByTheNewTokenAlone() {
    var admin = new Named(ClusterSettings.ADMINISTRATOR);
    String old = call(UserRoutes.RESET, new UserRoutes.Wanted(admin.user())).token();
    var issued = new AtomicReference<UserRoutes.Issued>();
    loseTheControllerAfterReported(
        () -> issued.set(call(UserRoutes.RESET, new UserRoutes.Wanted(admin.user()))));

    world.await(cluster.context(3).metadata().hearKeepers());

    var image = cluster.context(3).metadata().image();
    assertThat(Users.principalOfToken(image, issued.get().token(), () -> 0)).contains(admin.user());
    assertThat(Users.principalOfToken(image, old, () -> 0)).isEmpty();
  }

  @Test
  void nodesThatAreAllRestoredServeNoRemovedUserWhileTheKeepersAreAway() {
    restoreWithoutKeepersAfter(() -> call(UserRoutes.REMOVE, new Named("ada")));
    assertThat(serves(1, "ada")).isFalse();
    assertThat(cluster.services(1).coversRescueBy(ClusterSettings.ADMINISTRATOR)).isTrue();
    assertThat(cluster.services(1).covers(ClusterSettings.ADMINISTRATOR)).isFalse();

    cluster.startAll();
    world.runFor(Duration.ofSeconds(20));
    assertThat(serves(1, "ada")).isFalse();
    assertThat(serves(1, "ben")).isTrue();
  }

  @Test
  void aPersonMayRescueByOneGroupOfAdministratorsWhateverHerOthers() {
    call(UserRoutes.GRANT, new Change("group:ops", List.of(Grant.ADMIN), null, null));
    call(UserRoutes.GRANT, new Change("group:dpo", List.of(Grant.ERASE), null, null));
    restoreWithoutKeepersAfter(() -> call(UserRoutes.REMOVE, new Named("ada")));
    GrantLease lease = cluster.services(1);

    assertThat(lease.coversRescueBy("eve · group:dpo · group:ops")).isTrue();
    assertThat(lease.covers("eve · group:dpo · group:ops")).isFalse();
    assertThat(lease.coversRescueBy("eve · group:dpo")).isFalse();
  }

  @Test
  void nodesThatAreAllRestoredLetNoRemovedAdministratorChangeAnything() {
    restoreWithoutKeepersAfter(this::adaSucceedsTheAdministrator);
    assertThat(rescues(1, ClusterSettings.ADMINISTRATOR)).as("with no keeper").isFalse();

    Stream.of(101, 102).forEach(cluster::start);
    assertThat(rescues(1, ClusterSettings.ADMINISTRATOR)).as("with half").isFalse();
    world.runFor(Duration.ofSeconds(15));

    assertThat(rescues(1, ClusterSettings.ADMINISTRATOR)).isFalse();
    assertThat(rescues(1, "ada")).isTrue();
  }

  @Test
  void aNodeThatRestartsWhileTheKeepersAreAwayServesOnItsPeersWord() {
    KEEPERS.forEach(keeper -> cluster.machine(keeper.value()).kill());
    cluster.machine(4).kill();
    cluster.start(4);
    world.runFor(Duration.ofSeconds(10));

    assertThat(serves(4, "ada")).isTrue();
  }

  private void restoreWithoutKeepersAfter(Runnable changes) {
    world.runFor(Duration.ofSeconds(3));
    List<SimDisk> images = nodes(1, 5).stream().map(id -> world.machine(id).disk().copy()).toList();
    changes.run();
    cluster.ids().forEach(id -> cluster.machine(id).kill());
    for (int node = 1; node <= images.size(); node++) {
      cluster.machine(node).replaceDisk(images.get(node - 1));
      cluster.start(node);
    }
    world.runFor(Duration.ofSeconds(30));
  }

  /** No node that survives has heard of the changes, but the keepers' ledger has. */
  private void loseTheControllerAfter(Runnable changes) {
    onlyNotes = true;
    loseTheControllerAfter(changes, method -> method.startsWith("metadata."));
  }

  /** The keepers hear of the changes only as a revocation tells them. */
  private void loseTheControllerAfterReported(Runnable changes) {
    loseTheControllerAfter(
        changes, method -> method.startsWith("metadata.") && !LODGING.contains(method));
  }

  private void keepFromKeepers(Predicate<String> methods) {
    world
        .network()
        .intercept(
            (from, to, method, _) ->
                methods.test(method) && (KEEPERS.contains(from) || KEEPERS.contains(to))
                    ? null
                    : Duration.ZERO);
  }

  private void loseTheControllerAfter(Runnable changes, Predicate<String> keptFromKeepers) {
    SURVIVORS.forEach(id -> cluster.machine(id).cutPower());
    keepFromKeepers(keptFromKeepers);
    world.runFor(Duration.ofSeconds(5));
    changes.run();
    List.of(1, 2).forEach(id -> cluster.machine(id).cutPower());
    world.network().intercept((_, _, _, _) -> Duration.ZERO);
    SURVIVORS.forEach(cluster::start);
    cluster.awaitJoined();
    world.runFor(Duration.ofSeconds(10));
  }

  private void loseEveryLeaderAfter(Runnable changes) {
    loseTheControllerAfterReported(changes);
    cluster.ids().forEach(id -> cluster.machine(id).kill());
    Stream.of(3, 101, 102).forEach(cluster::start);
    world.runFor(Duration.ofSeconds(10));
  }

  private boolean standsIn(String administrator) {
    return world.await(
        cluster.services(3).standInForLease(administrator).handle((_, error) -> error == null));
  }

  /** What the admin API asks before a rescue that changes anything. */
  private boolean rescues(int node, String user) {
    return world.await(
            cluster.services(node).standInForLease(user).handle((_, error) -> error == null))
        && !cluster.services(node).lacksRevocationOf(user)
        && cluster.context(node).access().allows(user, Grant.ADMIN, null);
  }

  private void recover() {
    world.await(
        cluster
            .context(3)
            .admin()
            .call("test", PartitionRecovery.RECOVER_CONTROLLER, Nothing.NOTHING));
  }

  private @Nullable GrantLease start(NodeContext node) {
    if (node.self().has(Role.KEEPER)) {
      KeeperService.start(node);
      return null;
    }
    GrantLease lease = GrantLease.start(node);
    UserAdmin.serve(
        node.admin(), node, user -> onlyNotes ? note(node, user) : lease.endOlderRights(user));
    return lease;
  }

  private static CompletableFuture<Void> note(NodeContext node, String user) {
    var image = node.metadata().image();
    String name =
        "%s%s/%s/%d"
            .formatted(Ledger.REVOCATION_NOTES, node.settings().clusterId(), user, image.version());
    return Ledger.connect(node).note(name, Revocations.noteOf(image, user));
  }

  private boolean serves(int node, String user) {
    return cluster.services(node).covers(user)
        && cluster.context(node).access().allows(user, Grant.OPEN, "orders");
  }

  private static Change open(String user) {
    return new Change(user, List.of(Grant.OPEN), "orders", null);
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(cluster.context(1).admin().call("test", route, request));
  }

  private static List<NodeId> nodes(int first, int last) {
    return IntStream.rangeClosed(first, last).mapToObj(NodeId::new).toList();
  }
}
