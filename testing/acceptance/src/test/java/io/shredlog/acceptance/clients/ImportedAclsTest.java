package io.shredlog.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.acceptance.Clusters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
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
    String password = shredlog.json("user", "add", "app").get("password").asString();
    var app =
        Account.on(cluster, "app")
            .withPassword(password, cluster.folder().resolve("config/authority.pem"));
    Path policies = Files.createTempDirectory(cluster.scratch(), "policies");
    Files.copy(policy, policies.resolve("orders.yaml"));

    importWithAcls();
    awaitCaughtUp("orders");
    shredlog.run("migrate", "run", "--match", "*", "--policies", policies, "--yes");

    assertThat(read(app, "orders", 1, 20)).isEqualTo(read(kafka.account("r"), "orders", 1, 20));
    shredlog.run("consumer", "set", "app", "--stream", "orders", "--reads", "sealed");
    var declared = shredlog.json("consumer", "list", "--stream", "orders");
    importWithAcls();
    assertThat(shredlog.json("consumer", "list", "--stream", "orders")).isEqualTo(declared);
  }

  private static void importWithAcls() {
    String from = kafka.account("").bootstrap();
    shredlog.run("stream", "import", "--from", from, "--match", "*", "--acls");
  }

  private static AclBinding allow(String user, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "orders", PatternType.LITERAL),
        new AccessControlEntry("User:" + user, "*", operation, AclPermissionType.ALLOW));
  }
}
