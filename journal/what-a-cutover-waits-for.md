# What a cutover waits for

## The problem

Cutovers and retirement took 22 to 44 s of [the stand-in](where-the-stand-ins-time-goes.md#the-build-for-060). In the worst run we had blamed one slow log node, without tracing a cutover.

**That guess can't be the whole cause.** The typical cutover took 69 ms, but two in three are of `open` consumers, and wait for no log node but the one that was asked. The hosts of that run also took 23% of the keepers' and controllers' machines, through which every cutover passes.

## Measured

The nodes' own timers, in the second and third hundred of one run each. Means in ms, with the least in brackets.

| | three processes, no load, in memory | 12 log machines | 4 fronts and 16 stores |
|---|---|---|---|
| The commit | 2.7 (1.4) | 10.2 (6.5) | 12.3 (6.8) |
| What a `sealed` one adds | 4.8 (2.3) | 8.2 (5.5) | 15.6 (8.7) |
| All, inside the handler | 4.5 | 13.6 | 18.2 |
| A survey, off the path | 15 | 16 | 16 |

On the 12 machines all cutovers took 7.2 s, of which 4.3 were inside the handler. A profile of the first column had no peak. The fixes of 0.7.0 had added no wait here: at `machine`, in turn, 0.6.0's cutovers took 4.6, 4.7 and 9.2 s, and the new build's 5.7, 4.2 and 3.1. They had added [a long one to retirement](reading-back-early.md).

So with no slow machine a cutover is a chain of four round trips and a sync: the request, the clock check, the way to the controller and its commit. A `sealed` one adds a round trip or two, and a sync. We found none to remove.

## With one slow machine

These three waited for the slowest of several, and needn't have. The figures are the simulator's, and each change has a test of its own there.

| slow | before | now |
|---|---|---|
| A keeper, 400 ms away | Each `sealed` cutover waited for it. | Once most have answered, it gets twice as long again. Then most write their images whole, and all takes under 150 ms. |
| A key shard or a controller that is no log node | The same. If it was silent, cutovers went the slow way for 10 s. | It serves no events, so it gets 10 ms more than the rest. At first it was not asked at all, and `ScaleScenarioTest` saw a cutover end before every healthy node knew of it. |
| A partition's leader | A survey was renewed with a third of its life left, and if that was too little, another was begun. | It is renewed with twice the last one's time left, and a late cutover joins the renewal. |

No survey counts for longer than before. The keepers' whole images are what the slow way relies on, so [the delta file](a-cutover-by-the-millisecond.md) is still trusted only if every keeper has it. A keeper whose disk is slow now makes one write for all who queued behind the last.

**No gain has been shown on real machines.** In one run with them, on 12 other log machines whose hosts were busier, a `sealed` cutover added 16 to 19 ms in place of 8, and all took 9.2 s. Surveys were slower too, at 21 to 31 ms, so we suspect the log nodes, but have not ruled out the keepers' whole images.

## What stands in the way

- **A slow log node still holds up each `sealed` cutover by its answer's time.** Only its word, or its lease's end, shows that it gives that consumer no more plaintext. It could promise ahead to ask before each such fetch, but that puts the controller on the path of fetches for as long as a cutover lasts, which may be days. An operator who names several consumers in one request waits once.
- **The benchmark still tells every checker of each `sealed` cutover first,** which took 4 to 8 s of the stand-in. Telling them sooner would let one accept the sealed form too early. A checker could note when it first saw that form, and be judged later against a bound on its clock. That would be as strict, but it compares clocks, which the checker never does. Neither was built.
- **Deleting** took 1.0 to 2.2 s at `machine` and 2.1 s on the 12 machines, and was not changed. In that later run it took 6.0 s, for one machine whose syncs took four times as long as the others', and whose logs each took 570 ms against 200. [Its pieces](deleting-in-pieces.md) were probably at their smallest. Deleting can't begin before the last consumer has moved and the proofs are in.

## The key shards' proofs

On real machines the shards' proofs ended together, and their time went with the pages that the keepers' leader had to open as much as with their own keys:

| people | pages, estimated | the slowest proof, s |
|---|---|---|
| 3.7 million | 14,000 | 0.8 |
| 15 million | 41,000 | 2.0 |
| 45 million | 120,000 | 4.3 |

We profiled one shard of 4 million keys, with 18,000 people erased. The keeper took 18 µs for a page, half of it in setting up the JDK's cipher. The shard waited for all its pages, and then spent 1.0 CPU-s, of which 0.6 needed no keyring.

- Pages are now opened with [libsodium](cipher.md). That alone took the keeper's work from 189 ms to 88.
- A shard now checks its chain and its index while the pages come. We didn't time that alone.

With both, that proof took 1.2 s in place of 2.4, in one run each on three shared cores, so only the keeper's figure is firm. A proof during the cutovers would hide it all, and still miss a key that was lost in between.
