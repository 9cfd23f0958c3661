package io.shredlog.imports.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.imports.SourceRoutes;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No grant allows more than the source's ACLs did. */
class AclGrantsTest {
  /**
   * Each line has a permission, a principal, a host, an operation, a type of resource, a type of
   * pattern and a name.
   */
  private static SourceRoutes.Grants map(String... lines) {
    List<AclBinding> acls =
        Stream.of(lines)
            .map(line -> line.split(" ", -1))
            .map(
                word ->
                    new AclBinding(
                        new ResourcePattern(
                            ResourceType.fromString(word[4]),
                            word[6],
                            PatternType.fromString(word[5].toUpperCase(Locale.ROOT))),
                        new AccessControlEntry(
                            word[1],
                            word[2],
                            AclOperation.fromString(word[3]),
                            AclPermissionType.fromString(word[0]))))
            .toList();
    return AclGrants.of(
        acls,
        List.of("shop.a", "shop.b", "logs"),
        user -> user.equals("app") || user.startsWith("CN=app,"),
        reading("shop.b")::equals);
  }

  private static Change reading(String topic) {
    return new Change("app", List.of(Grant.READ, Grant.OPEN), topic, null);
  }

  @Test
  void aPrefixBecomesTheNamesOfTheImportedTopics() {
    var mapped =
        map(
            "allow User:app * read topic prefixed shop.",
            "allow User:app * read group prefixed app-",
            "allow User:app * write topic literal other");

    assertThat(mapped.grants())
        .containsExactlyInAnyOrder(
            reading("shop.a"), reading("shop.b"), new Change("app", null, null, "app-*"));
    assertThat(mapped.notCarried()).isEmpty();
  }

  @Test
  void aDenialForAnyoneOrFromAnyHostTakesOutAllThatItTouches() {
    var mapped =
        map(
            "allow User:app * all topic literal *",
            "deny User:* * write topic literal *",
            "deny User:app 192.0.2.1 all topic prefixed shop",
            "deny User:other * read topic literal logs",
            "allow User:app * read group literal *",
            "deny User:app * read group literal audit");

    assertThat(mapped.grants())
        .containsExactly(reading("logs"), on("logs", Grant.DESCRIBE), on("logs", Grant.MANAGE));
    assertThat(mapped.notCarried())
        .anyMatch(line -> line.contains("read on group *") && line.contains("denies"));
  }

  @ParameterizedTest
  @CsvSource({
    "read, describe, topic",
    "read, describe_configs, topic",
    "write, describe, topic",
    "all, describe, topic",
    "read, delete, group",
    "read, describe, group",
    "write, describe, transactional_id"
  })
  void soDoesADenialOfWhatAGrantImplies(String allowed, String denied, String resource) {
    var mapped =
        map(
            "allow User:app * %s %s literal logs".formatted(allowed, resource),
            "deny User:app * %s %s literal logs".formatted(denied, resource));

    assertThat(mapped.grants()).isEmpty();
    assertThat(mapped.notCarried()).hasSize(1);
  }

  @Test
  void suchAGrantIsNamedIfItsUserHasItAlready() {
    var mapped =
        map(
            "allow User:app * read topic prefixed shop.",
            "deny User:app * describe topic literal *");

    assertThat(mapped.notCarried())
        .filteredOn(line -> line.contains("revoke"))
        .singleElement()
        .asString()
        .contains("on shop.b here");
  }

  @Test
  void everyAclThatIsLeftOutHasALine() {
    String[] acls =
        IntStream.range(0, 15)
            .mapToObj("allow User:CN=app-%d * read topic literal logs"::formatted)
            .toArray(String[]::new);

    assertThat(map(acls).notCarried()).hasSize(15);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CN=app,CN=Users|1",
        "CN=app,O=Shop|0",
        "CN=#z|0",
        "CN=\"\"|0",
        "CN=app,CN=Users,DC=corp|0"
      })
  void aSubjectIsCarriedOnlyIfItsCertificateGoesByAllOfIt(String subject, int grants) {
    var mapped = map("allow User:" + subject + " * read topic literal logs");

    assertThat(mapped.grants()).hasSize(grants).allMatch(grant -> grant.user().equals(subject));
    assertThat(mapped.notCarried()).hasSize(1 - grants);
  }

  private static Change on(String topic, Grant grant) {
    return new Change("app", List.of(grant), topic, null);
  }

  @Test
  void aGrantOfSeveralOperationsNeedsThemAll() {
    var mapped =
        map(
            "allow User:app * describe topic literal *",
            "allow User:app * describe_configs topic literal shop.a",
            "allow User:app 192.0.2.1 describe_configs topic literal shop.b",
            "allow User:app * all topic literal logs",
            "deny User:app * delete topic literal logs",
            "allow User:app * describe group prefixed app-",
            "allow User:app * write transactional_id prefixed app-");

    assertThat(mapped.grants())
        .containsExactlyInAnyOrder(
            on("shop.a", Grant.DESCRIBE),
            reading("logs"),
            on("logs", Grant.WRITE),
            on("logs", Grant.DESCRIBE),
            new Change("app", List.of(Grant.DESCRIBE), null, "app-*"),
            new Change("app", null, null, null, "app-*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "User:* * read topic literal logs", "User:nobody * read topic literal logs",
            "Group:app * read topic literal logs",
        "User:app 192.0.2.1 read topic literal logs", "User:app * read topic literal shop*",
            "User:app * read group literal app*",
        "User:app * delete topic literal logs", "User:app * all cluster literal kafka-cluster"
      })
  void whatNoGrantSaysExactlyIsListed(String acl) {
    assertThat(map("allow " + acl).grants()).isEmpty();
    assertThat(map("allow " + acl).notCarried()).hasSize(1);
  }
}
