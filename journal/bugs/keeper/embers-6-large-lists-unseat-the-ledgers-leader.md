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

**Tried first, and dropped.**

- Byte buffers in place of memory segments in `TombstoneTable` gained next to nothing without the optimising compiler: about 190 ms for 100,000 ids, against 200.
- Lowering `PeopleCommands.IDS_PER_COMMAND` from 500,000 to 20,000 ended the churn, as the last two rows show. It was not kept, because a list of ordinary ids would no longer be one commit. It would get several receipts where the manual promises one, and could be accepted only in part. Holds are cut by the same constant.

**Fix.** A list is still one commit and one receipt. No stored form or call has changed.

1. A state machine may prepare a command in slices, with the loop's other work in between (`StateMachine.prepare`). The ledger stages a list's tombstones beyond its visible end, 2,000 people at a time, and shows them at once (`ListErasure`). Snapshots and queries see nothing until then. Each id is looked up once or twice, where it was five times.
2. Confirmations of leadership don't wait for that command, since nobody has been told of it. Otherwise leases would have run out just as before.
3. The leader weighs a list without looking anyone up, unless the ledger is nearly full. It answers a long look-up in slices, and a client gives a long list more time before sending it again.
4. The record of a shard's extent overtakes the list (`StateMachine.overtake`). No new person's key is handed out without it, and it is a maximum, so its order can't matter unless a takeover or a recovery lies between.
5. Holds and releases, which have no receipt, are sent in parts of 20,000 key ids.

It was a wrong guess that 1 and 2 would be enough. They mostly ended the elections, but appends still stopped, as 30% of them named new people. A profile showed about 6 s of each keeper's loop in `TombstoneTable`, behind which their extents waited.

Each row is one run of a local cluster on four cores of an overloaded machine, with 400,000 keys and 200 appends a second. A cell has the seconds to `key-destroyed`, the ledger's new leaders, and the longest gap in any partition's appends.

| build | one list of 200,000 | then three of 100,000 at once |
|---|---|---|
| Before | 32 s, 7, 16.4 s | 38 s, 8, 27.7 s |
| With 1, 2 and most of 3 | 14 s, 0, 4.5 s | 25 s, 3, 15.4 s |
| The same again | 15 s, 0, 6.0 s | 24 s, 0, 14.6 s |
| The same, beside a build and tests on those cores | 48 s, 5, 18.9 s | 24 s, 1, 19.0 s |
| All | 10 s, 0, 0.6 s | 8 s, 0, 0.8 s |
| Before, again | 19 s, 3, 13.0 s | 27 s, 9, 13.4 s |
| All, again | 10 s, 0, 1.1 s | 8 s, 0, 1.2 s |
| Before, a third time | 26 s, 7, 14.6 s | 14 s, 4, 11.1 s |
| All, a third time | 11 s, 0, 1.4 s | 9 s, 0, 1.4 s |

The whole fix was not tried beside a build, a backfill or 3,000 appends a second.

**Tests.** `LongListTest`, `LongCommandTest`, and `LedgerStateTest.aLongListIsPreparedInSlicesAndThenShowsAtOnceAsOneRequest`. They replace a script that needed four crowded cores.

**Cost.** Each slice rests for up to a millisecond. Other erasures, holds and notes still wait behind a list. A long list of holds can be accepted in part, and then says so. A list whose people are nearly all held, or were erased under another reference, still ends in one longer step.
