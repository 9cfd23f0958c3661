package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Relay;
import java.net.URI;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Sources that share a cluster id, and logins that share a source. */
class SeveralSourcesTest extends ImportingByPattern {
  @Test
  void aSourceDoesNotSpeakForAnotherThatHasItsId() throws Exception {
    String id = source.describeCluster().clusterId().get();
    try (var twin = new ApacheKafka(id, cluster.scratch(), 1);
        var admin = twin.account("admin").admin()) {
      fill("a.shop.orders");
      ApacheKafka.create(admin, new NewTopic("a.pay.orders", 1, (short) 1));
      importing("a.shop.*").orThrow();
      shredlog.run(
          "stream", "import", "--match", "a.pay.*", "--from", twin.account("").bootstrap());

      assertThat(status("a.shop.orders").path("from").asString()).isEqualTo(kafka.securedAddress());
      fill("a.shop.later");
      awaitChecked("a.shop.later", 50);
      promoting("a.*").orThrow();
      deleteAt(admin, "a.pay.orders");
      assertThat(finishing("a.*").text()).contains("a.shop.orders: The source still has");

      ApacheKafka.create(admin, new NewTopic("a.pay.late", 1, (short) 1));
      awaitNotImported("a.pay.late");
      awaitFinish("a.pay.*");
      assertThat(shredlog.run("copy", "list").out())
          .contains("topic 'a.shop.orders'")
          .doesNotContain("topic 'a.pay.orders'");
    }
  }

  @Test
  void aLoginReplacesNoOtherWhoseTopicsItCannotRead() throws Exception {
    fill("b.shop.orders", "b.pay.orders");
    ApacheKafka.deny(source, ResourceType.TOPIC, "b.shop.orders", AclOperation.READ);
    String open = kafka.account("").bootstrap();
    shredlog.run(
        "stream",
        "import",
        "--match",
        "b.*",
        "--from",
        open,
        "--policies",
        policiesFor("b.shop.orders", "b.pay.orders"));
    fill("b.pay.held");

    importing("b.pay.*").orThrow();

    assertThat(status("b.shop.orders").path("from").asString()).isEqualTo(open);
    assertThat(status("b.pay.orders").path("from").asString()).isEqualTo(kafka.securedAddress());
    for (String topic : List.of("b.shop.orders", "b.pay.orders")) {
      write(kafka.account("w"), topic, 0, 1);
      awaitChecked(topic, 51);
    }
    assertThat(streams()).doesNotContain("b.pay.held");
  }

  @Test
  void aStrangerAtTheOldAddressIsNoClone() throws Exception {
    fill("rehoused");
    String from = kafka.account("").bootstrap();
    try (var stranger = new ApacheKafka(cluster.scratch(), 1);
        var old = new Relay("tcp://" + from)) {
      shredlog.run("stream", "import", "rehoused", "--from", URI.create(old.url()).getAuthority());
      awaitChecked("rehoused", 50);
      old.redirect("tcp://" + stranger.account("").bootstrap());

      shredlog.run("stream", "import", "rehoused", "--from", from);

      assertThat(status("rehoused").path("from").asString()).isEqualTo(from);
      shredlog.run("stream", "delete", "rehoused", "--yes");
    }
  }

  @Test
  void aCloneOfItsDisksIsNotANewAddressWhileTheSourceRuns() throws Exception {
    fill("c.shop", "c.pay");
    importing("c.shop*").orThrow();
    try (var clone =
        new ApacheKafka(source.describeCluster().clusterId().get(), cluster.scratch(), 1)) {
      clone.restore(kafka.image());
      write(clone.account("w"), "c.pay", 0, 1);
      String from = clone.account("").bootstrap();

      shredlog.run("stream", "import", "--match", "c.pay*", "--from", from);

      assertThat(status("c.shop").path("from").asString()).isEqualTo(kafka.securedAddress());
      awaitChecked("c.pay", 51);
      assertThat(
              List.of(
                  shredlog.attempt("stream", "import", "--match", "c.shop*", "--from", from),
                  shredlog.attempt("stream", "import", "c.shop", "--from", from)))
          .allSatisfy(refused -> assertThat(refused.text()).contains("still runs at"));
      shredlog.run("stream", "import", "cloned", "--topic", "c.shop", "--from", from);
      awaitChecked("cloned", 50);
      List.of("cloned", "c.pay").forEach(name -> shredlog.run("stream", "delete", name, "--yes"));
    }
  }
}
