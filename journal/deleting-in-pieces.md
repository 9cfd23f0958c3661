# Deleting in pieces

## The problem

At `machine` size, retirement stalled appends for 1.3 to 1.6 s. The disk discarded 3.3 GB at 1.1 GB/s, and served no sync during a discard. Three nodes each unlinked two files of 32 MiB at a time, and an append waits for three syncs in a row.

## Options

A prototype deleted one log at a time, and rested 2 ms for each MiB. The p99 fell to 125 to 235 ms, but retirement took 15 s in place of 7, and those seconds count.

The stall follows the size of a discard, and not the rate. A small program deleted 24 files of 32 MiB beside three threads that each synced 400 KB every 4 ms, on ext4 with `discard`. These are three runs in turn, on a shared disk.

| | seconds | median sync, ms | worst |
|---|---|---|---|
| Six threads, whole files | 0.12, 0.14, 0.11 | 32, 36, 17 | 47, 78, 41 |
| Three threads, whole files | 0.12, 0.11, 0.13 | 13, 10, 12 | 27, 23, 22 |
| Three threads, truncating 4 MiB at a time | 0.16, 0.19, 0.23 | 1.9, 2.2, 4.4 | 5, 7, 11 |
| The same, 1 MiB at a time | 0.38, 0.25, 0.43 | 2.6, 1.7, 2.5 | 15, 10, 27 |

## Choice

`Deletions` truncates a dropped file in pieces before it is unlinked. They start at 2 MiB, grow while the journal's syncs take under 10 ms, and halve when one takes longer. With no appends a file goes whole.
A file system with a journal of its own discards later, and many pieces together, so syncs of over 25 ms also bring rests.

The log's start has moved durably by then, so a crash leaves only files that the next start deletes. Nothing is confirmed before they are unlinked.

**It has not been timed at `machine` size.** Range files, deleted streams and the files that a scrub replaces still go whole, since a reader may have them open.
