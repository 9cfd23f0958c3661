# One judge of the disk

## The problem

Five classes judged slowness, each with its own average and threshold, so nobody could say in which order a loaded node gives things up.

| class | it timed | over | limit |
|---|---|---|---|
| `Crowding` | The journal's syncs | 0.25 s, and a decaying second | 12 ms |
| `DiskPace` | All logs' syncs | 0.2 s | 40 ms |
| `PatchChoice` | The journal's syncs | The last four or so | 100 ms |
| `Rounds` | One append a round, less its distance, unless `Crowding` blamed the disk | A running median | Any over 16 ms |
| `strained()` | The slowest append | 0.2 s | 100 ms |

Two of them fed on themselves. `Rounds` answered slow appends with longer rounds, which slowed them more. `PatchChoice` could take three slow syncs for a disk that was short of bytes, before a migration had yielded. It then sent every batch over 24 KiB to its own sync, [which is this disk's worst load](sharing-a-slow-disk.md#asking-the-disk).

## Options

| design | verdict |
|---|---|
| One figure of pressure, from appends' time | Not built. It can't tell cores from the disk, whose cures are opposite: gather more, or gather less. It would also read its own beat as slowness. |
| Shared thresholds, with each class's own average | Not built. The order of the cures would still depend on the averages. |
| **One judge for each resource** | Chosen. `DiskLoad` has three steps, from the times that a node's fitness already kept. `Crowding` judges only cores. |

`PatchChoice` is gone, and the journal yields only after a whole second, by when `DiskPace` is at its floor. `Rounds` only follows `Crowding`, so its exceptions for distance and for the disk went too. [The manual](../base/raft/load.md) has the result, in which the 40 ms [have become 25](an-appends-waits.md#the-beat-and-the-pace).

`strained()` stays. Replays compete for cores and the disk alike, and nothing on an append's way reads it.

## What it cost

Rounds that grew were meant for [two busy cores](counting-packets.md). Beside a backfill there, `Crowding` already asks for the longest, and [a pair of runs](the-weight-of-background-work.md#what-each-change-gave) showed no difference.
The journal's later step was not timed. It changes nothing while syncs stay under 100 ms.
