# A journal written beforehand, and files written behind it

## The problem

With producers that batch little, each replica made one write into fresh page cache for nearly every event, on the Raft loop. Each sync of the
journal also lengthened its file. On real machines under live load alone, a node spent 0.08 cores in those writes and 0.17 in the journal, of 1.17.

A prototype with no replay (three nodes on one machine, 30,000 events a second from 12 librdkafka producers, medians of three runs) went from 173 CPU-µs an event
and a p99 of 206 ms to 156 and 122. It wrote files behind in 256 KB, and its journal was a ring with direct I/O.

## The journal's file

One write and sync, 300 times, twice over, on ext4 in a busy virtual machine:

| | 8 KiB: CPU-µs; median ms | 64 KiB |
|---|---|---|
| Appending | 152, 162; 0.45 | 191, 183; 0.51 |
| **Writing over zeros, through the page cache** | 72, 67; 0.20 | 85, 84; 0.23 |
| The same with `O_DIRECT` and `O_DSYNC` | 54, 65; 0.19 | 66, 67; 0.21 |

We had expected direct I/O to be the gain. Nine tenths of it comes from the file not growing. Direct I/O would have needed padding to 4 KiB, and another way for
file systems that lack it, so we left it out.

A ring must never wrap past a checkpoint, and so must stall when one is late. Instead there are two files that take turns, and the one in use simply grows
if it runs out of zeros. The files are not made ahead: each keeps the size that it once needed, so the first two turns after a start are as slow as before.

**Torn or damaged.** A file of fixed length can't "stop short", which is how [an unfinished write was told from damage](torn-or-damaged.md). So a used file is filled
with zeros, and each entry ends in a byte that is not zero. The last such byte then serves as the file's end, and the old rules apply unchanged.
Leaving old entries in place would save writing every byte a third time. But a damaged header could then pass for an old entry, and a retirement must wipe the copies anyway.
What the zeros cost on a disk that is short of bandwidth has not been measured.

## Writing behind

The hard case is a disk that fills after the acknowledgement.

| option | |
|---|---|
| Keep the bytes and try again | Not built. Every sync, truncation, close and replay would need a way to wait, and a replica could not be deleted to make room. |
| A spare file to delete | Not built. Anything else on the disk may take the room first. |
| **Have the file system set the room aside** | `fallocate` with `KEEP_SIZE`, up to 1 MiB ahead. If it is refused, the log writes at once, and a full disk is met before the acknowledgement, as it always was. |

A copy-on-write file system may promise the room and not keep it. The node then stops, and its journal still has the bytes.

Held bytes are copied into pages of 32 KiB from a pool of 32 MiB, so that the collector doesn't copy 5 s of entries. Plaintext is neither held nor journaled.

The price is that a killed process now needs its journal, where before only a power cut did. Damage to the journal can so cost a replica its last 5 s, which it copies from a peer.

## What was checked

`JournalCrashTest` cuts the power at every change of the disk in a run of appends and checkpoints, and again during the recovery. It flips a bit in every byte of a synced journal,
and replays files that 0.1.0's code left at a power cut. The figures for this and the rounds together are in [rounds.md](rounds.md).
