# Storing appended batches as templated blocks

**Problem.** On the machines that judge the main job, the disk takes about 500 MB a second of new blocks for much of a run. Live events take 210 of them, and history gets the rest.
We set out to shrink history, and [found it at its floor](where-an-event-of-history-goes.md#bytes). But the same event took 350 bytes as history and 460 as an append.

A split batch has all that is not ciphertext in one zstd frame. Of its 230 bytes an event, about 140 are information. The rest is key ids that follow from clear ids, a match for each member's name, and one Huffman table for letters, digits and random bytes together.

## Options

One thread on busy cores, the main job's live events. Times are ns an event. The middle column is from another run, and is scaled by that run's split batches.

| events a batch | split: bytes; write; read | a block, as history wrote it | a block, as built |
|---|---|---|---|
| 12 | 462; 2,010; 920 | 410; 4,870; 2,270 | 419; 3,060; 1,530 |
| 24 | 445; 1,240; 590 | 383; 2,100; 990 | 391; 1,620; 890 |
| 48 | 435; 1,190; 560 | 367; 1,650; 900 | 371; 1,460; 820 |
| 96 | 430; 1,320; 560 | 357; 1,480; 810 | |

| other option | |
|---|---|
| A zstd dictionary, trained on the stream | On a real log of 11 events a batch it saved 31 bytes, a quarter of compressing and half of decompressing. Not built: every reader of a batch would need the stream's state, and it would outlive the events that it was trained on. |
| Key ids outside the frame | Not built. We estimate 10 bytes, for a new format. |
| Blocks with their key ids stored | Not built. It would need no hash key, and give up 20 bytes. |
| **Blocks** | Chosen. The format is the one that history has, and nearly every reader of a log already went through `StoredBatch`. |

Small blocks were dear for reasons that large ones hid. At 24 events, in ns an event:

| fixed cost | was | cure |
|---|---|---|
| Clearing each section's table of pieces | 390 | Clear only the slots that were used |
| Finding the policy's prefixes | 240 | Keep them, and the choice of compressor, for each policy |
| Three frames beside the text's, each with its tables | 1,050 | A frame ends only at 2 KiB. That costs 8 bytes an event at 24, and none in history. |

A batch becomes a block if it has 12 events, and most of them followed a [program](compiled-sealing.md). Others would be parsed again, at twice the cost. So Avro and Protobuf stay split.

## In a cluster

One run of the main job at 110,000 appends a second, on 11 cores. These are the entries of one replica's logs, with their headers. A storm had erased a fifth of the people halfway, so all are smaller than above.

| events a batch | 8 to 11 | 12 to 15 | 16 to 23 | 24 to 31 | 32 to 47 | 48 to 95 | more |
|---|---|---|---|---|---|---|---|
| Share of events | 7% | 17% | 15% | 11% | 12% | 13% | 25% |
| Stored as | split | split | block | block | block | block | block |
| Bytes an event | 446 | 440 | 379 | 365 | 357 | 347 | 339 |

Blocks then began at 16 events. By that run's profile they took 1.7 µs an event to write, and the smaller split batches 2.2, so we lowered the limit to 12.

Then two pairs of runs, of 4M events at the same load. The later build also has three [small savings of CPU](where-an-event-of-history-goes.md#what-each-change-gains).

| | split | blocks |
|---|---|---|
| The live load writes, MB/s | 313; 314 | 273; 277 |
| Disk bytes of live events and keys, for each event of history | 2,339; 2,046 | 1,787; 1,759 |
| Events a second for each core | 11,494; 13,608 | 13,426; 13,805 |
| Encoding a live event, µs, in the second pair | 1.5 | 2.2 |

**Writes fall by an eighth, and encoding takes 0.7 µs more.** We had read the first profile as no dearer, but it compared large blocks with small batches. The cores bound these runs, so the score can't show the gain.
A seventh of the encoding finds each block's pieces again, and could be saved by keeping them from block to block.

Other traffic gains as much or more. These are bytes an event, split and then as a block:

| events a batch | `usual` | `tiny` | `five_people` | Repeated long strings | UUIDs, dates and optional members |
|---|---|---|---|---|---|
| 12 | 469, 403 | 100, 72 | 430, 396 | 97, 75 | 119, 92 |
| 96 | 443, 371 | 80, 51 | 396, 367 | 68, 43 | 95, 65 |

## What it costs

`bench wide --shapes usual`, a million events in large batches, two runs of each in turn, in the servers' CPU-seconds. The later build has others' changes to appends too.

| | append | read | replay | backup |
|---|---|---|---|---|
| Split | 25.0; 26.8 | 5.9; 7.1 | 21.4; 28.8 | 9.8; 8.9 |
| Blocks | 24.6; 26.1 | 7.6; 8.2 | 29.3; 30.8 | 12.8; 12.3 |

- Reading a live block back takes half as long again as a split batch. The tail is [served from memory](the-tails-pages.md), so that falls on replays and on the audit of live events. A replay of some types skips the others.
- A backup used to copy these batches. It now decodes them and writes split ones, as it does for history, since a backup must be readable without the hash key.
- A node needs the hash key to read them even sealed. It gets that from any peer, so it matters only if every log node restarts while the keepers are away.
- History's blocks are audited before their plaintext goes, and live ones are not. They rest on the round-trip property tests, on the simulation, whose producers now send a large batch in every 32, and on each benchmark's comparison of every byte.

## A search for disagreements

A tester (a model) looked for a batch on which writer and reader differ, and found none. `OddLiveBlocksTest` passed ten seeds, of 100 batches each, and half of those batches became blocks. It fails if the sealer vouches for an id that it did not hash as spelt.

Producers in the `kafka` and `transfer` simulations now send large batches too. Size alone does little for `lives` and `purpose`: an event with a purpose's key leaves no cuts, so a batch of them stays split.

`HoldsTest.norDoTheyOnceTheyAreReleased` needed a lower limit of size, and other sizes failed it. Blocks are not the cause. These are the live events that a release pushed out, where it allows 500:

| limit; events; stored as | as built | if every spent copy were remembered | if none were |
|---|---|---|---|
| 300,000; 8,000; blocks (the test) | 0 | 0 | 2,840 |
| 400,000; 12,000; blocks | 600 | 0 | |
| 400,000; 8,000; split | 935 | 0 | |

A partition forgets a spent copy of under 64 KiB, to keep its state small, and those bytes then count as live. That is four of the test's files, and 0.2% of a real one, so we left it.

## Where a read's time goes

Reads of live events took 1.2 times the CPU of 0.5.0's, or more, and we had only guessed at blocks. This is a CPU profile of a warm node, while a consumer reads a million of the main job's events that were appended in large batches.

| µs an event read from the log | every event, opened | one in fifty |
|---|---|---|
| Reading the file, with its checksums | 0.18 | 0.17 |
| Decompressing the columns | 0.29 | 0.27 |
| Putting events together, and hashing their key ids | 0.40 | 0.06 |
| Finding keys, decrypting and rewriting | 0.97 | 0.06 |
| The rest of a page | 0.36 | 0.14 |
| Sockets and the fetch loop | 0.7 | 0.2 |

Only the third row is work that a split batch lacks, and it is a seventh of the whole, with no step above 4%. So it explains most of the loss, and has no cheap cure. The first read also spends more on compiling than on pages, 3.3 CPU-seconds against 3.0, and `bench wide` times a read of under half a second.
A filtered read decompresses every type's columns, since a frame is shared between them. A frame for each type would bring back the fixed cost that the second table removed. **Nothing was changed.**
