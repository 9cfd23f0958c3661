package io.shredlog.cluster;

import io.shredlog.raft.GroupId;
import java.util.Optional;

/** The kinds of Raft group, and how each is named. */
public enum GroupKind {
  CONTROLLER("controller", Role.CONTROLLER),
  AUDIT("audit", Role.CONTROLLER),
  LEDGER("ledger", Role.KEEPER),
  KEY_SHARD("keys", Role.KEY_SHARD),
  GROUP_SHARD("groups", Role.LOG),
  PARTITION("stream", Role.LOG),
  TRANSACTION_SHARD("txns", Role.LOG);

  private final String prefix;
  private final Role role;

  GroupKind(String prefix, Role role) {
    this.prefix = prefix;
    this.role = role;
  }

  /** The role of the nodes that host groups of this kind. */
  public Role role() {
    return role;
  }

  /** The numbered group of this kind. The controller and the ledger are number 0. */
  public GroupId group(int number) {
    return new GroupId(prefix + "-" + number);
  }

  public boolean has(GroupId group) {
    return group.name().startsWith(prefix + "-");
  }

  /** The group of a stream's partition. */
  public static GroupId partition(String streamId, int number) {
    return new GroupId(partitionPrefix(streamId) + number);
  }

  /** The id of the stream that a group is a partition of, if it is one. */
  public static Optional<String> streamOf(GroupId group) {
    String name = group.name();
    String start = PARTITION.prefix + "-";
    int end = name.lastIndexOf('-');
    return name.startsWith(start) && end > start.length()
        ? Optional.of(name.substring(start.length(), end))
        : Optional.empty();
  }

  static String partitionPrefix(String streamId) {
    return PARTITION.prefix + "-" + streamId + "-";
  }
}
