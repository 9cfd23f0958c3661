# The tail's open pages come from what the leader has just sealed

## The problem

A leader compressed and encrypted each batch, and a tenth of a second later read it back, decompressed it, found the same keys and decrypted it. A profile of `ab0c7c1e` through a backfill at `machine` size gave these cores. It saw 10.9 of the 15 that were busy.

| | cores |
|---|---|
| Decrypting and rewriting; finding keys; listing envelopes | 0.20; 0.05; 0.03 |
| Decompressing and indexing, once for each form | 0.10 |
| Reading the log, encoding and filtering | 0.10 |

The floor is the last row, and one decompression for the sealed readers.

## Options

| | verdict |
|---|---|
| Decode a page once for both forms | Not built. It saves 0.05, which the chosen design saves too. |
| Keep the producer's events by offset, and skip the log | Not built. That cache would have to follow truncations, aborts, assignments and compaction, to save 0.03 more. |
| Keep them by the stored batch's bytes | Chosen (`JustSealed`). The log is read as before, and a batch that is equal in every byte needn't be opened. |
| Keep the sealed form too | Not built: an estimated 0.04 at half the rate, for more work before each acknowledgement. |

What is kept is the batch as masked for those erased by then, with the ticket of its key look-up. A later erasure or a new epoch spoils the ticket, and the batch is then opened as before. Quarantined events and tables are always opened.

**What it costs.** Masking and copying add about 0.05 cores to the append's threads at 70,000 a second. A reader at the tail no longer proves that the stored batch opens: audits, replays and late readers do.

## The rig

`bench main-job --size machine --server-cores 8 --live-rate 70000 --consumers 200 --partitions 24 --linger 150`, on 14 cores of a busy 32-core EPYC. After retirement, temporary switches gave each variant three turns of 2.5 s in one cluster. Cores are from the scheduler, over three nodes.
These runs were stopped before the final checks. Two tries at the full size had too few cores, and timed nothing.

| cores | pages | the fetch loop | all servers |
|---|---|---|---|
| Every page is opened | 0.41; 0.39; 0.41 | 0.16; 0.15; 0.16 | 4.67; 4.05; 4.18 |
| As built | 0.20; 0.20; 0.20 | 0.15; 0.14; 0.14 | 4.41; 3.97; 4.05 |
| As built, but pages of 128 KiB stored | 0.21; 0.21; 0.22 | 0.15; 0.15; 0.16 | 4.46; 3.93; 4.25 |

Pages now grow to 384 KiB, since a beat's events had needed two. We expected a quarter off the cost of a fetch, and got about 0.02 cores.
Serving is now 0.86 of the live load's 4.1 cores. Intake, Raft, the disk and the keepers take 3.0.

## A stalled consumer's search

The same profile had 0.16 cores making pages for nobody. The benchmark's probe reads single events, so it stands still on every partition. After 22 s its leaders began to read all history behind it, 16 MB a second each, to name every type that waits.
Once one type is known to wait, the alarm is certain, so a node now gives the search for further types an eighth of that. Its gain was not timed. An alarm for a rare type behind a consumer that is stalled on many partitions can come later than it did.

## The benchmark's clients

They were left alone. In that run the lag's p99 was about 280 ms above the append's in most seconds, which is the consumers' own wait of 200 ms and a beat. The checker took 1.1 of the clients' 3.6 cores.
