package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shredlog.acceptance.Clusters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What {@code stream import --acls} lets a source's applications do on a secure cluster. */
class ImportedAclsTest extends Importing {
  @BeforeAll
  static void start() throws Exception {
    startWith(Clusters.start("--secure"));
  }

  @Test
  void aReaderIsServedAfterTheMigrationAndItsOwnDeclarationStays() throws Exception {
    var acls = List.of(allow("ANONYMOUS", AclOperation.ALL), allow("app", AclOperation.READ));
    source.createAcls(acls).all().get();
    create("orders", 1);
    write(kafka.account("w"), "orders", 0, 20);
    var app = addUser("app");
    Path policies = Files.createTempDirectory(cluster.scratch(), "policies");
    Files.copy(policy, policies.resolve("orders.yaml"));

    importWithAcls("orders");
    awaitCaughtUp("orders");
    shredlog.run("migrate", "run", "--match", "orders", "--policies", policies, "--yes");

    assertThat(read(app, "orders", 1, 20)).isEqualTo(read(kafka.account("r"), "orders", 1, 20));
    shredlog.run("consumer", "set", "app", "--stream", "orders", "--reads", "sealed");
    var declared = shredlog.json("consumer", "list", "--stream", "orders");
    importWithAcls("orders");
    assertThat(shredlog.json("consumer", "list", "--stream", "orders")).isEqualTo(declared);
  }

  @Test
  void aTransactionalProducerKeepsItsIdAndNoOther() throws Exception {
    var entry =
        new AccessControlEntry("User:payer", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var own =
        new AccessControlEntry("User:ANONYMOUS", "*", AclOperation.ALL, AclPermissionType.ALLOW);
    var topic = new ResourcePattern(ResourceType.TOPIC, "payments", PatternType.LITERAL);
    var ids = new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "pay-", PatternType.PREFIXED);
    source
        .createAcls(
            List.of(
                new AclBinding(topic, own),
                new AclBinding(topic, entry),
                new AclBinding(ids, entry)))
        .all()
        .get();
    create("payments", 1);
    var payer = addUser("payer");

    importWithAcls("payments");
    shredlog.run("stream", "promote", "payments", "--yes");

    try (var allowed = payer.producer("transactional.id=pay-1");
        var other = payer.producer("transactional.id=audit-1")) {
      allowed.initTransactions();
      transact(allowed, "payments", 3, true);
      assertThatThrownBy(other::initTransactions)
          .isInstanceOf(TransactionalIdAuthorizationException.class);
    }
    assertThat(read(payer, "payments", 1, 3)).hasSize(3);
  }

  @Test
  void aLaterRunGivesBackNothingThatWasTakenAway() throws Exception {
    var acls = new ArrayList<AclBinding>();
    for (var type :
        List.of(ResourceType.TOPIC, ResourceType.GROUP, ResourceType.TRANSACTIONAL_ID)) {
      for (String user : List.of("User:ANONYMOUS", "User:billing")) {
        acls.add(
            new AclBinding(
                new ResourcePattern(type, "r.", PatternType.PREFIXED),
                new AccessControlEntry(user, "*", AclOperation.ALL, AclPermissionType.ALLOW)));
      }
    }
    source.createAcls(acls).all().get();
    create("r.revoked", 1);
    create("r.undeclared", 1);
    addUser("billing");
    importWithAcls("r.*");
    shredlog.run("revoke", "billing", "open", "--stream", "r.revoked");
    shredlog.run("revoke", "billing", "--group", "r.*");
    shredlog.run("revoke", "billing", "--transactional-id", "r.*");
    shredlog.run("consumer", "remove", "billing", "--stream", "r.undeclared");
    var users = shredlog.json("user", "list");

    importWithAcls("r.*");

    assertThat(shredlog.json("user", "list")).isEqualTo(users);
    create("r.later", 1);
    importWithAcls("r.*");
    assertThat(shredlog.json("consumer", "list").findValuesAsString("stream"))
        .contains("r.later")
        .doesNotContain("r.undeclared");
  }

  @Test
  void aTopicThatWasLeftOutGivesNoRightToItsName() throws Exception {
    var topics = new ResourcePattern(ResourceType.TOPIC, "s.", PatternType.PREFIXED);
    for (String user : List.of("User:ANONYMOUS", "User:shop")) {
      var entry = new AccessControlEntry(user, "*", AclOperation.ALL, AclPermissionType.ALLOW);
      source.createAcls(List.of(new AclBinding(topics, entry))).all().get();
    }
    for (String topic : List.of("s.taken", "s.out.own", "s.out.unmade")) {
      create(topic, 1);
    }
    shredlog.run("stream", "create", "s.out.own", "--no-personal-data");
    addUser("shop");
    String from = kafka.account("").bootstrap();
    shredlog.run("stream", "import", "--from", from, "--match", "s.*", "--match", "!s.out.*");

    importWithAcls("s.*");

    assertThat(shredlog.json("user", "list").toString())
        .contains("s.taken")
        .doesNotContain("s.out");
  }

  private static Account addUser(String name) {
    String password = shredlog.json("user", "add", name).get("password").asString();
    return Account.on(cluster, name)
        .withPassword(password, cluster.folder().resolve("config/authority.pem"));
  }

  private static void importWithAcls(String topic) {
    String from = kafka.account("").bootstrap();
    shredlog.run("stream", "import", "--from", from, "--match", topic, "--acls");
  }

  private static AclBinding allow(String user, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "orders", PatternType.LITERAL),
        new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW));
  }
}
