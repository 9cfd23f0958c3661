package io.shredlog.imports.admin;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.env.Words;
import io.shredlog.imports.SourceRoutes;
import io.shredlog.kafka.logins.Certificates;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Turns a source's ACLs into grants that allow nothing more than they did. Topics are granted by
 * name, since a prefix here could cover streams that never were the source's.
 */
final class AclGrants {
  private static final String USER = "User:";

  private static final String NO_SUCH_GRANT = "No grant allows just that. See `shredlog grant`.";

  /** Grants on a stream, for whoever may do all of these to its topic. */
  private record Meaning(List<AclOperation> operations, List<Grant> grants) {}

  private static final List<Meaning> MEANINGS =
      List.of(
          // Whoever read the topic got its personal values.
          new Meaning(List.of(READ), List.of(Grant.READ, Grant.OPEN)),
          new Meaning(List.of(WRITE), List.of(Grant.WRITE)),
          new Meaning(List.of(DESCRIBE, DESCRIBE_CONFIGS), List.of(Grant.DESCRIBE)),
          new Meaning(List.of(CREATE, DELETE, ALTER, ALTER_CONFIGS), List.of(Grant.MANAGE)));

  /**
   * What any grant on a stream allows besides. Without Describe, no client can use a topic, a group
   * or a transactional id at all.
   */
  private static final List<AclOperation> SEEING = List.of(DESCRIBE, DESCRIBE_CONFIGS);

  private final Map<String, List<AclBinding>> allowances;
  private final List<AclBinding> denials;
  private final Collection<String> topics;
  private final Predicate<String> isUser;
  private final Predicate<Change> isHeld;
  private final Set<Change> grants = new LinkedHashSet<>();
  private final Set<String> notCarried = new LinkedHashSet<>();

  private AclGrants(
      Collection<AclBinding> acls,
      Collection<String> topics,
      Predicate<String> isUser,
      Predicate<Change> isHeld) {
    this.allowances =
        acls.stream()
            .filter(AclGrants::allows)
            .collect(Collectors.groupingBy(acl -> acl.entry().principal()));
    this.denials = acls.stream().filter(acl -> !allows(acl)).toList();
    this.topics = topics;
    this.isUser = isUser;
    this.isHeld = isHeld;
  }

  /** For these topics, and for the principals that are users here. */
  static SourceRoutes.Grants of(
      Collection<AclBinding> acls,
      Collection<String> topics,
      Predicate<String> isUser,
      Predicate<Change> isHeld) {
    var mapping = new AclGrants(acls, topics, isUser, isHeld);
    acls.stream()
        .filter(AclGrants::allows)
        .sorted(Comparator.comparing(AclGrants::describe))
        .forEach(mapping::take);
    return new SourceRoutes.Grants(List.copyOf(mapping.grants), List.copyOf(mapping.notCarried));
  }

  private void take(AclBinding acl) {
    ResourceType type = acl.pattern().resourceType();
    List<String> covered =
        topics.stream().filter(topic -> Right.matches(patternOf(acl), topic)).toList();
    if (type == ResourceType.TOPIC && covered.isEmpty()) {
      return;
    }
    String principal = acl.entry().principal();
    String user = principal.startsWith(USER) ? principal.substring(USER.length()) : "";
    if (!Certificates.userOf(user).equals(user)) {
      leaveOut(
          acl,
          "It is for a certificate's whole subject, and a user here goes by its CN alone. See `shredlog grant`.");
    } else if (!isUser.test(user)) {
      leaveOut(
          acl, "No user here has that name. See `shredlog user add`, and then run this again.");
    } else if (!acl.entry().host().equals("*")) {
      leaveOut(acl, "It is for one host, and a grant is for all.");
    } else if (hasStarInName(acl)) {
      leaveOut(acl, "Its * is part of a name, and a grant would take it for a pattern.");
    } else if (type == ResourceType.TOPIC) {
      covered.forEach(topic -> grantOnTopic(acl, user, topic));
    } else if (type == ResourceType.GROUP && includes(acl, READ)) {
      grant(
          acl,
          List.of(READ, DESCRIBE, DELETE),
          patternOf(acl),
          new Change(user, null, null, patternOf(acl)));
    } else if (type == ResourceType.GROUP && includes(acl, DESCRIBE)) {
      grant(
          acl,
          List.of(DESCRIBE),
          patternOf(acl),
          new Change(user, List.of(Grant.DESCRIBE), null, patternOf(acl)));
    } else if (type == ResourceType.TRANSACTIONAL_ID && includes(acl, WRITE)) {
      grant(
          acl,
          List.of(WRITE, DESCRIBE),
          patternOf(acl),
          new Change(user, null, null, null, patternOf(acl)));
    } else {
      leaveOut(acl, NO_SUCH_GRANT);
    }
  }

  private void grantOnTopic(AclBinding acl, String user, String topic) {
    List<Meaning> allowed =
        MEANINGS.stream()
            .filter(
                meaning ->
                    meaning.operations.stream()
                        .allMatch(operation -> isAllowed(acl, operation, topic)))
            .toList();
    List<Meaning> own =
        allowed.stream()
            .filter(
                meaning ->
                    meaning.operations.stream().anyMatch(operation -> includes(acl, operation)))
            .toList();
    own.forEach(
        meaning ->
            grant(
                acl,
                Stream.concat(meaning.operations.stream(), SEEING.stream()).toList(),
                topic,
                new Change(user, meaning.grants, topic, null)));
    // Each of those grants lets its user describe the stream.
    boolean implied =
        !allowed.isEmpty() && (includes(acl, DESCRIBE) || includes(acl, DESCRIBE_CONFIGS));
    if (own.isEmpty() && !implied) {
      leaveOut(acl, NO_SUCH_GRANT);
    }
  }

  /** Whether some ACL allows that one's principal an operation on a topic, from every host. */
  private boolean isAllowed(AclBinding acl, AclOperation operation, String topic) {
    return allowances.getOrDefault(acl.entry().principal(), List.of()).stream()
        .filter(
            other ->
                other.pattern().resourceType() == ResourceType.TOPIC && includes(other, operation))
        .filter(other -> other.entry().host().equals("*") && !hasStarInName(other))
        .anyMatch(other -> Right.matches(patternOf(other), topic));
  }

  private static boolean hasStarInName(AclBinding acl) {
    return acl.pattern().name().contains("*") && !patternOf(acl).equals(Right.EVERYTHING);
  }

  private void grant(
      AclBinding acl, List<AclOperation> operations, String resource, Change change) {
    boolean denied =
        denials.stream()
            .filter(
                denial -> operations.stream().anyMatch(operation -> includes(denial, operation)))
            .filter(denial -> denial.pattern().resourceType() == acl.pattern().resourceType())
            .filter(
                denial ->
                    List.of(acl.entry().principal(), USER + "*")
                        .contains(denial.entry().principal()))
            .anyMatch(
                denial ->
                    Right.matches(patternOf(denial), resource)
                        || Right.matches(resource, patternOf(denial)));
    if (denied) {
      leaveOut(acl, "Another ACL denies some of it, and whatever that touches is left out.");
      if (isHeld.test(change)) {
        leaveOut(
            acl,
            "Yet '%s' has that grant on %s here, perhaps from an earlier run. See `shredlog revoke`."
                .formatted(change.user(), resource));
      }
    } else {
      grants.add(change);
    }
  }

  private void leaveOut(AclBinding acl, String why) {
    notCarried.add(describe(acl) + ": " + why);
  }

  private static boolean allows(AclBinding acl) {
    return acl.entry().permissionType() == AclPermissionType.ALLOW;
  }

  private static boolean includes(AclBinding acl, AclOperation operation) {
    return acl.entry().operation() == operation || acl.entry().operation() == AclOperation.ALL;
  }

  private static String patternOf(AclBinding acl) {
    return acl.pattern().name() + (acl.pattern().patternType() == PatternType.PREFIXED ? "*" : "");
  }

  private static String describe(AclBinding acl) {
    return "%s %s on %s %s"
        .formatted(
            acl.entry().principal(),
            Words.of(acl.entry().operation()),
            Words.of(acl.pattern().resourceType()),
            patternOf(acl));
  }
}
