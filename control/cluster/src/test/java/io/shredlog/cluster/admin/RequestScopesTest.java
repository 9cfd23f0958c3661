package io.shredlog.cluster.admin;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.ClusterSettings;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.Streams;
import io.shredlog.cluster.audit.AuditedCall;
import io.shredlog.cluster.streams.StreamRoutes;
import io.shredlog.env.NodeId;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 4 is asked to delete a stream, which is then deleted and made again through node 1. */
class RequestScopesTest {
  private static final NodeId ASKED = new NodeId(4);

  private final SimWorld world = new SimWorld(7);
  private final SimCluster<RequestScopes> cluster =
      new SimCluster<>(world, ClusterSettings.local("sim", 4, 4, 9092, false), RequestScopes::new);
  private final AtomicBoolean gone = new AtomicBoolean();

  @BeforeEach
  void thereIsAStream() {
    create();
    world.runFor(ofSeconds(3));
  }

  @Test
  void aRequestThatWaitedThroughAPauseIsRefusedAndALaterOneIsNot() {
    cluster.machine(4).pause();
    makeAgain();
    cluster.machine(4).resume();

    assertThatThrownBy(this::delete).hasMessageContaining("paused");

    world.runFor(ofSeconds(3));
    assertThat(stream()).isNotNull();
    world.await(delete());
    assertThat(stream()).isNull();
  }

  @Test
  void aDeletionThatCannotStopEveryNodesAppendsSaysThatNothingWasDeleted() {
    Stream.of(3, 101, 102).map(NodeId::new).forEach(world.network()::isolate);

    assertThatThrownBy(() -> world.await(delete())).hasMessageContaining("is not deleted");
    assertThat(stream()).isNotNull();
  }

  @Test
  void aPauseAtAnyStepOfARequestSparesTheNewStream() {
    for (int step = 0; step < 20; step++) {
      var late = delete();
      world.runFor(Duration.ofNanos(step * 600_000L));
      cluster.machine(4).pause();
      world.runFor(ofSeconds(1));
      makeAgain();
      cluster.machine(4).resume();

      world.await(late.handle((_, _) -> true));
      world.runFor(ofSeconds(3));
      assertThat(stream()).as("after a pause at step " + step).isNotNull();
    }
  }

  @Test
  void aRequestStopsWhenItsConnectionCloses() {
    world
        .network()
        .intercept((from, _, method, _) -> isReadBy4(from, method) ? null : Duration.ZERO);
    var late = delete();
    world.runFor(ofSeconds(1));
    gone.set(true);
    makeAgain();
    world.network().heal();

    assertThatThrownBy(() -> world.await(late)).hasMessageContaining("connection is closed");
    assertThat(stream()).isNotNull();
  }

  @Test
  void aRequestStopsWhenItsNodeIsCutOffThoughNoClosingIsHeard() {
    world.network().isolate(ASKED);
    var late = delete();
    world.runFor(ofSeconds(6));
    world.network().heal();

    assertThatThrownBy(() -> world.await(late)).hasMessageContaining("cut off");
    assertThat(stream()).isNotNull();
  }

  @Test
  void aCommitThatIsHeldUpOnItsWayIsRefusedByTheController() {
    world
        .network()
        .intercept(
            (from, _, method, _) ->
                from.equals(ASKED) && method.equals("metadata.commit")
                    ? ofSeconds(20)
                    : Duration.ZERO);

    var metadata = cluster.context(4).metadata();
    var late =
        cluster
            .services(4)
            .run(
                RequestScopes.Sender.LOCAL,
                () -> metadata.update(tx -> tx.delete(StreamInfo.TABLE, "orders")));
    assertThatThrownBy(() -> world.await(late)).hasMessageContaining("not available");

    world.runFor(ofSeconds(30));
    assertThat(stream()).isNotNull();
  }

  private static boolean isReadBy4(NodeId from, String method) {
    return from.equals(ASKED) && method.equals("metadata.latest");
  }

  @Test
  void aDeletionByIdLeavesALaterStreamOfThatNameAlone() {
    String old = stream().id();
    makeAgain();

    assertThatThrownBy(() -> world.await(delete(old))).hasMessageContaining("made again");
    world.await(delete(stream().id()));
    assertThat(stream()).isNull();
  }

  private CompletableFuture<?> delete() {
    return delete(null);
  }

  private CompletableFuture<?> delete(@Nullable String id) {
    NodeContext node = cluster.context(4);
    var deletion = new StreamRoutes.Deletion("orders", null, id);
    return cluster
        .services(4)
        .run(
            new RequestScopes.Sender(Duration.ZERO, gone::get),
            () -> AuditedCall.call(node, "test", StreamRoutes.DELETE, deletion));
  }

  private void makeAgain() {
    if (stream() != null) {
      world.await(cluster.context(1).streams().delete("orders", false));
    }
    create();
    world.runFor(ofSeconds(2));
  }

  private void create() {
    var stream =
        new Streams.NewStream("orders", 1, StreamInfo.Contents.NO_PERSONAL_DATA, null, 0, 0);
    // Nothing here hosts partitions, so the answer would wait for leaders in vain.
    var _ = cluster.context(1).streams().create(stream);
    world.runUntil(
        "the stream is made",
        () -> cluster.context(1).metadata().image().get(StreamInfo.TABLE, "orders") != null);
  }

  private StreamInfo stream() {
    return world.await(cluster.context(1).metadata().latest()).get(StreamInfo.TABLE, "orders");
  }
}
