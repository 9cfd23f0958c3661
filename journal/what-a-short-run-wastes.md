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
Applying new keys took at most 13% of a Raft loop, safepoints were reached within 16 ms, and waits for locks were few. So the first seconds are the live load's cost in cold code, and any slow sync counts three times over.

## Idle cores

A trace of the scheduler on one node's four cores found 0.43 of them idle. For 94% of that time an idle-class thread was ready to run, on another core. Linux leaves a preempted thread where it is, and a core that is woken thousands of times a second doesn't look for work in between.
A model with steadier wake-ups showed none of this.

The slow beat cured it, by waking threads less. We tried two other cures on that build, in the commit "Try holding each idle thread to a core of its own", and reverted them.

| a node's idle threads | idle cores, of four | the longest wait for a safepoint, ms |
|---|---|---|
| Go anywhere | 0.10 | 7 |
| Each held to a core | 0.07 | 99 |
| Each sent home before a step | 0.06 | 5 |

Running one, two or all of them at nice 10, by turns, left as many idle as before.

## Shipping

The benchmark counted 6.5 µs an event, but only about 1.5 is the shipping of ranges. Its `disk` threads write the live load. Half of what the chores do is keys and the storm: opening shards' keys, answering about them, and searching for ids' forms.
Of what is left, copying bytes in the node is a tenth, and the rest is the kernel's sockets, writes and files. Nothing was changed.

Reads from the disk were 3 to 6 bytes an event on a quick disk. The benchmark counts the whole disk's, so other programs' reads had been in our figures too.

## Compiling

On the clock a node's optimising compiler takes 1,900 methods, at 5.5 ms each. A quarter of that time is for methods that it had compiled before, and 6% for loops that are under way. No package has a tenth of it, and those that hardly run have 7%.

| one node's options, against its neighbours | optimising | background work's cost | the live load's |
|---|---|---|---|
| No speculation | -26% | +16% | +8% |
| Less inlining again, and `PerMethodTrapLimit=1` | -41% | +11% | +6% |
| `PerMethodTrapLimit=1`, in two runs | -16%, -9% | Unclear | The same |

Two nodes with the same options differed by up to 16%. So none of these is shown to gain, and none was kept.

**Profiles from a training run** remain the one thing that has been seen to work, for 15 core-seconds. They fit one build on one JDK, and the package brings no JDK. So a user's first node would have to run a loaded cluster for a minute, on its production machine. We did not build that.
