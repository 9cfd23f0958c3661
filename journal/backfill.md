# How the backfill is divided and replicated

**Problem.** History must be sealed once for three replicas, on every core, and must resume after
any crash. A stream may have a single partition.

The CPU figures are microseconds an event, from async-profiler on `bench main-job --events 2000000
--server-cores 8`. The 32-core machine was shared, with a load of 30 to 110, and equal runs differed
by 20%. Use them only to compare parts.

## Getting sealed history to three replicas

Measured parts: read, decompress and scan 1.7; key look-ups 0.8; seal 0.9; compress and write 2.0
(at zstd level 1); shipping the file to two peers 0.7, and up to 1 more in the network threads.

| option | CPU for three copies | bytes sent | built |
|---|---|---|---|
| Seal once, and ship the file | 6.1 to 7.1 | two files | yes |
| Ship only envelopes; each replica splices them into its own copy | about 13: each replica still decompresses, scans and compresses | about half | no; summed from the parts |
| Seal on every replica | about 16 | none | no; summed from the parts |

**Choice.** Ship the file. The others also make replicas' files differ (by scrub position, or by
nonce), so one digest in the log could not vouch for all three, and one audit would cover only one.
They would be worth building where the network binds: at 483 bytes an event, a node that sends
85 MB/s ships about 90,000 events a second.

## Who does which range

The controller stores only orders. Each partition's leader brings its log into line with them, and
replicas *claim* ranges from it whenever they have room. We rejected a fixed assignment (range
number modulo three), which needs a second mechanism as soon as a replica is down or slow, and a
queue in the controller, which would put every range of 1,000 nodes through one log. Claims are
soft state: work done twice is harmless, because the first note for a range wins.

## Looking up keys

One constant sets how many events share a look-up, so all three were run.

| events gathered | scan and look-up | look-up alone | all background work, over the live path's in the same run |
|---|---|---|---|
| 0.5 MB | 2.5 | 0.85 | 2.95 |
| 2 MB | 2.2 to 2.5 | 0.67 to 0.75 | 3.05 to 3.21 |
| a whole range | 2.2 | 0.59 | 3.34 |

The differences are within the noise. Gathering a range's people first saves some look-ups, and
loses as much when the events fall out of the cache. We kept 2 MB, which bounds a task's memory and
still gives each of tens of shards a useful batch.

## The codec

216,107 sealed events from the benchmark, 641 bytes each, on one core; the best of five.

| codec | bytes | compress, ns | decompress, ns |
|---|---|---|---|
| zstd 3 | 429 | 2,373 | 509 |
| zstd 1 | 432 | 1,399 | 452 |
| zstd -1 | 474 | 845 | 146 |
| **zstd -4** | 483 | 632 | 137 |
| zstd -8 | 502 | 549 | 130 |
| lz4 | 495 | 721 | 93 |

We began at level 1. Its entropy coder is wasted on ciphertext: level -4 saves 1.1 microseconds for
12% more bytes. Keeping the ciphertext outside the zstd frame measured 396 bytes, 782 and 275 ns,
but stored batches would no longer be Kafka batches, so it was not built.

## What failed

- A failed task's claim was left to lapse. A replica with a full disk asked for work more often
  than the healthy ones, took the same ranges again, and the backfill never ended. A failed task
  now goes to another replica first.
- `--max-rate` first made a range wait after it was sealed, when its true count is known. At a low
  rate that held up its audit, and a planted fault was reported late. It now waits before, and
  corrects the count afterwards.
