# A cheaper backfill, beyond the sealer

**Problem.** With [the sealer compiled](compiled-sealing.md), a migration still took about half of the peer's CPU, where the aim is a third. A study's prototypes had promised 0.70 of 0.3.0's CPU, chiefly from a compiled reader, shipping and a table of open keys.

All figures are from a shared EPYC whose host was overloaded, so code ran at about half of its quiet speed. Trust the ratios.

## The code that runs for each event

Old and new ran in one JVM under two class loaders, a few batches each in turn. Cells are the median of the thread's CPU time, in ns an event.

| change | stage | the main job's events | the peer's |
|---|---|---|---|
| `OnePassOpener` | Opening for a consumer | 1,367 to 1,113 | 1,210 to 1,053 |
| | Opening and checking for the audit | 1,844 to 1,663 | 1,523 to 1,386 |
| UTF-8 checked in the pass that finds a string's end | Scanning | 1,230 to 1,077 | 704 to 657 |
| Scalars dealt through registers | Cutting | 769 to 765 | 623 to 547 |
| No frequent skeleton shuts another out of a program | Scanning, sealing and cutting | 3,388 to 3,065 | |
| **All** | **All of a migration's stages** | **8,834 to 7,888** | **7,028 to 6,735** |

The three middle rows are by the clock, and noisier. The last of them mends a flaw: two skeletons that shared a place in the table of those lately met could both go without a program. One migration of the peer's events sent an eighth of them down the general path.

**The reader needs no program.** A sealed record lists its own holes, so one pass over that list does what a program would, for live batches and the reader library as well as blocks. The audit opens through the same call.
Any other event takes the general path: one with another format or kind of hole, a joint key, damage, or someone erased since the sealing. Every event that the sealing tests open through `Workbench` goes both ways.
The cipher is now about 70% of opening, so the third that the study saved was not there to be had.

| tried | result |
|---|---|
| A second, quicker check of holes for events that opened in one pass | 100 ns less. It wrote the audit's rule twice, and decrypted an erased person's events twice. The commit "Judge the holes of every event by one check" removes it. |
| Reading a block's columns through registers | 848 to 828, and 894 to 913. Not kept. |
| Copying short spans by words | No change. |
| Entropy coding alone for sizes and digits | No quicker, and 0.2 to 0.6% larger. |
| The parallel collector, to price G1's barriers | No change beyond the noise. |
| AWS-LC or BoringSSL, for their 512-bit AES | Corretto's provider 2.5.0 and Netty's build export no AEAD function. |

## Keys

`OpenKeys` kept keys by slot, so a look-up read the table's index, its row and then the key, after a search for an erasure entry. It now keeps each key beside its id, under a small index of its own, and is asked first.
An open-addressed table of whole keys would save one more wait, but take 60 to 90 bytes a person. This takes 54 to 60, against 32.

That made filling dearer: 4.4 of 52 CPU-seconds in a profile of `bench wide`'s strangers, though that share includes its warm-up. So people who had no key no longer count as demand, and the audit's one read of each new key does not start the opening.

Each shard used to start a record of new slots 20 ms after its last. All of a node's shards now start them on one beat of 50 ms, and share a commit. In two pairs of the peer's migration of 4M events, the keepers' Raft, disk and optimising threads took
3.9 and 3.9 CPU-seconds against 5.7 and 5.4. The whole took 7.5 and 7.8 s against 8.5 and 7.3.

## Shipping

A part of a file now goes from the disk to the socket, and from the socket's buffer to the disk, in a reused `Parcel`. TLS wraps it directly. The wire is unchanged, and it stays in the call layer, with its logins, time limits and simulation.
The read-back stays too, through a parcel, since it costs 0.07 µs and retirement relies on it.

It saved almost no CPU, [as once before](one-shipment-less.md#shipping-from-native-buffers). It is kept because shipped parts, which were 790 bytes an event, are no longer garbage. What is left is wake-ups, syncs and the kernel's copies.
Old pages and blocks are still on the heap, at 1,540 bytes for each of the peer's events. Collecting took 2.4 of the main job's 312 CPU-seconds, so we left them.

## Compiling

In the main job at half size, the backfill's 43 s had 80 CPU-seconds of background work and **60 of compiling**. Over the run a node optimised 5,300 methods, none of which made more than 1% of the code.
Loading and linking classes took 0.4 s, and JDK 25's ahead-of-time cache holds no compiled code, so we built none.

To compare options in one run, each process got its own. `node-1` and `keeper-1` do more than the others, so the nodes have no exact control. Cells are CPU-seconds through the backfill.

| options | a node: optimising; all | a keeper: optimising; all | code for each event |
|---|---|---|---|
| As they were | 13.4, 13.8; 88, 86 (`node-1`) | 2.0, 1.8; 9.1, 8.4 | |
| Six times the thresholds | 9.8; 80 | 0.6; 9.2, with less inlining too | |
| Fewer loop optimisations | 10.0; 78 | | |
| Still less inlining (35, 400, 5) | 7.4; 81 | | 10 to 12% dearer, or 5 to 12% with a dozen classes always inlined |
| Optimising only the code for each event | 4.9; 83 | Under 0.5; 8.8, and 7.6 with lower thresholds | |
| The quick compiler alone | | 0; 7.5 | |

Less inlining would save a node about 2% in its first minutes, and cost about as much for ever after. So **only keepers take it**, since they have no code for each event. The last two rows leave a keeper's Raft thread 11 to 30% dearer for good.
Keepers also get a young generation of 32 MB. With 340 MB they had paused for up to 280 ms in a storm.

## The whole

**The aims are missed.** One run of `bench peer --targets T1` on 14 cores gave 14.4 CPU-seconds a million against the peer's 29.7, and 13.0 s against 25.8. That is **0.49 and 0.50**, within the range of 0.3.0's runs.

These are the servers' CPU-seconds and the seconds of `bench wide --steps migrate`, in two pairs on the same cores. They include the compiled sealer. No shape's bytes grew by more than seeds differ.

| shape | 0.3.0 | now | CPU |
|---|---|---|---|
| `usual` | 29.9, 31.5; 3.6, 3.8 | 28.1, 26.9; 3.5, 3.4 | 0.90 |
| `tiny` | 32.7, 29.7; 3.7, 3.3 | 26.7, 27.2; 3.3, 3.2 | 0.86 |
| `huge` | 14.4, 13.9; 2.5, 2.5 | 13.3, 13.4; 2.4, 2.4 | 0.94 |
| `crowd` | 20.3, 19.1; 2.8, 2.7 | 20.4, 19.3; **3.3, 3.1** | 1.01 |
| `five_people` | 24.0, 23.3; 2.9, 3.1 | 22.1, 21.2; 3.0, 2.8 | 0.92 |
| `strangers` | 42.9, 44.5; 4.7, 5.2 | 40.3, 38.8; 4.6, 4.5 | 0.91 |

**`crowd` takes longer.** A third pair gave 3.4 s against 2.8, and 3.1 with a beat of 25 ms, which is no clear cure. It was [mended later](two-regressions-since-0.3.0.md#crowds). That pair's `usual` took 27.8 CPU-seconds against 30.2.

In the first pair, reading the strangers back took 14.2 CPU-seconds against 6.8. We think that their migration had let the open keys close, so that the read opened them all again. New keys now only delay opening, and the second pair's read took 5.9.

## What is left

This is the nodes' profile for 5M of the peer's events, in µs an event, from one run each, after the first changes to opening, scanning, keys and shipping. The kernel counted 18.3 and 17.4, keepers included, since sampling misses part of short bursts.

| | before | after |
|---|---|---|
| The cipher | 1.25 | 1.26 |
| Compressing and decompressing | 1.21 | 1.19 |
| Indexing and scanning, twice | 1.63 | 1.48 |
| Sealing and cutting | 1.17 | 1.14 |
| Assembling, opening and checking | 1.60 | 1.36 |
| Finding keys | 0.91 | 0.50 |
| Making, opening and handing out keys | 0.35 | 0.45 |
| Files and shipping | 2.12 | 2.00 |
| Compiling and collecting | 2.20 | 2.30 |
| Raft, loops and the rest | 1.68 | 1.62 |
| **All** | **14.1** | **13.3** |

The cipher and the compressors are 57% of the study's roofline. By that scale it is about 4.3 µs here, and the nodes take three times as much. No row is over a fifth, and each is itself flat.

**Wrong guesses.** We expected the study's gains to carry over. But on this processor shipping's copies and the general opener were already small, and a short run's compiling is not touched by anything that JDK 25 can cache.
A runtime that keeps compiled code would be the next large gain, and after it [a cipher for short messages](cipher.md).
