# What the backfill waits for on 99 machines

## The question

Release 0.1.0's backfill took 31 s on 12 one-core log nodes and 46 s on 99, with the same work for each node and only 8% more CPU an event. What does it wait for?

The guess is the slowest machines: a range can move only among its three replicas. If so, most nodes finish long before the last, and letting them take ranges cures it.
If instead all nodes finish together and none is busy, they wait for something that they share, such as the key shards.

One machine can't say. It lacks 99 cores, and its processes all run at one speed. So the run is [the curve](first-release-at-scale.md#the-curve) at 12 and 99 machines,
with each node's finishing time and its CPU by thread.

## The answer

**It waits for the few machines that the live load has already filled.** The median node has its last range after about a minute, at either size. The clock is set by the last one in a hundred.

| | 12, before | 99, before | 99, after | other 99, before | other 99, after |
|---|---|---|---|---|---|
| **The whole clock, seconds** | **108** | **230** | **108** | **313** | **210** |
| Backfill and audit | 104 | 222 | 98 | 300 | 197 |
| 90% and 99% verified after | | 65; 78 | 66; 79 | 70; 129 | 65; 131 |
| Last range on the first, median and last node | 40; 50; 93 | 36; 57; 216 | 34; 58; 77 | 25; 59; 242 | 19; 56; 156 |
| Ranges sealed by a lender | | 0 | 97 | 0 | 97 |
| Gates missed | None | Not judged | `no_append_refused`: 508 retries | Not judged | `no_append_refused`: 162 retries |

The run of 12 is `62bd897b`. "Before" at 99 is `c77425d8`, and "after" adds `bb42107a` ([hubs](a-thousand-processes.md)) and `4157a8a2` (below). Each pair had the same machines. "After" ran first in one pair, and second in the other.
That is two runs of each, not three, and no change was timed by itself. We stopped both "before" runs during their final checks, so their answers weren't fully checked. Their producers retried too.

Beside the log nodes were three key-shard machines of four cores, four keepers of two, three controllers of one or two, and three for clients of six or eight. At 99 the shards' machines were 42 to 59% busy in the first "after" run, and the clients' about half.

At 12, a log node's process used 0.3 of its core for the live load alone, and never got much over 0.6, since the network's tunnel takes the rest. Two machines were 100% busy throughout. Their background threads got about 8 CPU-seconds in 108,
yet each held eight tasks, which took up to 43 s. One partition had both of them and the third slowest as its replicas. The optimising compiler took 6 to 12 s on each node, as much as the backfill itself.

## What we changed

- **A slow node borrows.** Once a range has taken it over 5 s, it asks four other hosts, which [lend](lending-cores.md) only if all their own history is sealed. Quick nodes never ask, since a loan costs a copy of the range each way.
- **A starved node holds two tasks.** On one or two cores, a task of over 10 s closes the other slots. They open again one by one.

Together they cut the clock by a half and by a third. **All of that is in the last 1%, and it is no cure:** the end is still 40 to 140 s behind the median node.

## What is left

[The curve at 300](the-curve-at-300.md) takes up the first two.

1. **Only sealing can be lent.** The audit went on for 23 and 87 s after the last range was sealed. A replica could read both streams from its disk and send the pages to a lender.
2. **A starved node keeps a task for minutes.** In the first "before" run, one sealed the last three ranges in 178, 196 and 217 s, long after its peers had finished. Tasks of 69 and 155 s were seen afterwards too.
   `TaskClaims.relieve` should have had them repeated after 5 s. We haven't found why it didn't. One suspect: a replica whose own attempt failed stays in `begunAt` while the slow node renews the claim, and so may never try again.
3. **The median is slower than 0.1.0's whole backfill.** Server CPU was 132 to 216 s a million events, against 50 to 54. In the two runs of 108 s, two thirds of it was the live load's. The machines were not the same ones.
