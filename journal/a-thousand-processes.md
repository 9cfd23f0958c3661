# The whole job on 1,000 node processes

## The question

The simulator runs 1,000 nodes, but charges nothing for a packet, a handshake or a queue. Is every answer right over real sockets, and is any node a hub?

One machine can't say: 1,000 JVMs need well over a terabyte of memory. On one-core machines a log node under load took 0.3 of a core, and its network about as much.
So the run has 984 log nodes, twelve to an eight-core machine, beside nine key shards, four keepers and three controllers on machines of their own. It migrates 100 million events, with a storm.

## Hubs taken out first

A survey of release 0.3.0 in the simulator, by a model, found these at 1,000 nodes. `bb42107a` has the changes.

| hub | in 0.3.0 | now |
|---|---|---|
| Each `sealed` cutover asked every log node whether it had the change | 210,000 messages on one node for 100 of them | The relays pass on what their nodes have told them, and only the rest are asked. At 128 nodes, 300 cutovers cost the busiest log node 23,358 messages, not 81,902. |
| Three duties on every node asked the controller each second who is silent | 6,000 messages a second | A node asks less often the further it is from standing in, down to once in 10 s. So if the first hundred log nodes all die, a stand-in starts up to 10 s later. |
| Every node began by asking the same log nodes whether grants are continuous | 1,319 connections on one | Each starts from its own id. |
| A stage's first surveys were 10 ms apart | 44,000 messages in half a second | They rest 0.2 ms for each partition. |

An image also keeps its list of each role's nodes. Only the first change was measured by itself.

## The answer

**Every answer was right. One gate was missed, and there is still a hub.** The table has the figures of the one run, at `38c3cb4f`.

| | |
|---|---|
| Seconds: backfill and audit + cutover + retirement | 46 + 0.9 + 5.9 |
| **Events a second** | **1,902,000**, or 2,500 for each of 760 server cores |
| Append p50; p99 | 56; 457 ms |
| Tail lag p99 | 860 ms |
| A storm of 70,000 erasures | 10.4 s |
| Median erasure under load | 811 ms |

| role | cores used, median and most | sockets, median and most |
|---|---|---|
| Log node | 0.39; 0.53 | 260; 3,130 |
| Key shard | 1.3; 1.5 | 3,243; 3,706 |
| Keeper | 0.64; 0.82 | 3,312; 4,240 |
| Controller | 0.27; 0.83 | 1,642; 4,184 |

**A consumer group's coordinator is the hub.** The three replicas of one group shard had 2,200 to 3,100 sockets, and the one that we looked at had dialled all 999 other nodes. It was found slow, and lost and regained its leaderships several times.
By the code, every node with a replica of the stream asks for its groups' commits every 2 s (`RecentCommits`), which fits the 8 s that its coordinator and bulk network threads used. The simulator has no group shards, so it couldn't show this.
The cure would be to pass the commits down the relay tree, or to judge stalls at the coordinator. It accounts for only some of the 130 retried appends. Most refusals were `NOT_LEADER_OR_FOLLOWER`, and we haven't traced the rest.

The node that answered the admin API had 1,882 sockets, since a status asks every partition. The other relays had up to 600.

**The keepers' work grows with the cluster.** A follower used 0.15 of a core at 12 log nodes, 0.3 at 99 and 0.6 here, where each node had a seventeenth of the appends. Nearly all of it is in the threads that answer calls, so it is probably the nodes' clock checks.

The median node had its last range after 31 s, and all but four by 40 s. Compiling took 4.2 s of a log node's 20, more than its background work.

## What it didn't show

Each node had 10 appends a second and six consumers, against the curve's 170 and 30, so this is no point on the curve. There were no faults. Twelve nodes on one machine also share its spare cores, which hides [stragglers](what-the-backfill-waits-for.md).
