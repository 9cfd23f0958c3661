# The curve at 300 machines

## The question

[At 99 one-core log nodes](what-the-backfill-waits-for.md), the clock was set by the few machines that the live load had already filled. With the changes below, does the rate grow by 70% of the machines' number from 12 to 300, and what do 300 consumers cost there?
One machine can't say, since it has neither the cores nor machines of different speeds.

## What the stragglers did

The logs of the runs at 99 showed that such a machine gave its background work 2% of a core. These things kept work on it.

| cause | now |
|---|---|
| A slow node hands its leaderships over. The new leader learnt of its tasks from their renewals, but noted no start, so they were never overdue. | One table holds each attempt's start and end, and a renewal makes an entry. |
| A replica whose own repeat had failed never tried again, while the slow node renewed the task. This had been our only suspect. | A failure removes that replica's entry. |
| It went on sealing a range for up to 155 s, which nothing would have stopped had another replica finished it. | A task ends at its next block or page once the log says that it is done. |
| It learnt that it was slow only when its first range ended, after 94 s. | After 10 s on a range it asks for a loan every 2 s, and gives its own attempt up for one. |
| Where two of three replicas were slow, the third sealed everything, and so could audit nothing. | A lender can audit, from pages that the replica reads for it. |

A lender can only pass a range. A difference may have causes that only a replica knows, such as an amendment, so the replica then audits it again. Ranges with quarantined events, and later generations, are not lent.
At first a lender gave a range back at its first difference, before asking whether an erasure explained it. The tests erased nobody, and passed. On twelve machines with ten erasures a second, 20 lent audits came back, and some then took a minute.

We didn't let a sealer audit its own range, which would have been simplest, since one machine's fault could then pass itself. We also didn't raise the background threads' priority on a full machine, whose appends are already slow enough for it to lose its leaderships.

Each node used to ask every consumer group's coordinator for its commits on all partitions, every 2 s. That grew with the square of the cluster. It now asks for its own partitions. The calls are as many as before.

## The first run

At `abd77f0e`, 300 nodes took 93 s and 12 took 58, which is **62% of linear growth**. The last range came 18 s after the median node's, where at 99 nodes it had been 19 to 100 s.

**The first 20 s sealed 4% of history.** Every node began at once, and asked every key shard for new keys. One shard's machine was slower, and its queue passed the 3 s that a try waits. By the code, it then worked on questions that were given up before their keys were made,
and 1,946 tasks failed, all on that shard, and began again from their first event. The shards' machines used under half of their cores meanwhile.

A background question now waits 50 ms for each node of the cluster, from 3 s up to 30. So nothing changes up to 60 nodes. Above, a backfill may wait that much longer for a shard's silent leader, unless an append's look-up notices it first.
Starting the nodes one after another would also have worked, but would idle them when the shards are quick. The second run asks whether this gives those seconds back.

## The second run

At `227943ed`, on other machines, no task failed on a key shard. The first 20 s sealed 37%, and the first half took 26 s, as it did on 12 nodes. Tail lag came within its gate. That build also had changes to the throttle, so this is not the wait's gain alone.
**But the whole took 112 s against 67, which is 60%.** Over 99% was verified after 80 s, and the rest took 23 more. So we didn't go on to 1,000 machines.

## What binds it

- **The last audits.** They took 17 to 30 s each. A node's audits learn by themselves that it is slow, so its first waits 10 s before asking for a loan, and then each page waits for a turn on the full machine. Sharing that knowledge with sealing is the next thing to try.
- **One core is mostly taken before the backfill starts.** In 20 s profiles of the first run, a node's process got half of its core. The tunnel and its kernel worker took 27%, and the host 19%.
  Of a node's 42 CPU-seconds, compiling took 9.5, the background work and its files 9.3, appends 14.5 and fetches 2.5.
- **Retries follow slow machines' handovers.** In the first run, two nodes called themselves much slower than their peers while the clock ran, and most refusals came in those seconds. 26 of the 300 were over 97% busy throughout.
- **Groups' coordinators are still hubs in connections.** Nine nodes had 820 to 1,155 sockets, against a median of 285. They fit the three replicas of the three committing groups' shards, and all nine were found slow as the consumers started, before the clock.
- The keepers used 0.45 to 0.6 of a core each, so their clock checks don't bind here, and were left alone.

**300 consumers triple the clock,** from 58 s to 172 on twelve nodes at `5537c186`. Fetches took 0.11 of a core and not 0.02, and background work got 0.06 and not 0.15. That run also had the lent audits that came back, in a tail of 32 s.
Each node's share of the fetches is the same at any size, so we didn't repeat it on 300, whose clients would have needed some 300 cores.
