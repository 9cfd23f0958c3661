# Elections for thousands of partitions

## The problem

A stream of 5,000 partitions on three nodes started a storm of elections, and at 8,000 the controller lost its leader too. We repeated the first on
4 cores shared by the whole local cluster. Half a minute after `stream create` returned, 3,395 groups had no leader. All 64 disk threads of the node that we sampled were
each saving one vote, which takes two syncs. A ballot lasts 1.4 s at most, so votes came too late, and each failure queued more of them.
That run did settle in the end, in terms as high as 14.

## The choice

| change | why |
|---|---|
| At most 256 elections a node, taken in turn | An election that starts can finish. Second tries get half of the places, so groups with no majority can't starve the rest. |
| A random rest after two lost elections | It applies to elections and not to polls, so a group that was merely cut off still recovers at once. |
| One file for all partitions' votes | A batch of any size costs two syncs. |
| Replicas open 16 at a time, control groups first | Thousands of openings had filled the queue in which the controller's syncs wait. |
| A capacity for each node | See below. |

We thought of appending votes to the shared journal. A bad last record there may be either torn or damaged, and a vote needs to know which. A file that
is replaced whole has no such doubt. At 5,000 partitions it is 494 KB. Its loss makes every partition on the node catch up before it votes again, so control groups keep their own files.

## Results

These are single runs, on the same 4 cores.

| 5,000 partitions on three nodes | before | after |
|---|---|---|
| Every group is led, counted from when `stream create` returns after 12 s | Not after 30 s | Within 11 s |
| Elections of control groups meanwhile | Not counted | None |
| Every group is led again after a node is killed under load | | Within 6 s |
| All three are killed: `local start` returns, and every group is led | | 24 s, and 4 s later |
| Streams of 5,001 and 10,000 | Accepted | Refused in under 1 s |

## What still binds

We expected the syncs to be the whole problem. But with 5,000 idle replicas the Raft thread is about 75% busy with ticks and heartbeats, in a flat profile,
and the median append takes 83 ms. A crowded local cluster runs that code without the optimising compiler. Each replica also keeps two files open, so 10,000
would have passed that machine's limit of 20,000. Hence the capacity of 5,000. Letting idle groups stop their heartbeats would raise it, and is not built.
