# What a short run wastes

## The problem

The main job lasts under a minute, and four costs in it had no known cause: appends that are slowest in its first seconds, 1.3 idle cores, shipping at many times its roofline, and 51 core-seconds of compiling.

Runs are single ones at about half of `--size machine`, on 9 to 12 cores of a shared virtual machine. The same run took 26 s and then 42, as the host grew busy. So we compared nodes within a run, which each have cores of their own.

## The first seconds

We timed each step of an append in the server, and sampled waits for locks. These are one node's means in ms, before [the slow beat](a-slow-beat.md).

| second of the clock | the whole append | of which keys | a shard's commit | the keepers' record | the clock check |
|---|---|---|---|---|---|
| -7 | 82 | 60 | 12 | 9 | 6 |
| -3 | 20 | 14 | 4 | 4 | 3 |
| 1 | 93 | 67 | 11 | 7 | 6 |
| 5 | 26 | 17 | 6 | 6 | 4 |
| 20 | 8 | 11, where needed | 4 | 4 | 2 |
| The storm | 47 | 62 | 22 | 8 | 6 |
| Deleting the old stream | 64 | 205 | 34 | 88 | 2 |

**Nothing stalls.** Early on nearly every request names someone new. It waits for the question before its own, and then for the slowest of three shards, through a dozen threads that share their cores with the compilers. That is as true before the clock starts.
Applying new keys took at most 13% of a Raft loop, safepoints were reached within 16 ms, and waits for locks were few. So here the first seconds are the live load's cost in cold code, and each slow sync counts several times over.

**At full size they still decide the gate.** With 12 million events, two runs had a lag of 1.4 and 2.2 s in them, with pauses of up to 209 ms. We met that once at half size, with the clients' cores 85% busy, and not in the next run, which logged its collections.

## Fresh memory

We suspected the loading of key tables, since 12 million events have 1.8 million people. **That guess was wrong, as far as we could test it.** The same history on 9 or 11 cores never showed the lag.
Cells are the worst second of the first eight, in ms, with 100,000 appends a second unless said.

| | lag p99 | append p99 |
|---|---|---|
| 11 cores | 434 | 212 |
| The same, starting from one task and adding one each 0.4 s | 498 | 283 |
| 9 cores, 130,000 appends a second | 498 | 279 |
| 11 cores, with 20 to 60 ms added to every sync | 942 | 733 |
| The same, starting from one task | 1,098 | 823 |

So a slow start gains nothing, and was not kept. Slow syncs hurt the later seconds nearly as much, at 770 to 880.

What did stand out was memory. Each node grows by 300 MB in the first 3 s, and the full-size runs were on fresh virtual machines with a busy host, where a first touch costs most.

**The journal's writer was touching a third of it.** It copied each write through `Parcel`s, from the same pool as ranges' files. Those take every idle parcel until they hold their 200 MB, so the writer kept finding none, and made another while every append waited.
A profile of one node's page faults counted 19,300 there in the first 4 s. `Stage` now keeps its own parcels, and the count is 0.

A parcel's fresh pages have cost up to 2.4 ms here. To stand in for a worse host, a trial build spent 15 ms on each new one. Runs were in turn.

| with dear memory | lag p99 | append p99 | append p50 in seconds 1 to 3 |
|---|---|---|---|
| One pool | 782; 627 | 508; 463 | 206 to 226; 194 to 251 |
| **The writer's own** | 485; 692 | 262; 473 | 102 to 127; 139 to 150 |

The 692 and 473 are from second 0, and that run's next worst were 606 and 332. History had sealed 9% and 2% less by second 11, which is under a second's work.
**This is a model, and it never reached the 1.4 s seen at full size.** So the cause there is likely, but not shown.

**Heaps were also backed late.** [`HeapPages`](collection-pauses.md#touching-the-heap) waited for a third of the heap to be used, which is just where a log node collects. It looks four times a second, and mostly missed the moment.
With 4 million events, five nodes of six were backed only once sealing had begun, and three of them paused for 69 to 100 ms, mostly in the kernel. Another run had such a pause of 173 ms. It now waits for a quarter, and six of six were backed while history was loaded.
The first eight seconds' lag did not gain by that: 758 and 729 before, and 655 and 877 after.

With both changes and real memory, the half-size runs show no difference. These are in the order run, with 12 million events. A second run of the old build was cut short by a time limit.

| | lag p99 | append p99 | the fullest heap, of 2,048 MB |
|---|---|---|---|
| Both changes | 651 | 377 | 1,789 |
| Neither | 729 | 586 | 1,840 |
| Both, and marking from 33% of the heap, in two runs | 856; 457 | 528; 261 | 1,746; 1,804 |

**One pause of 170 ms was a full collection,** on one node in one of about twenty runs, in second 7. Marking begins when the old generation has 45% of the heap, the young one keeps a third, and three more collections promote up to 180 MB each before any is freed.
[Others were seen](raft-packets-and-garbage.md) 13 to 15 s after sealing began, which is the backfill's first seconds. So the long pauses at full size may be these, but those runs did not log their collections.
An earlier start of marking, `InitiatingHeapOccupancyPercent=33`, left the heaps about as full, and was not kept. A smaller young generation was not tried.

Still not tried: opening one shard's keys at a time, and lowering the keepers' compilers, which take a core in a storm.

## Idle cores

A trace of the scheduler on one node's four cores found 0.43 of them idle. For 94% of that time an idle-class thread was ready to run, on another core. Linux leaves a preempted thread where it is, and a core that is woken thousands of times a second doesn't look for work in between.
A model with steadier wake-ups showed none of this.

We tried two cures, each on one node of a run, in the commit "Try holding each idle thread to a core of its own".

| a node's idle threads | idle cores, of four | the longest wait for a safepoint, ms |
|---|---|---|
| Go anywhere | 0.10 | 7 |
| Each held to a core | 0.07 | 99 |
| Each sent home before a step | 0.06 | 5 |

**We wrongly concluded that the slow beat had cured it,** and reverted both. But the next two runs with neither left 0.6 and 1.2 cores idle in all. We don't know why the first row's node did so well beside the other two.
So sending home was tried again, on all nodes and by turns of 3 s, in one run of 12 million events on twelve cores. These are the means of eight seconds each.

| | go anywhere | **sent home** |
|---|---|---|
| Idle cores | 0.72 | 0.25 |
| Background work's cores | 4.92 | 5.48 |
| History written, MB/s | 440 | 502 |
| Events reported sealed and audited, thousands a second | 495 | 485 |
| Append p50; p99, ms | 103; 206 | 100; 205 |
| Waiting for safepoints, ms a second | 1.0 | 1.3 |

The count of events lags by a task and a status, which is about half a turn, so it can't tell the two apart. `HomeCores` was kept for the other rows. A thread isn't held at home, since a compiler there would keep it from a safepoint.
An earlier trial of holding them had more threads than steps, so a free core often had no step to take. A node now has only as many as the cores that it may run on.

That also mends a threshold. Work moves to the idle class, and the compilers give way, once it gets a fifth of its threads' time. `local start` gave each node eight threads for five cores, so that took a third of the cores. This was not timed.

Running one, two or all of the threads at nice 10, by turns, left as many cores idle as before.

## Shipping

The benchmark counted 6.5 µs an event, but only about 1.5 is the shipping of ranges. Its `disk` threads write the live load. Half of what the chores do is keys and the storm: opening shards' keys, answering about them, and searching for ids' forms.
Of what is left, copying bytes in the node is a tenth, and the rest is the kernel's sockets, writes and files. Nothing was changed.

Reads from the disk were 3 to 84 bytes an event in most of these runs, which counts other programs' too. With 12 million events on a slow disk they are 470 to 500.
A range's file is then about 12 MB, so a node's 200 MB holds 17, while the three nodes have at least 24 tasks in hand. That is arithmetic, and was not tested. Ranges are cut by their old, compressed size, and sealing doubles it.

## Compiling

On the clock a node's optimising compiler takes 1,900 methods, at 5.5 ms each. A quarter of that time is for methods that it had compiled before, and 6% for loops that are under way. No package has a tenth of it, and those that hardly run have 7%.

| one node's options, against its neighbours | optimising | background work's cost | the live load's |
|---|---|---|---|
| No speculation | -26% | +16% | +8% |
| Less inlining again, and `PerMethodTrapLimit=1` | -41% | +11% | +6% |
| `PerMethodTrapLimit=1`, in two runs | -16%, -9% | Unclear | The same |
| That, with less profiling of inlined calls and of types | -28% | The same | +6% |

Interpreted and quickly compiled code is only 9% of the other threads' samples, and 19% in the first 4 s. So the cost is the compiling itself.

Two nodes with the same options differed by up to 16%. So none of these is shown to gain, and none was kept.

**Profiles from a training run** remain the one thing that has been seen to work, for 15 core-seconds. They fit one build on one JDK, and the package brings no JDK. So a user's first node would have to run a loaded cluster for a minute, on its production machine. We did not build that.

## Two cores

`--size small` still misses the gate on lag here, on a host where it runs at a third of its usual pace. Both cores are full before the clock starts, and the lag is 2 to 4 s for the first 15 s and about 1 s after that.

The benchmark's own meter took 76 to 200 ms of each second, and now takes 25. Keepers at nice 0 gave worst seconds of 3.2 and 4.1 s, against 4.0 and 3.9 beside them, so they stay at 5.
Early on, the compilers take 13% of the cores, and the threads for calls between nodes 17%. No one kind of call stands out in those.
