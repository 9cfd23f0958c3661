# The aims for appends, one by one

After 0.5.0 (`4eb5f2e4`) we set six targets for appends. **None is met in every run.** A figure marked *new* was measured for this page, on a busy 32-core virtual machine. The others are from the linked pages.

| | before | aim | now | profile | designs tried |
|---|---|---|---|---|---|
| `bench appends`, Java: p50; p99, ms | 32; 53 | 8; 20, for 1.3 times the CPU | [11 to 12; 21 to 24, for 1.5 times](the-main-job-after-0.5.0.md#key-tables-cheaper-events-and-shorter-rounds). *New:* 20; 52, with timers. | [Below](#where-an-appends-milliseconds-go) | [Tallies and promised keys](tallies.md), [shorter rounds](gathering-when-wanted.md), and overlapping tallies below |
| The live load's cores at `machine` | 8.7 | 6 | [5.2 to 7.2](gathering-when-wanted.md#what-the-live-load-still-costs) | [Appends](gathering-when-wanted.md#what-the-live-load-still-costs), [fetches](cohorts.md) | [Cohorts](cohorts.md), [a slow beat](a-slow-beat.md), [packets in place](raft-packets-and-garbage.md) |
| Its writes, MB/s | 630 | 250 | [420](one-write-or-two.md), before [blocks](live-blocks.md#in-a-cluster) took off an eighth at a lower rate | [210 of events, twice](one-write-or-two.md) | [No zeros](a-journal-without-zeros.md), [three ways to write once](one-write-or-two.md), blocks |
| Its append p50; p99 with no migration, ms | 45; 150 | 15; 60 | **Not measured.** A prototype's p99 was [76](cohorts.md#each-change-alone). | Only [of its CPU](gathering-when-wanted.md#what-the-live-load-still-costs) | Tallies, and [phases](cohorts.md#each-change-alone) |
| The highest rate, over the peer's | 1.3 | 2 | **The peer was not run again,** and [our rate has not risen](#the-highest-rate). | Only [an old one](a-fair-peer.md#the-producers-codec) | **None was aimed at it.** |
| 200,000 erasures in mid-backfill, s | 4 to 11 | 3 | [3.5 to 5.1](the-main-job-after-0.5.0.md#the-headline-size) | [Its steps](a-shorter-storm.md) | [A cheaper search, more entries under way, and puncturing off the loop](a-shorter-storm.md) |

## Where an append's milliseconds go

These are timers inside `bench appends --clients JAVA --server-cores 11`, as means in ms. The first column is 10 s of the run above. The second is 5 s of a later run, when the host was calmer.

| | busy | calmer |
|---|---|---|
| **A request, on its leader** | **13.7** | **8.2** |
| Until it and its connection's earlier ones are sealed | 9.7 | 5.6 |
| From there to the partition's commit | 4.0 | 2.6 |
| The wait for keys, which two requests in three have | 11.1 | 6.8 |
| Of that: before the question leaves | 1.1 | 0.8 |
| The shard's commit | 3.5 | 2.3 |
| The wait for the node's last round of tallies | 1.5 | 0.9 |
| Its own round | 2.3 | 1.5 |
| One write and sync, of which each commit and round has one | 0.7 | 0.5 |

The producer's linger and the leader's round of 4 ms come before these, and should add about 4.5 ms. The clock check runs beside the keys, and takes under a quarter of their time.

**Overlapping tallies.** The only wait that safety doesn't need, but for the round, is that for the last round of tallies. So we let a new one begin after 0.5 ms, switching every 5 s in one run.

| turns of 5 s | one round at a time | overlapping |
|---|---|---|
| A record, ms | 3.3; 2.6; 2.4; 2.3 | 2.3; 2.0; 2.5; 2.4 |
| A request, ms | 11.2; 9.3; 8.2; 8.0 | 9.5; 7.9; 11.1; 10.0 |

No gain shows. A keeper makes one write at a time, so we think that the wait only moved there. The commit "Try overlapping the rounds of nearby keepers too" has it, and the next reverts it.
What is left is three trips to a disk in a row, and only [promised keys](tallies.md#options) would remove one.

## The highest rate

`bench peer --only shredlog`, with 4 million events, gave 0.5.0 1.35, 1.40 and 1.39 million appends a second, and `0a5b9560` 1.03, 1.20 and 1.44, in turn. The host was busy in the newer build's first and last runs. A loss is not ruled out. One run beside the peer was stopped unfinished, since other work had its cores. [A later comparison](figures-of-0.6.0.md#the-peer) shows no loss, and 1.2 to 1.5 times the peer's rate.

## Is anything slower?

- **On two cores** it may be. [One pair](the-main-job-after-0.5.0.md#on-two-cores) and [a few new runs](two-cores-in-0.6.0.md) had the worse tail. Both builds miss the gate on lag.
- **In `bench wide`,** migrations take [0.74 to 1.04](where-an-event-of-history-goes.md#what-each-change-gains) of the CPU. Reading live events back is dearer, [for fewer bytes on the disk](live-blocks.md#what-it-costs).
- **Over TLS** no loss shows. These *new* runs are `bench main-job --size small --server-cores 7 --secure --events 1500000 --partitions 18 --live-rate 15000`, in pairs side by side. It was not compared at `machine` size.

| | 0.5.0 | `0a5b9560` |
|---|---|---|
| Events a second for each core | 7,435; 7,669; 7,005 | 7,664; 7,564; 7,607 |
| Append p50, ms | 134; 138; 134 | 95; 99; 97 |
| Append p99, ms | 553; 1,294; 1,548 | 717; 594; 631 |
| Lag p99, ms, whose gate is 1,000 | 963; **1,851; 2,523** | **1,090**; 893; 950 |
| The live load's cores, afterwards | 4.6; 4.2; 4.7 | 4.3; 4.1; 4.1 |
