package io.shredlog.cluster.readers;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.cluster.Access;
import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.Grant;
import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.SimCluster;
import io.shredlog.cluster.StreamInfo;
import io.shredlog.cluster.StreamInfo.Contents;
import io.shredlog.cluster.Streams.NewStream;
import io.shredlog.cluster.Tallies;
import io.shredlog.cluster.readers.ConsumerInfo.Reads;
import io.shredlog.cluster.readers.Consumers.Refused;
import io.shredlog.cluster.readers.Consumers.View;
import io.shredlog.cluster.streams.ConsumerRouter;
import io.shredlog.cluster.streams.ConsumerRoutes;
import io.shredlog.cluster.streams.ConsumerRoutes.Declaration;
import io.shredlog.cluster.streams.ConsumerRoutes.Declarations;
import io.shredlog.cluster.streams.MetadataBudget;
import io.shredlog.envsim.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumersTest {
  private final SimWorld world = new SimWorld(1);
  private final NodeContext node = new SimCluster<>(world, Tallies::new).context(1);
  private final StreamInfo plain =
      world.await(node.streams().create(new NewStream("s", 1, Contents.PLAINTEXT, null, 0, 0)));
  private final StreamInfo migrating = plain.migratingTo("policy");

  private void declare(Declaration... declarations) {
    world.await(
        node.admin().call("a", ConsumerRoutes.APPLY, new Declarations(List.of(declarations))));
  }

  private void move(String name) {
    String key = ConsumerInfo.keyOf(plain.id(), name);
    world.await(
        node.metadata()
            .update(
                tx -> tx.put(ConsumerInfo.TABLE, key, tx.get(ConsumerInfo.TABLE, key).movedTo(1))));
  }

  private Consumers secure(Grant... granted) {
    Access access = (_, grant, _) -> List.of(granted).contains(grant);
    return new ConsumerRouter(
        node.env().threads().controlLoop(),
        node.metadata(),
        node.streams(),
        node.alarms(),
        access,
        true,
        MetadataBudget.ofMemory(node.memoryBytes()));
  }

  @Test
  void whoeverFetchesBecomesKnown() {
    node.consumers().route("stranger", plain);
    world.runFor(ofSeconds(1));

    assertThat(ConsumerInfo.of(node.metadata().image(), plain))
        .singleElement()
        .matches(c -> c.name().equals("stranger") && !c.declared() && !c.moved(migrating));
  }

  @Test
  void aNewNameThatLooksLikeAKnownOneIsDeclaredOnlyIfItIsMeant() {
    world.await(node.streams().create(new NewStream("t", 1, Contents.PLAINTEXT, null, 0, 0)));
    node.consumers().route("caf\u00e9-lake", plain);
    world.runFor(ofSeconds(1));

    for (String name :
        List.of(
            "Caf\u00e9-lake",
            "caf\u00e9-lake\u00a0",
            " caf\u00e9-lake",
            "cafe\u0301-lake",
            "caf\u00e9\u2013lake",
            "caf\u00e9-\u200blake")) {
      for (String stream : List.of("s", "t")) {
        assertThatThrownBy(() -> declare(new Declaration(name, stream, Reads.SEALED, null, null)))
            .hasMessageContaining("looks like 'caf\u00e9-lake'");
      }
    }
    assertThatThrownBy(() -> declare(new Declaration("\ufeffnew", "s", Reads.SEALED, null, null)))
        .hasMessageContaining("'<U+FEFF>new' has a character that can't be seen");

    var meant = new Declaration("Caf\u00e9-lake", "s", Reads.SEALED, null, null);
    declare(meant.withNameMeant());
    declare(meant, new Declaration("caf\u00e9-lake", "t", Reads.SEALED, null, null));
    assertThat(ConsumerInfo.of(node.metadata().image(), plain)).hasSize(2);
  }

  @Test
  void aSealedConsumerSeesNoChangeUntilItsOwnCutoverOrRetirement() {
    declare(
        new Declaration("a", "s", Reads.SEALED, null, null),
        new Declaration("asleep", "s", Reads.SEALED, null, null));
    move("a");

    assertThat(node.consumers().route("a", migrating))
        .isEqualTo(new View(1, true, List.of(), true));
    assertThat(node.consumers().route("asleep", migrating))
        .isEqualTo(new View(0, false, List.of(), true));
    assertThat(node.consumers().route("asleep", migrating.retired()))
        .isEqualTo(new View(1, true, List.of(), true));
  }

  @Test
  void aSecureClusterRefusesTheUndeclaredAndTheUngrantedWithAnAlarm() {
    StreamInfo sealed = migrating.retired();
    declare(new Declaration("open", "s", Reads.OPEN, null, null));

    assertThat(secure(Grant.READ, Grant.OPEN).route("stranger", sealed))
        .isInstanceOf(Refused.class);
    assertThat(secure(Grant.OPEN).route("open", sealed)).isInstanceOf(Refused.class);
    assertThat(secure(Grant.READ).route("open", sealed)).isInstanceOf(Refused.class);
    assertThat(secure(Grant.READ, Grant.OPEN).route("open", sealed))
        .isEqualTo(new View(1, false, List.of(), false));
    assertThat(world.await(node.alarms().list()))
        .extracting(Alarm::consumer)
        .containsExactly("open", "stranger");
    assertThat(alarms()).containsOnly("consumer-refused");

    world.runFor(Duration.ofSeconds(31));
    assertThat(alarms()).isEmpty();
  }

  @Test
  void oneMisspeltTypeRefusesTheWholeList() {
    world.await(node.metadata().update(tx -> tx.put(StreamInfo.TABLE, "s", migrating)));

    assertThatThrownBy(
            () ->
                declare(
                    new Declaration("good", "s", Reads.OPEN, List.of("order"), null),
                    new Declaration("bad", "s", Reads.OPEN, List.of("ordre"), null)))
        .hasMessageContainingAll("bad", "ordre", "order, refund");
    assertThat(ConsumerInfo.of(world.await(node.metadata().latest()), plain)).isEmpty();
  }

  @Test
  void typesNeedAStart() {
    var filtered =
        new Declaration("a", "s", Reads.OPEN, List.of("order"), null, null, null, null, null, null);

    assertThatThrownBy(() -> declare(filtered)).hasMessageContainingAll("'a'", "--start latest");
    assertThat(ConsumerInfo.of(world.await(node.metadata().latest()), plain)).isEmpty();
  }

  private List<String> alarms() {
    return world.await(node.alarms().list()).stream().map(Alarm::kind).toList();
  }

  private boolean isRecordedWhenSeen(String consumer) {
    node.consumers().seen(consumer, plain);
    world.runFor(Duration.ofMillis(1500));
    String key = ConsumerInfo.keyOf(plain.id(), consumer);
    return node.metadata().image().get(ConsumerInfo.TABLE, key) != null;
  }

  @Test
  void aConsumerThatCannotBeRecordedRaisesAnAlarmUntilAnotherIsRemoved() {
    for (int thousand = 0; thousand < 20; thousand++) {
      for (int n = 0; n < 1000; n++) {
        node.consumers().seen(thousand + "-" + n, plain);
      }
      assertThat(isRecordedWhenSeen(thousand + "-999")).isTrue();
    }
    assertThat(isRecordedWhenSeen("late")).isFalse();
    assertThat(alarms()).containsExactly("too-many-consumers");

    String first = ConsumerInfo.keyOf(plain.id(), "0-0");
    world.await(node.metadata().update(tx -> tx.delete(ConsumerInfo.TABLE, first)));
    assertThat(isRecordedWhenSeen("late")).isTrue();
    world.runFor(Duration.ofSeconds(31));
    assertThat(alarms()).isEmpty();
  }
}
