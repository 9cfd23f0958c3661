# What binds the main job at `machine` size

## Problem

The first aim was 300,000 events a second with every gate passed. A run at half size passed. At full size the consumers fell a minute behind and stayed there, and the job
took 126 and 225 s (4e04213). Four cures brought the lag down to seconds, and **full size still misses its gates**: see [the figures](first-release-figures.md).

Unless it says otherwise, a figure here is one run of each variant, on 32-core Zen 3 virtual machines, with timers added to each stage of an append and percentiles taken every 2 s. Those
cores are about half as fast, with all of them busy, as the ones on which half size had passed.

## Four causes, in the order that they showed

| what we saw | why | cure | afterwards |
|---|---|---|---|
| Consumers never caught up, though both sides had idle cores | An answer's size was a share of memory among all 300 waiting fetches: 3.4 MB. A consumer of everything needs 27 MB a second from each node, with one fetch at a time. Once 10 s late, it was served as a replay. | Fetches that nap no longer count against the others' share. | Every consumer kept up. Lag p99 was 0.5 to 2.8 s. |
| Append medians of 150 to 500 ms all through the backfill | The throttle compared appends with the cold seconds before the clock, so it tolerated 400 ms, and it kept four tasks at least. The Raft loops waited for a core nearly as long as they ran. | It tolerates 100 ms at most, starts low, regains tasks slowly, and goes down to two. | Medians of 25 to 70 ms. Two tasks used 3.3 cores, where four to twelve had used 4.1 to 4.9. |
| Lag of 1.2 to 2.4 s in the first seconds | The benchmark's clients met history for the first time, and the JVM threw their compiled code away. | They run without uncommon traps. | 0.6 to 0.8 s |
| Deliveries halved for 2 s in the storm | A node took in tombstones 2,048 at a time, and each step spoilt most opened pages before they could be sent. It opened seven times as many as usual. | It publishes its position once for each reply of the keepers, or each 500 ms, and reports only what it has published. | Lag p99 in the storm fell from 2.3 s to 0.8 s. |

The clients also make each live event once for the twenty consumers that check it. Every byte is still compared with the generator's.

## What binds it now

**The live load takes most of the machine.** Cores in use over one whole job:

| servers, of 16 | | clients, of 16 | |
|---|---|---|---|
| Backfill, audit, replay and scrub | 3.9 | 300 consumers, half of it checking | 9.5 |
| Sending to consumers | 1.8 | Producers | 1.7 |
| Checking and sealing appends | 1.5 | The replay | 0.7 |
| Raft loops, half of it writing to the page cache | 1.4 | | |
| Syncs | 1.3 | | |
| Opening the tail | 1.0 | | |
| Keepers, collection, compiling and the rest | 1.4 | | |

The backfill gets a quarter of the servers' cores, and has to share those with the replay and with the audit of 150,000 live events a second. 300,000 events a second would need
more than twice that, and appends are several times slower once the last cores are taken.

**The disk is slow for about 10 s in every 40.** A sync of the journal then takes up to 290 ms, the median append 250 to 500 ms, and consumers have a backlog to clear
with three spare cores. In the timed run, whose lag p99 was 1.14 s, all lag of over 1 s fell there. The period fits a host writing back its own cache, which we couldn't observe.
The three nodes write 550 to 650 MB a second to that one disk, and each live event is written twice on each.

**T2's 25 ms is out of reach on this machine.** In the best windows the p99 is 75 to 130 ms. The benchmark's own producers are handed events 10 to 30 ms late at p99, because they share
cores with the consumers, and each of four JVMs pauses for about 17 ms every second. With no consumers and no migration, the same rate has a p99 of 15 ms.

**Retirement stalls appends.** In all six final runs, at half size and full, the last 10 s had an append p99 several times the usual: 0.36 to 0.46 s, and 1.2 to 2.6 s. Two full runs ended more than 1 s behind.
It came when [replicas began to share the journal's checkpoint](audit.md), so that all 48 now delete their files at once. With the sharing switched off, two half-size runs had a last window of 42 and 43 ms,
and retirement took 5.3 and 6.2 s instead of 2.9 to 3.4. We suspect the disk, which discards as it goes.
Two full-size runs with 70cb0ed reverted had a busy host. One, whose cores waited 259 CPU-seconds for it, kept its rate and ended with windows of 129 and 81 ms, but retirement took 19 s and its lag p99 was still 1.45 s.
The other waited 846, lost a producer's connection, and was stopped unfinished after 270 s on the clock. The sharing stays for now, since reverting it would not pass the gates.

## What failed

- **Client threads weighted by their load.** After a stall the eight consumers of everything bear nearly all of the backlog, so we made the others nicer. At half size, with the nodes
  frozen three times for 600 ms, 6.3 million deliveries were over 1 s late with equal weights and 5.4 million with a floor of 0.3. With a floor of 0.1 the clients stalled for 10 s, which we didn't explain. Not kept.
- **Answers of 4 MB at most**, to stay in the processor's cache: 6.0 million in the same trial. Not kept.
- **No uncommon traps in the servers.** The start was not clearly smoother than with the clients' change alone.

## What to try next

1. Pace retirement's deletions by live latency, as the backfill's syncs are.
2. Write a live event once: a journal that is the only copy until a partition's file can be written in large pieces, past the page cache.
3. Audit live events from the pages that the tail has already opened.
4. [The rest](one-raft-loop.md#what-is-left), for T2.

## Wrong guesses

- We budgeted 5 microseconds an event from the cost of the cipher and the parser, and took the steps after the backfill to be free.
- We took half size to be a model of full size. An answer's room depends on the number of consumers, which doesn't halve, and the rate that each needs does.
- We took one run's 1.14 s to be nearly there. Three runs on another machine of the same kind gave 1.6 to 5.9 s.
- We expected more tasks to finish the job sooner. Past two a node they mostly added garbage and waiting.
