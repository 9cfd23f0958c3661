# A cutover in one round trip

## The problem

The main job's 302 cutovers took 8 to 12 s, a quarter of its clock, and sealed nothing. [Last time](the-part-that-seals-nothing.md) the nodes' own timers left a third of that unexplained.
So we put temporary marks along the whole path, in the client and in every node, on the one clock that they share.

## Measured

`--size machine --events 1500000 --live-rate 70000 --consumers 300 --server-cores 8`, one run each, with the servers' cores about 80% busy. A third of the consumers read `sealed`. Means, in ms.

| | `open`, before | after | `sealed`, before | after |
|---|---|---|---|---|
| From the client to the server's dispatcher | 1.5 | 1.1 | 1.2 | 0.8 |
| Reading the request | 1.4 | 1.2 | 1.5 | 1.0 |
| The clock check | 3.8 | 2.4 | 4.1 | 2.0 |
| Drawing up the change | 2.2 | 1.5 | 2.1 | 1.3 |
| The commit, there and back | 7.7 | 4.5 | 7.4 | 4.8 |
| Waiting for the spread | | | 7.9 | |
| The status, enforcing and saving | 0.6 | 0.5 | 12.7 | 10.6 |
| The answer, until the client has it | 2.6 | 1.2 | 3.7 | 1.0 |
| **All** | **19.8** | **12.4** | **40.6** | **21.5** |

All cutovers took 8.1 s before and 4.7 s after. The clock check and the commit did not change, yet fell by 5 ms. That is the difference between two runs, or the load that the spreads no longer make, and we can't say which.
The rows that did change account for about 1.7 s of the 3.4. Two later runs, on 10 cores with 50,000 appends a second, took 5.0 and 4.7 s.

## What changed

- **`Handover`, about 10 ms of each `sealed` cutover.** It waited for the spread twice, asked each log node for its word, and then asked the keepers to save. The asked node now hands the deltas to all of them at once. Any silence or refusal leads to the old path, which alone can outlast a lease, and stays in use for 10 s.
  At first it went only to log nodes and most keepers, in clusters of up to 128. `ScaleScenarioTest` saw a cutover end before the controllers knew of it. It now goes to every node, in clusters of up to 64, so that the test's two sizes, 64 and 128 log nodes, both use the relays.
- **The benchmark's client, 2 to 3 ms of each.** The JDK's `HttpClient` passes a call through its selector and the common pool, and each waits for a core among 300 consumers. A cutover now tries a blocking call first. Consumers still move one by one, and each is confirmed before the next is asked for.

We had blamed 10 ms on the client. It was 4, and the clock check had been hidden in the rest.

## The limit, and what stands in the way

A commit needs about 2 ms here and a keeper's save 4 at best, so the floor is near 1 s. Of the 15 ms that a cutover now takes on average:

| ms | | what would cure it |
|---|---|---|
| 3.3 | A keeper encodes the whole image, syncs it, renames it and syncs the folder. | A log of deltas beside the image. [It has since been built.](a-cutover-by-the-millisecond.md) |
| 4.6 | The commit waits for the Raft loop's turn and the journal's sync, behind appends. | Fewer bytes in the journal. |
| 2.3 | The clock check waits out the round under way, and then its own. | Nothing safe: it must follow the request. |
| 4 | Code that has run only 300 times, and is mostly interpreted. No method has a tenth of it. | Compiling ahead of time. |

On many machines the director also tells every checker of each `sealed` cutover beforehand, which took 6.6 s of 18 in one run. Telling them of the next during this one would let a checker accept the sealed form a little earlier, so it was left.

## Retirement

It took 1.3 to 1.9 s in these runs, and was not changed. The proofs take 0.3 to 0.7 s. Deleting is bound by the disk's discards, at 3 to 4 GB/s, so it grows with history. Neither may begin before the last consumer has moved.
