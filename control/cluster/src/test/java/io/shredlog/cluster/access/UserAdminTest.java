package io.shredlog.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Metadata;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.Table;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.cluster.access.UserRoutes.Issued;
import io.shredlog.cluster.access.UserRoutes.Named;
import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.admin.Route;
import io.shredlog.cluster.audit.AuditTrail;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.readers.ConsumerInfo;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Declarations;
import io.shredlog.env.Futures;
import io.shredlog.env.NodeId;
import io.shredlog.env.Nothing;
import io.shredlog.env.Refusal;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes are made on node 1, and must hold on node 2 as soon as they are answered. */
class UserAdminTest {
  private final SimWorld world = new SimWorld(3);
  private final SimCluster<AdminApi> cluster =
      new SimCluster<>(
          world,
          node -> {
            var api = new AdminApi();
            UserAdmin.serve(api, node, _ -> Futures.done());
            return api;
          });

  @Test
  void aNewUserHasNothingAndNoGrantImpliesAnother() {
    add("ada");
    assertThat(Grant.values()).noneMatch(grant -> allows(grant, "orders"));

    call(UserRoutes.GRANT, change(Grant.ADMIN, null));
    call(UserRoutes.GRANT, change(Grant.OPEN, "orders"));

    assertThat(Grant.values())
        .filteredOn(grant -> allows(grant, "orders"))
        .containsExactly(Grant.OPEN, Grant.ADMIN);
    assertThat(allows(Grant.OPEN, "orders-eu")).isFalse();
    assertThat(allows(Grant.OPEN, null)).isFalse();
  }

  @Test
  void aRevocationThatAPatternWouldUndoIsRefused() {
    add("ada");
    call(UserRoutes.GRANT, change(Grant.READ, "orders*"));

    assertThatThrownBy(() -> call(UserRoutes.REVOKE, change(Grant.READ, "orders-eu")))
        .hasMessageContaining("pattern");
    assertThat(allows(Grant.READ, "orders-eu")).isTrue();

    call(UserRoutes.REVOKE, change(Grant.READ, "*"));
    assertThat(allows(Grant.READ, "orders-eu")).isFalse();
  }

  @Test
  void aStreamGrantNeedsItsStreamAndAClusterGrantTakesNone() {
    add("ada");

    assertThatThrownBy(() -> call(UserRoutes.GRANT, change(Grant.OPEN, null)))
        .hasMessageContaining("needs --stream");
    assertThatThrownBy(() -> call(UserRoutes.GRANT, change(Grant.ERASE, "orders")))
        .hasMessageContaining("whole cluster");
  }

  @Test
  void theLastAdministratorStays() {
    add("ada");
    call(UserRoutes.GRANT, change(Grant.ADMIN, null));
    call(UserRoutes.REMOVE, new Named(ClusterSettings.ADMINISTRATOR));

    assertThatThrownBy(() -> call(UserRoutes.REVOKE, change(Grant.ADMIN, null)))
        .hasMessageContaining("last administrator");
    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new Named("ada")))
        .hasMessageContaining("last administrator");
    assertThat(allows(Grant.ADMIN, null)).isTrue();
  }

  @Test
  void anOverlapOutlastsARepeatOfItsResetAndThenEnds() {
    Issued first = add("ada");
    var overlapping = new UserRoutes.Wanted("ada", null, 60_000L);
    call(UserRoutes.RESET, overlapping);
    Issued last = call(UserRoutes.RESET, overlapping);
    assertThat(ownerOf(first.token())).contains("ada");

    world.runFor(Duration.ofSeconds(61));

    assertThat(ownerOf(first.token())).isEmpty();
    assertThat(ownerOf(last.token())).contains("ada");
  }

  @Test
  void secretsExpireAfterAWarningAndAResetGivesAsLongAgainButRevivesNone() {
    ExpiryWatch.start(cluster.context(1));
    Issued first = call(UserRoutes.ADD, new UserRoutes.Wanted("ada", null, null, 120_000L));
    world.runFor(Duration.ofSeconds(90));
    assertThat(alarms()).doesNotContain("secrets-expiring");
    world.runFor(Duration.ofSeconds(25));
    assertThat(alarms()).contains("secrets-expiring");
    assertThat(ownerOf(first.token())).contains("ada");
    world.runFor(Duration.ofSeconds(6));
    assertThat(ownerOf(first.token())).isEmpty();

    Issued second = call(UserRoutes.RESET, new UserRoutes.Wanted("ada", null, 600_000L));
    assertThat(ownerOf(first.token())).isEmpty();
    assertThat(ownerOf(second.token())).contains("ada");
    world.runFor(Duration.ofSeconds(121));
    assertThat(ownerOf(second.token())).isEmpty();

    assertThat(call(UserRoutes.RESET, new UserRoutes.Wanted("ada", null, null, 0L)).expires())
        .isNull();
  }

  @Test
  void oneAdministratorsTokenNeverExpires() {
    call(UserRoutes.ADD, new UserRoutes.Wanted("ada", null, null, 120_000L));
    call(UserRoutes.GRANT, change(Grant.ADMIN, null));
    var expiring = new UserRoutes.Wanted("admin", null, null, 120_000L);

    assertThatThrownBy(() -> call(UserRoutes.RESET, expiring))
        .hasMessageContaining("never expires");
    assertThatThrownBy(() -> call(UserRoutes.REMOVE, new UserRoutes.Named("admin")))
        .hasMessageContaining("never expires");

    call(UserRoutes.RESET, new UserRoutes.Wanted("ada", null, null, 0L));
    assertThat(call(UserRoutes.RESET, expiring).expires()).isNotNull();
  }

  private List<String> alarms() {
    return world.await(cluster.context(1).alarms().list()).stream().map(Alarm::kind).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, -30})
  void aWrongClockNeitherLengthensNorShortensIt(int days) {
    Issued first = add("ada");
    cluster.machine(1).jumpWallClock(Duration.ofDays(days));
    cluster.machine(2).jumpWallClock(Duration.ofDays(-days));
    call(UserRoutes.RESET, new UserRoutes.Wanted("ada", null, 60_000L));
    world.runFor(Duration.ofSeconds(50));
    assertThat(ownerOf(first.token())).contains("ada");

    world.runFor(Duration.ofSeconds(11));

    assertThat(ownerOf(first.token())).isEmpty();
  }

  @Test
  void aGroupBesideDescribeIsOnlySeenUnlessItIsForReading() {
    add("ada");
    var watch = new Change("ada", List.of(Grant.DESCRIBE, Grant.MONITOR), "s", "shop-*");
    var read = new Change("ada", List.of(Grant.DESCRIBE, Grant.READ), "s", "shop-*");
    var sight = new Change("ada", List.of(Grant.DESCRIBE), null, "shop-*");

    assertThat(call(UserRoutes.GRANT, watch).groups()).isEmpty();
    assertThat(cluster.context(2).metadata().image().get(User.TABLE, "ada").maySeeGroup("shop-1"))
        .isTrue();
    assertThat(call(UserRoutes.GRANT, read).groups()).containsExactly("shop-*");
    assertThatThrownBy(() -> call(UserRoutes.REVOKE, sight)).hasMessageContaining("still see");

    call(UserRoutes.REVOKE, new Change("ada", null, null, "shop-*"));
    call(UserRoutes.REVOKE, sight);
    assertThat(cluster.context(2).metadata().image().get(User.TABLE, "ada").maySeeGroup("shop-1"))
        .isFalse();
  }

  @Test
  void anUnusablePasswordOrOverlapChangesNothing() {
    Issued first = add("ada");

    for (String password : List.of("", "two\nlines", "x".repeat(1025))) {
      assertThatThrownBy(() -> call(UserRoutes.RESET, new UserRoutes.Wanted("ada", password, null)))
          .hasMessageContaining("one line");
    }
    assertThatThrownBy(
            () -> call(UserRoutes.RESET, new UserRoutes.Wanted("ada", null, Long.MAX_VALUE)))
        .hasMessageContaining("90 days");
    assertThat(ownerOf(first.token())).contains("ada");
  }

  @Test
  void aTokenWorksUntilItIsResetOrItsUserIsRemoved() {
    Issued first = add("ada");
    assertThat(ownerOf(first.token())).contains("ada");
    assertThat(ownerOf(first.password())).isEmpty();
    assertThatThrownBy(() -> add("ada")).hasMessageContaining("already");

    Issued second = call(UserRoutes.RESET, new UserRoutes.Wanted("ada"));
    assertThat(ownerOf(first.token())).isEmpty();
    assertThat(ownerOf(second.token())).contains("ada");

    call(UserRoutes.REMOVE, new Named("ada"));
    assertThat(ownerOf(second.token())).isEmpty();
  }

  @Test
  void aRequestThatIsHeldUpUntilItsAdministratorIsRemovedDoesNothing() {
    add("ada");
    call(UserRoutes.GRANT, change(Grant.ADMIN, null));
    add("friend");
    world.network().isolate(new NodeId(101));
    var request = new Change("friend", List.of(Grant.ADMIN), null, null);
    var late = cluster.services(101).call("ada", UserRoutes.GRANT, request);
    call(UserRoutes.REMOVE, new Named("ada"));
    world.network().heal();

    assertThatThrownBy(() -> world.await(late)).hasMessageContaining("no longer");
  }

  @Test
  void aRemovedUserLeavesNoQuotaToANamesake() {
    add("ada");
    var metadata = cluster.context(1).metadata();
    world.await(metadata.update(tx -> tx.put(Quota.TABLE, "ada", new Quota("ada", 5, 5))));

    call(UserRoutes.REMOVE, new Named("ada"));

    assertThat(world.await(metadata.latest()).all(Quota.TABLE)).isEmpty();
  }

  @Test
  void secretsAreGivenThoughTheControllerIsLostJustAfterTheCommit() {
    cluster.machine(3).cutPower();
    var issued = cluster.services(1).call("test", UserRoutes.ADD, new UserRoutes.Wanted("ada"));
    world.runUntil(
        "it is committed",
        () -> cluster.context(1).metadata().image().get(User.TABLE, "ada") != null);
    cluster.machine(2).cutPower();

    assertThat(world.await(issued).user()).isEqualTo("ada");
  }

  @Test
  void anOperationThatFailsAfterItsCommitDoesNotSayThatNothingHappened() {
    NodeContext node = cluster.context(1);
    var notes = new Table<>("notes", String.class);
    var route = Route.action("note", "", Grant.ADMIN, Named.class, Nothing.class);
    node.admin()
        .serve(
            route,
            (_, named) ->
                node.metadata()
                    .update(tx -> tx.put(notes, "a", named.user()))
                    .thenCompose(
                        _ -> CompletableFuture.failedFuture(Refusal.unavailable("It is away."))));

    for (Refusal.Kind kind : List.of(Refusal.Kind.TIMED_OUT, Refusal.Kind.UNAVAILABLE)) {
      assertThatThrownBy(() -> world.await(AuditedCall.call(node, "test", route, new Named("ada"))))
          .isInstanceOfSatisfying(
              Refusal.class, refusal -> assertThat(refusal.kind()).isEqualTo(kind));
    }
  }

  @Test
  void aNewUserDoesNotInheritARemovedOnesDeclaration() {
    add("ada");
    Metadata metadata = cluster.context(1).metadata();
    var stream =
        new StreamInfo(
            "s",
            "f".repeat(32),
            0,
            StreamInfo.Contents.NO_PERSONAL_DATA,
            null,
            null,
            0,
            0,
            0,
            0,
            false,
            Map.of(),
            List.of());
    var declared =
        new ConsumerInfo("ada", stream.id(), true, ConsumerInfo.Reads.OPEN, List.of(), 1, 0);
    world.await(
        metadata.update(
            tx -> {
              tx.put(StreamInfo.TABLE, "s", stream);
              tx.put(ConsumerInfo.TABLE, declared.key(), declared);
            }));

    call(UserRoutes.REMOVE, new Named("ada"));

    assertThat(metadata.image().get(ConsumerInfo.TABLE, declared.key()).declared()).isFalse();
  }

  @Test
  void theAuditTrailSaysWhichGroupsWereGranted() {
    NodeContext node = cluster.context(1);
    UserAdmin.serve(node.admin(), node, _ -> Futures.done());
    add("ada");

    world.await(
        AuditedCall.call(node, "test", UserRoutes.GRANT, new Change("ada", null, null, "search*")));

    assertThat(
            world
                .await(node.admin().call("test", AuditTrail.LIST, new AuditTrail.Position(0)))
                .events()
                .getFirst()
                .details())
        .containsEntry("group", "search*");
  }

  @Test
  void theAuditTrailNamesEveryConsumerOfALongDeclaration() {
    NodeContext node = cluster.context(1);
    var stream = new Streams.NewStream("s", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    world.await(node.streams().create(stream));
    List<String> names = IntStream.range(1000, 5000).mapToObj(n -> "consumer-" + n).toList();
    var declarations =
        new Declarations(
            names.stream()
                .map(name -> new Declaration(name, "s", ConsumerInfo.Reads.OPEN, null, null))
                .toList());

    world.await(AuditedCall.call(node, "test", ConsumerRoutes.APPLY, declarations));
    world.runFor(Duration.ofSeconds(3));

    var trail = world.await(node.admin().call("test", AuditTrail.LIST, new AuditTrail.Position(0)));
    assertThat(
            trail.events().stream()
                .filter(event -> !event.outcome().equals("done"))
                .map(event -> event.details().get("consumers"))
                .collect(Collectors.joining()))
        .contains(names);
  }

  private Issued add(String name) {
    return call(UserRoutes.ADD, new UserRoutes.Wanted(name));
  }

  private static Change change(Grant grant, String stream) {
    return new Change("ada", List.of(grant), stream, null);
  }

  private boolean allows(Grant grant, String stream) {
    return Users.access(cluster.context(2).metadata()).allows("ada", grant, stream);
  }

  private Optional<String> ownerOf(String token) {
    return Users.principalOfToken(
        cluster.context(2).metadata().image(), token, cluster.context(2).time()::requireKnown);
  }

  private <Q, R> R call(Route<Q, R> route, Q request) {
    return world.await(cluster.services(1).call("test", route, request));
  }
}
