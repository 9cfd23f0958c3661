package io.shredlog.imports;

import io.shredlog.cluster.Grant;
import io.shredlog.cluster.Objections;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.UserRoutes.Change;
import io.shredlog.env.Words;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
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

  private final List<AclBinding> denials;
  private final Collection<String> topics;
  private final Predicate<String> isUser;
  private final Set<Change> grants = new LinkedHashSet<>();
  private final Objections left = new Objections();

  private AclGrants(
      Collection<AclBinding> acls, Collection<String> topics, Predicate<String> isUser) {
    this.denials = acls.stream().filter(acl -> !allows(acl)).toList();
    this.topics = topics;
    this.isUser = isUser;
  }

  /** For these topics, and for the principals that are users here. */
  static SourceRoutes.Grants of(
      Collection<AclBinding> acls, Collection<String> topics, Predicate<String> isUser) {
    var mapping = new AclGrants(acls, topics, isUser);
    acls.stream()
        .filter(AclGrants::allows)
        .sorted(Comparator.comparing(AclGrants::describe))
        .forEach(mapping::take);
    return new SourceRoutes.Grants(List.copyOf(mapping.grants), mapping.left.lines());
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
    AclOperation operation = acl.entry().operation();
    if (!isUser.test(user)) {
      left.add(
          describe(acl),
          "No user here has that name. See `shredlog user add`, and then run this again.");
    } else if (!acl.entry().host().equals("*")) {
      left.add(describe(acl), "It is for one host, and a grant is for all.");
    } else if (acl.pattern().name().contains("*") && !patternOf(acl).equals(Right.EVERYTHING)) {
      left.add(describe(acl), "Its * is part of a name, and a grant would take it for a pattern.");
    } else if (type == ResourceType.GROUP && includes(acl, AclOperation.READ)) {
      grant(acl, AclOperation.READ, patternOf(acl), new Change(user, null, null, patternOf(acl)));
    } else if (type == ResourceType.TOPIC
        && (includes(acl, AclOperation.READ) || includes(acl, AclOperation.WRITE))) {
      for (String topic : covered) {
        // Whoever read the topic got its personal values.
        grant(
            acl,
            AclOperation.READ,
            topic,
            new Change(user, List.of(Grant.READ, Grant.OPEN), topic, null));
        grant(acl, AclOperation.WRITE, topic, new Change(user, List.of(Grant.WRITE), topic, null));
      }
      if (operation == AclOperation.ALL) {
        left.add(describe(acl), "Only reading and writing are carried over.");
      }
    } else {
      left.add(describe(acl), "No grant allows just that. See `shredlog grant`.");
    }
  }

  private void grant(AclBinding acl, AclOperation operation, String resource, Change change) {
    if (!includes(acl, operation)) {
      return;
    }
    boolean denied =
        denials.stream()
            .filter(
                denial ->
                    includes(denial, operation)
                        && denial.pattern().resourceType() == acl.pattern().resourceType())
            .filter(
                denial ->
                    List.of(acl.entry().principal(), USER + "*")
                        .contains(denial.entry().principal()))
            .anyMatch(
                denial ->
                    Right.matches(patternOf(denial), resource)
                        || Right.matches(resource, patternOf(denial)));
    if (denied) {
      left.add(
          describe(acl), "Another ACL denies some of it, and whatever that touches is left out.");
    } else {
      grants.add(change);
    }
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
