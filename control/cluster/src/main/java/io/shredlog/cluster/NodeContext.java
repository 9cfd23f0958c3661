package io.shredlog.cluster;

import io.shredlog.cluster.admin.AdminApi;
import io.shredlog.cluster.health.FitnessWatch;
import io.shredlog.cluster.readers.Consumers;
import io.shredlog.cluster.time.AgreedTime;
import io.shredlog.env.DiskId;
import io.shredlog.env.Env;
import io.shredlog.env.NodeMemory;
import io.shredlog.raft.GroupHost;

/**
 * What each service of a node is started with. By then the metadata lists this node with this disk,
 * and has the placement of the ledger, the key shards and the consumer-group shards.
 */
public record NodeContext(
    Env env,
    NodeInfo self,
    ClusterSettings settings,
    NodeMemory memory,
    GroupHost groups,
    Metadata metadata,
    Hosting hosting,
    Leaders leaders,
    Alarms alarms,
    FitnessWatch fitness,
    AgreedTime time,
    Access access,
    Streams streams,
    Consumers consumers,
    AdminApi admin) {

  /** This node's data folder. */
  public DiskId diskId() {
    return groups.diskId();
  }

  /** The memory that the whole process aims to stay within, heap included. */
  public long memoryBytes() {
    return memory.bytes();
  }
}
