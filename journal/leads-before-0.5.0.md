# The leads before 0.5.0

The testers of 0.4.0, which were models, ended their reports with suspicions from reading the code. These have been looked at so far. "Changed" means that the code was mended with no failing case seen.

| lead | verdict | how it was tried |
|---|---|---|
| **Transactions and tables** | | |
| A late `transaction.open` reopens a committed transaction | real, fixed on the node that was sent the end | DelayedRequestsTest |
| A repeated commit is told "fenced" | real, fixed until the successor begins a transaction | DelayedRequestsTest |
| A failed pause holds commits (Q14) | real, fixed | TransactionTest |
| librdkafka's abort of an unbegun transaction gets INVALID_TXN_STATE | changed to succeed | a scratch script with librdkafka 2.0.2 passes on real processes; not run before the change, and no test in the project |
| `IdState.fateOf`: a survivor two commits behind | left: needs a lost majority, and is named and alarmed (admitted-1) | read only |
| `OffsetsApi.store` notes aborted offsets | not tried | |
| `Trimmer.review` drops a released value, and its tombstone follows at once | real, fixed | CompactionChangesTest |
| An aborted event from the future stops passes | real, fixed | CompactionChangesTest |
| A pass with no memory raises no alarm | changed: it counts as failing | read only, no test |
| An assigned event never supersedes; an interrupted forced pass leaves versions | covered by folds-1's and proofs-13's fixes | read only |
| `SealedReader`: partly quarantined keys | covered by seals-1's fix | read only |
| After a timeout, Java's abort succeeds and its next transaction is fenced (tellers) | not tried | |
| `participantFor` throws outside its handler; admitted-9's naming of consumers | not tried | |
| **Erasures** | | |
| `KeepWatcher` never asks; `wouldKeep` for someone erased in part | bug (trials-7), fixed | script, test |
| Folding a purpose into the person | bug (trials-3), fixed | script, test |
| The guard reads a stale image | bug, fixed with safes-9 | script, test |
| A third migration drops the guard | guarded now | `MovingValuesTest`, backups and images |
| Holds and exports ignore other forms | bugs (trials-1, trials-5), fixed | scripts, tests |
| A migration destroys assigned events | bug (trials-4), fixed | script, test |
| Keys counted twice; a wait counts strangers' spans; `consumer purged` | bugs (trials-6, -11, -13), fixed | scripts, tests |
| A held `--purpose P` runs though P has since become kept | still so, as in 0.4.0, and now in the manual: it needs no override | `KeptDatesTest` |
| Other written-off copies count as sealed | fixed for every copy that stands for a living stream's events; a written-off backup or lost disk still counts as sealed | test for quarantine, the rest by reading |
| A second spelling's receipt says no event matched | bug, fixed for new runs | `FormsTest` |
| `MovingValues` ignores deleted streams that a backup has | not tried | |
| **Backups and takeovers** | | |
| `Takeover.destroy`: a late repeat undoes `auth remove` | Cause removed with safes-11 | `SuccessionTest` (repeats and overlaps) |
| `Metadata.inherit`: a drill's authority outlives `auth remove` | Fixed with safes-7 | `SuccessionTest`, on a lasting table |
| `Drills.create`: later settings and partitions | Settings fixed with safes-5. Partitions stay the backup's, and the manual says so. | `SuccessionTest` |
| `Outline.withOnly`: offsets of a partition that the backup lacks | Fixed with pacts-6 | `BackupTest.noCommittedOffsetPointsPastABackup` |
| `Enrolment.relistCopies` skips replicas that moved away | Cause removed with trials-2 | By reading |
| 0.3.0's command backs up a table | Fixed with ladders-2 | `MixedCommandsTest` |
| `EventKeeper.prune`: secrets outlive a takeover | Real. Fixed for assigned events. Logins of lost imports and of a schema registry still live, as do earlier takeovers' secrets. | Simulator |
| `RestoreCommand` reads `newestKeys` before the load | Fixed | `TakeoverTest.theKeysOfABackupThatEndsJustBeforeTheFenceAreKept` |
| A second migration restarts anonymous lives | quarantine.md says so | By reading |
| `RestoreCommand.survivorsOf` refuses an heir that has made no backup | Holds by reading. Not fixed. | Not run |
| `RestoreJob.attach`: a plaintext backup under a later `anonymous` policy | Not tried | |
| New: a schema that is added on a drill outlives its takeover, and its id may mean another in the real registry | Not tried | |
| New: a `--match` import doesn't wait for the keepers to save each source (proofs-3 by a narrow window) | Not tried | |
| **Keepers after a takeover, and lag** | | |
| buckets-1 on a drill, and on a node cut off before the takeover | held; fixed | simulator |
| A doubt about a keeper's disk never ends without its controller | held; fixed | simulator |
| `consumer lag` counts a recovery's gap (admitted in recovery.md) | held; fixed | simulator |
| An unadopted keeper writes `ErasureRoom` to the dead cluster, so the heir has no limit on erasures | open | read only |
| buckets-4's old keeper may misapply entries | it now hangs up on the others' greetings | script showed it out of reach; its state was not inspected |
| A group's age bound restarts with its leader's process | limit, in operations.md | read only |
| **Imports and logins** | | |
| An import with its own login escapes `--max-rate` | changed | reading only |
| Receipts omit share groups | changed | the test sees the same watch's alarm, not a receipt |
| A broker's DescribeLogDirs error passes `import-finish` | changed | reading only |
| A repeat erases waiting topics' policies | changed | reading only |
| A repeat drops `--keep-all` | fixed | OrdersTest |
| A topic appears after promotion | alarm | SeveralSourcesTest |
| `group.protocol=streams` jobs | changed | reading only |
| `"exp": null` | fixed | TokenLoginTest |
| Indirect CRLs, `removeFromCRL` | changed | reading only |
| A topic that waits for its policy starts late | no bug: it begins as any import does, under an alarm | reading |
| A failed claim may capture a stream made here (`TopicTaker`) | open, plausible | reading |
| A source cloned with its disks passes for a new address | open | reading |
| Authorities of one name share revoked serials | open, errs to refusal | reading |
| `TableChecker` and a change of the source's leader; positions between deletion and finish; wilds' other leads | not tried | |
| **Sealing and clocks** | | |
| Tokens go by one clock | changed to the heard clocks | by reading; TokenLoginTest passes, no test with a wrong clock |
| A slow zone expires notices; median of four | fixed by wards-1 | AgreedTimeTest |
| mtls and policies by pattern not audited; officer lacks `purpose set` | fixed | AccessTest for the members; the officer's view has no test |
| A fast clock stamps append times | fixed | AppendTimesTest.soItDoesIfItsClockIsAhead |
| Slow `key-destroyed` with 35 nodes | not tried | |
| ImportService ages a claim by own clocks; PastAlarms after a start with a fast clock; backups listed by creation time | open | reading |
| A blank value under a kept purpose makes its key | left: the blank may be real | reading |
| Backups redate anonymous history; amendment adds `anonymous` | not tried, beyond safes-1 | |
| An archive's anonymous values expire by the first day's key | left: the kept record has no other key | reading |
| `LendingHandler.mend` after a stream's deletion | not tried | |
| **Memory and disks** | | |
| `Tail`, `RaftLog.defer`, `AnswerBudget`'s floor, `LogLoads`, `PendingChunks`, peers' buffers, `Bodies`, joins and `Ledger.notes` have no bound for the node | not tried | |
| `SegmentLog.dropInPieces` deletes nothing after one failed unlink | not tried | |
| **From the testers of these fixes** | | |
| Moves ignore a node's capacity for partitions; new streams can land on dead nodes; a removed voter may block a recovery; a paused relay may vouch for stale metadata | not tried | |
| Several keepers that go back to an earlier release together may lock the master key | not tried | |
| A drill can run `keeper recover` and `node vouch --all` on the real keepers | not tried | |
| `sealed` consumers get plaintext after a takeover from a backup that predates the migration | seen once | |
| With `--keys-from`, one damaged chunk gives up sound keys | not tried | |
| `erasure-held-by-finding` with no finding, after an upgrade | seen once | |
| guilds-6 through `import --policy`; guilds-4 through a renamed type | not tried | |
| The printed deletion names topics that were made again and not copied, or that another stream still follows | not tried | |
| ladders-1's script showed the right lag in both of two runs, but in one `consumer-stalled` had not come 16 s into a limit of 10 s | seen once | |
