# One loop for fetches, and a quick lane

## The problems

A fetch was a monitor, entered from socket threads, timers and a pool. The simulation runs on one thread, so it could not see those races.

And every fetch on a node waited for the same [beat](shared-tail.md), which 300 consumers stretch to 100 ms. One consumer on default settings waited 97 ms at the median beside them, against 28 alone.

## One loop

One loop owns every fetch from arrival to answer, with the cache of pages and the beats. Workers open, filter and compress a page, and then hand it over. The answer is an unchanging record of what was
gathered and under which route, policies and tickets. The socket's thread checks those, and the leader's lease, just before it writes, as it did before: a check on the loop would leave a queue between it and the write.
Only each consumer's progress is still behind a lock, since the stall alarm and `consumer lag` read it.

We feared that one thread would not do. At `machine` size, with 3.15M deliveries a second, the busiest node's loop took 0.19 of a core.

## Lanes

| option | |
|---|---|
| Shorter beats for everyone | Not built. Each beat would answer 300 default consumers, with pages too small to compress. |
| One series of small pages, with the crowd woken less often | Not built. The crowd would get some thirty batches where it gets one. |
| A priority that an operator gives a consumer | Not built. It does nothing on default settings. |
| **Two lanes, each with its own beats and pages** | Chosen. Events are opened twice while both are in use. |

A fetch that one event would satisfy moves to the quick lane once a slow beat has had nothing for it. So nobody gets more than about two answers for each slow beat that way, and no history of consumers is needed.

## Measured

`ConsumerSpeed`: three nodes and all clients on 10 cores of a quiet machine, 24 partitions, 5,000 events a second. Two runs of each build, side by side. The old build is `ebacd30a`, which also lacks
some changes to the append path. A patient crowd is 300 consumers that ask for 256 KiB or 200 ms.

| the timed consumer, on default settings | before: p50, p99 in ms | after | nodes' cores, before | after |
|---|---|---|---|---|
| Alone | 7, 12; 6, 11 | 6, 13; 5, 11 | 2.31; 1.80 | 2.36; 1.93 |
| Of every order, beside a patient crowd | 58, 109; 56, 81 | **6**, 66; **6**, 22 | 3.61; 1.84 | 4.47; 2.56 |
| Of one event in 500, beside 300 on default settings | 69, 186; 56, 123 | **11**, 120; **9**, 103 | 2.16; 2.13 | 2.44; 2.43 |
| None: the patient crowd alone | | | 1.73; 1.75 | 1.88; 1.98 |

The quick lane costs each node about a quarter of a core while a busy consumer is in it. The rare consumer's p99 is an event that follows another within one slow beat.
A busy consumer among 300 others on default settings still waits as they do, 68 ms, unless it lowers `fetch.max.wait.ms`.

**With no spare core, the quick lane is no help to a busy consumer, and may be worse.** On four cores of an overloaded machine, shared with the 300 clients, its median beside the patient crowd was 274 to 471 ms in three runs,
against 152 and 154 with the old fetch code. We suspect the extra hand-overs, each of which waits for a core. One run with the loop at the appends' urgency gave 153. That is not kept, since its cost to appends was not measured.

## Naps

A patient consumer whose last answer was small is not looked at until its time is up. With that switched off, the patient crowd alone took 2.10 cores in both runs, against 1.88 and 1.98, and waited as long.
In the other rows the difference was within the noise. So napping stays, as one timer. The class that gathered those timers into slots is gone.

## `machine` size

One run at `ded00dd2` passed every gate but the tail's lag, whose p99 was 1.56 s. For most of the run each second's p99 was 0.4 to 0.75 s. It was over 1 s in the first seconds and in three spells 40 s apart, when the median append took up to 520 ms,
its p99 was up to 1.05 s, and the servers used as few as 7 of their 16 cores. That is the [slow disk](what-binds-the-main-job.md) seen before. Lag counts from when an append was due, so no change to fetches alone can pass the gate there.
Consumers then took about 4 s to catch up, with lag of up to 2.5 s and the machine 90% busy. Serving took about 2.9 cores: 1.7 on sockets, 0.7 opening pages and 0.5 on the loops.
