# Tallies

## The problem

No new key is used before the keepers have [recorded its slot](recording-new-keys.md), and nearly every request names someone new. The record was a commit in the ledger.
Timers at 30,000 appends a second put the server's median at 22 ms: 7.8 for the record, 4.2 for the shard's commit and 4.7 for the partition's. A sync took 0.7. With no record at all, which is unsafe, and no pacing, it was 3.8 ms.

An extent only rises, and two merge by taking the further. That needs no order, so it needs no leader and no log.

## Options

| design | numbers | verdict |
|---|---|---|
| Keep the commit, and drop all pacing | 11 ms for 6.6 cores, against 22 for 4.1. The keepers alone took 2.0. | Too dear, and still slow. |
| Tallies on half of the keepers, which refill each other after a restart | 3.9 ms for 5.1 cores, in a prototype | **Not kept.** Losing that half loses the record, where `keeper recover` loses nothing today. Two halves need not overlap, so a second copy of a shard could go unnoticed. An old disk counted as whole once its Raft replica had caught up. It had no rule for 0.5.0's keepers. |
| The same, with *promised keys*: the shard's leader sends the wrapped keys to the keepers, and hands them out before its own commit | 2.9 ms, and 0.4 cores less. At 150,000 a second, the wait for keys fell from 20 ms to 12 (a noisy run). | **They wait.** Keepers would hold wrapped keys, each new leader would have to fence and replay its predecessors' promises, and backups, proofs and "no key" would have to drain them. A salvage misses them. That is a second log of keys beside every recovery path, for 1 ms. It needs a review and thousands of seeds. |
| **Tallies on a majority, in books that the ledger opens and closes** | Below | Chosen. |

## Why books

A book names the *runs* that may write in it. That one rule replaces refilling, and the cases of changing members:

- A keeper that restarts can't write until the leader has moved the old book into the ledger. So nothing is ever added to a tally that may be old, and closing a book needs no sync.
- The book has its own keepers and quorum, so a replacement or a recovery changes no overlap. It only makes the book due for closing.
- The first book is the gate: it is opened once the cluster has switched to 0.6.0, and nodes learn of it from the ledger's answers. A takeover drops the book with the extents.
- Only the ledger's leader reads tallies. Drills, recoveries and older nodes ask what they always asked.

So the ledger's own record of extents stays: it outlasts books, and a recovery sets it in the same commit as the epoch. Its pacing (`RecordPace`) is gone.

A keeper that has begun to give up its spare room leaves the book. Otherwise keys could be handed out that a full ledger could never take in, and a restarted shard could not serve them.

## A wrong guess

We first let two restarted keepers answer for a third if their Raft replicas were sound, since catching up takes 1.8 s and the book closes sooner. A test held the closing up, and two emptied keepers caught up and answered with nothing.
The book now also has each keeper's disk and its era, so an emptied or rolled-back keeper counts for nothing, whatever its replica says.

What is left is the ledger's own limit: two keepers on images from their last 2 s, with the third holder away. It loses at most the records since the last copy, 0.8 s.

## What it gave

`bench appends --clients JAVA --server-cores 11 --warm-up 22 --seconds 10`, in turn, on a machine whose other cores and disk were busy.

| | CPU-µs an event | p50; p99, ms |
|---|---|---|
| Before | 135 | 40; 169 |
| Tallies alone | 135 | 25; 45 |

The rest of that time was [gathering](gathering-when-wanted.md). Tallies saved no CPU: each costs a keeper a sync, as a commit did, and they come more often.

## Planted bugs

Each of these was planted alone: a quorum of half, a ledger that ignores the tallies, a closed book that takes records, no sync, an old disk that counts, a new book that drops the old one's extents, no gate, an heir that inherits the book, a tally that takes a shorter extent, and a restarted keeper that writes on.
`TalliesTest` and `TallyFileTest` catch all ten. The closed book and the restarted keeper passed at first. Extents are cumulative, so a test that goes on recording hides the one that was lost. Each now has a test that stops at that record.

## A check that had been lost

`RecordPaceTest` went with `RecordPace`. Writing it again for `TallyClient` showed that one of its three checks no longer held: with one round at a time, keepers that took 300 ms held a record back for as long, where the limit had been 16 ms.
The next round now begins after 16 ms at the latest, which matters most among distant keepers. A round that is overtaken may be refused by a keeper that has the later extent, and then goes to the ledger, as after any refusal.

## Slow disks passed for distance

Rounds [overlap among distant keepers](long-links.md#appends), and the distance was the quickest of the last few dozen rounds, sync included. So nearby keepers whose every sync took 20 ms or more counted as far, and got a round every 3 ms and not every 16.
In `TallyClientTest`, with syncs of 300 ms, 1,200 records took 224 rounds where they had taken 70 to 80. That is three times the calls, to keepers whose disks are already slow.

A keeper's answer now says how long it held the call, and the distance leaves that out. The test is back at 70 to 80, and another holds that far keepers still get overlapping rounds.
A shard's own count (`ExtentCheck`) still includes the sync. It only lets more records join the node's next round, so it adds no calls while tallies work.
