package io.shredlog.kafka;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.ResourceType.CLUSTER;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.apache.kafka.common.resource.ResourceType.TRANSACTIONAL_ID;

import io.shredlog.cluster.NodeContext;
import io.shredlog.cluster.access.Right;
import io.shredlog.cluster.access.User;
import io.shredlog.kafka.wire.Api;
import io.shredlog.kafka.wire.Request;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Lists users' grants as the ACLs that would allow the same in Kafka. */
record AclsApi(NodeContext node, Guard guard) {
  Api<?> api() {
    return Api.immediate(ApiKeys.DESCRIBE_ACLS, 1, 3, DescribeAclsRequest.class, this::describe)
        .whenRecent(node.metadata());
  }

  private ApiMessage describe(Request<DescribeAclsRequest> request) {
    if (!node.settings().secure()) {
      return request.refuse(Errors.SECURITY_DISABLED);
    }
    if (!guard.maySeeCluster(request)) {
      return request.refuse(guard.denial(Errors.CLUSTER_AUTHORIZATION_FAILED));
    }
    List<AclBinding> matching =
        node.metadata().image().all(User.TABLE).stream()
            .filter(user -> !user.isGroup())
            .flatMap(AclsApi::aclsOf)
            .distinct()
            .filter(request.body().filter()::matches)
            .toList();
    return new DescribeAclsResponseData()
        .setResources(DescribeAclsResponse.aclsResources(matching));
  }

  private static Stream<AclBinding> aclsOf(User user) {
    return Stream.of(
            user.rights().stream().flatMap(right -> aclsOf(user, right)),
            Stream.concat(Stream.of(user.name()), user.groups().stream())
                .flatMap(group -> allow(user, GROUP, group, READ, DELETE)),
            Stream.of(user.name(), Right.EVERYTHING)
                .filter(user::mayTransactAs)
                .flatMap(id -> allow(user, TRANSACTIONAL_ID, id, WRITE)))
        .flatMap(acls -> acls);
  }

  private static Stream<AclBinding> aclsOf(User user, Right right) {
    String pattern = right.stream();
    return switch (right.grant()) {
      case READ -> allow(user, TOPIC, pattern, READ, DESCRIBE_CONFIGS);
      case WRITE -> allow(user, TOPIC, pattern, WRITE, DESCRIBE_CONFIGS);

      case TRANSACT -> allow(user, TRANSACTIONAL_ID, pattern, WRITE);
      case MANAGE -> managing(user, pattern);
      case ADMIN ->
          Stream.concat(
              managing(user, pattern),
              allow(user, CLUSTER, Resource.CLUSTER_NAME, CREATE, DESCRIBE, DESCRIBE_CONFIGS));
      case DESCRIBE -> describing(user, pattern);
      // Kafka has no operation for the others.
      default -> Stream.empty();
    };
  }

  private static Stream<AclBinding> managing(User user, String pattern) {
    return allow(user, TOPIC, pattern, CREATE, DELETE, ALTER, ALTER_CONFIGS);
  }

  private static Stream<AclBinding> describing(User user, String pattern) {
    if (pattern.startsWith(Right.GROUPS)) {
      return allow(user, GROUP, pattern.substring(Right.GROUPS.length()), DESCRIBE);
    }
    Stream<AclBinding> topics = allow(user, TOPIC, pattern, DESCRIBE, DESCRIBE_CONFIGS);
    return pattern.equals(Right.EVERYTHING)
        ? Stream.of(
                topics,
                allow(user, GROUP, pattern, DESCRIBE),
                allow(user, CLUSTER, Resource.CLUSTER_NAME, DESCRIBE, DESCRIBE_CONFIGS))
            .flatMap(acls -> acls)
        : topics;
  }

  private static Stream<AclBinding> allow(
      User user, ResourceType type, String pattern, AclOperation... operations) {
    var resource =
        pattern.length() > 1 && pattern.endsWith("*")
            ? new ResourcePattern(
                type, pattern.substring(0, pattern.length() - 1), PatternType.PREFIXED)
            : new ResourcePattern(type, pattern, PatternType.LITERAL);
    return Stream.of(operations)
        .map(
            operation ->
                new AccessControlEntry(
                    "User:" + user.name(), "*", operation, AclPermissionType.ALLOW))
        .map(entry -> new AclBinding(resource, entry));
  }
}
