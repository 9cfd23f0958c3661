# embers-6: Large erasure lists cost the ledger leader after leader on crowded cores, and appends stopped

**Found by** the tester of the core (a model), in two recorded histories that stalled (seeds 8801 and 8811), and then with a script.

**How it showed.** Seven servers shared four cores. Three overlapping lists of 100,000 ids were sent at once, and again until `key-destroyed`. With no fault, the ledger changed its leader about ten times, and next to nothing was appended for 18 to 24 s. Nothing was lost. In the histories it had not ended after 2.5 and 4.5 minutes. Lists of 10,000 from one sender caused no change of leader.

**Cause.** A list is one command, and each keeper applies it in one step on the loop that also sends and answers Raft's heartbeats. `Applier` yields between entries, never within one. In 160 thread dumps of that loop, 33 were in `Requests.erase`, mostly in `TombstoneTable`, and 5 in `LedgerRpcHandler.find`. The three lists took about 2 s of each loop's CPU time, spread over several seconds, and a follower campaigns after 1 to 1.4 s of silence. `local start` makes this worse: its keepers run at nice 5, without the optimising compiler. While the ledger has no steady leader, the nodes' leases run out, so appends wait.

By reading, it feeds itself: `LedgerClient` sends a command again when its leader is lost or slow, and the keepers go through the whole list again.

**Where it shows.** Each row is one run with no fault. The servers had these cores to themselves, on a machine that was otherwise busy.

| Build | Cores | New leaders | Appends |
|---|---|---|---|
| Before 0.3.0 | 4 | 5 | None for over 12 s, and longer on two partitions |
| Before 0.3.0, while thread dumps were taken | 4 | 13 | None for about 37 s |
| Before 0.3.0 | 8 | 0 | Went on |
| Before 0.3.0, without `SHREDLOG_CROWDED` | 4 | 1 | None for over 6 s |
| 0.2.0 | 4 | 4 | Went on |
| Before 0.3.0, in commands of 20,000 key ids | 4 | 0 | Went on |
| The same again | 4 | 1 | Went on, but one partition paused for over 6 s |

So 0.2.0 lost leaders too, but its appends did not stop. The likely difference is `ErasePeople`, which came with the fixes to holds and makes several passes over the list. That was not bisected.

**Still open.** Two changes were tried.

- Byte buffers in place of memory segments in `TombstoneTable` gained next to nothing without the optimising compiler: about 190 ms for 100,000 ids, against 200.
- Lowering `PeopleCommands.IDS_PER_COMMAND` from 500,000 to 20,000 ended the churn, as the last two rows show. It was not kept, because a list of ordinary ids would no longer be one commit. It would get several receipts where the manual promises one, and could be accepted only in part. Holds are cut by the same constant.

A fix that keeps one commit must apply an entry in slices, and hide the half-applied state from queries and snapshots.

**Test.** `testing/bugs/embers/embers-6.py` is expected to fail on four cores. It passes on eight.
