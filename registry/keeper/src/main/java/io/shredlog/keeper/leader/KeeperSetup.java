package io.shredlog.keeper.leader;

import io.shredlog.cluster.Alarm;
import io.shredlog.cluster.NodeInfo;
import io.shredlog.env.Env;
import io.shredlog.env.Loop;
import io.shredlog.env.NodeId;
import io.shredlog.env.Release;
import io.shredlog.keeper.custody.ShareHolder;
import io.shredlog.raft.GroupHost;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a keeper needs from its node.
 *
 * @param loop the ledger's own, where a long task holds up no replication
 * @param cluster the cluster that owns the registry, if this keeper comes to found it
 * @param intended the nodes that should be the keepers, as far as this node knows
 * @param names of any node, even a keeper that is being replaced
 * @param time by which the leader dates commands, in milliseconds since the epoch
 * @param inUse the release to which the keepers' own cluster has switched
 */
public record KeeperSetup(
    Env env,
    Loop loop,
    GroupHost host,
    String cluster,
    int shards,
    long memoryBytes,
    LongSupplier time,
    Supplier<Release> inUse,
    BooleanSupplier hasSpareRoom,
    Supplier<List<NodeInfo>> intended,
    Function<NodeId, String> names,
    ShareHolder custodian,
    Consumer<Alarm> alarms) {}
