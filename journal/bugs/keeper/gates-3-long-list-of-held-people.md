# gates-3: a long list of held people stops appends for some seconds

**Found by** the tester of [the fix for embers-6](embers-6-large-lists-unseat-the-ledgers-leader.md) (a model), whose page names the case as a cost.

**How it showed.** Seven servers shared four cores, with 100 appends a second. Each row is one run. Nothing was lost, and reads and receipts were right.

| request | beside | new leaders | longest gap in appends |
|---|---|---|---|
| Erase 200,000, none held | A backfill and tests | 0 | 1.3 s |
| Erase 200,000, none held, with the ledger's leader killed after 3 s | Tests | 1 | 1.6 s |
| Erase 200,000, of whom 190,000 are held | Nothing | 1 | 5.0 s |
| Erase 160,000, of whom 150,000 are held; two runs | Nothing | 1 and 1 | 4.6 and 5.5 s |
| Hold 50,000 | Another cluster and tests | 4 | 13.8 s |
| Hold 150,000 | Tests, at first | 1 | 6.5 s |
| Hold 150,000 | Nothing | 0 | 1.8 s |
| Hold 150,000, in parts of 4,000 key ids | Nothing | 0 | 0.2 s |

**Cause.** The ledger was applied on the keeper's Raft loop. Only the writing of tombstones had been cut into slices. Decoding a list, weighing it, keeping held people's requests and placing a part of a hold were each one step.
Such a step held up heartbeats, and the record that every new person's key waits for.

| option | verdict |
|---|---|
| Slice each of those steps too | Not built. Each needs its own staging, and the next long step would bring the bug back. |
| Smaller parts | It helps holds, as the last row shows, but more lists could be accepted only in part. |
| Apply the ledger on a loop of its own | **Chosen.** No step of it, however long, touches Raft. |

**Fix.** Raft hands each command to the ledger's loop, and goes on. Records of new keys depend only on who owns the registry, so the Raft loop keeps its own copy of that (`ExtentRecorder`). A large request is no longer decoded on the network thread that tells nodes the time.
Raft lost its `prepare` and `overtake`, and gained `caughtUp`, by which snapshots wait for the loop and its backlog is bounded.

| erase 160,000, of whom 150,000 are held, on four cores; in turn | longest gap in appends |
|---|---|
| Before | 2.4, 2.9 and 2.7 s |
| After | 0.1, 0.1 and 0.1 s |

The machine was quicker than the tester's, so the old build stayed under the script's limit of 3 s.

**Tests.** `LongListTest`, which occupies the ledger's loop, and `LongCommandTest`. The simulator gives computation no time, so neither could run on the old code.

**Cost.** A command takes two more changes of thread. Leases are still renewed on the ledger's loop, so one step of over 4 s would let them lapse.
