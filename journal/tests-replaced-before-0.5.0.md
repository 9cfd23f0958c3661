# Tests that were replaced before 0.5.0

A test may be replaced only if it was itself wrong, and only by one as strict. These were changed while the bugs of 0.4.0 were fixed.
A model which wrote none of them checked them, by reading every changed line of the existing tests. It ran only what a row says was run.
Two had become looser than their reasons needed. It tightened them, and nobody else has checked those two edits.
Added cases, moved helpers and changed signatures are left out.

| test | what changed | why | verdict |
|---|---|---|---|
| The history's rule for old images | An image is excused until a witness answers its node, not until the node listens. | The old rule hid annals-1. | Stricter there. But it no longer searched the replaced folder for `plaintext-written` and `plaintext-left`, nor recorded everyone's state. Both are back. A short run (seed 7, with `--faults old_leader --rounds 1 --history 20000`) then broke no rule. |
| `SuccessionTest`, a later `latest` group | One that is known only by its commits replays from the start. | It demanded salvors-1. | As strict: it demands one exact offset. |
| `WholeTransactionsTest` | Its writer sends a batch again after `TRY_AGAIN`. | After an abort, a batch on a new connection is challenged. | Looser, as any batch could be refused once. Now only a writer that has aborted sends again. It was run, and passes. |
| `TransactionLimitsTest`, `WholeTransactionsTest` | Callers connect after the coordinator's election. | Older connections are challenged. | As strict. |
| `TransactionModelTest` | One planted bug uses kafkajs's exemption. | Java's is gone. | As strict, with the same seeds. It was run, and passes. |
| `TransactionalClientsTest.delayedOffsets…` | Expects error 3, not 14. | kafkajs doesn't retry 14 (proofs-11). | As strict. The late offset must still not count. |
| `CompactedBackupTest.aBackupThatStalls…`, `EarlierBackupsTest.aBackupThatBeganAsSound…` | The first try must be revoked and the second right. | They demanded the failure that was admitted-13. | As strict. |
| `SinceTheBackupTest.aConsumerOfAType…` | Deletes the stream first. | It relied on buckets-2. | The same assertions. |
| `RestoredPurposesTest`, four cases | Take a backup before they erase. | They erased what a backup had to keep (safes-6). | The same assertions. |
| `NewerFormatsTest` | The ledger's unknown version is 6. | Version 5 now exists. | As strict. |
| `KeptPurposesTest.theLastReadings…` | Three clocks of seven are silent, not four. | It had a minority set a date (admitted-4). | As strict. A new test demands that the old case is refused. |
| `PurposesTest.aPurposeGains…` | Narrowing `tax` is a move. | Values that it leaves undeclared go to the person's own key. | The old answer was wrong. As strict. |
| `AnonymousEventsTest.onlyASoundEvent…` | An event with an undeclared value isn't anonymous. | That may be a renamed id (admitted-6). | The old answer was wrong. As strict. |
| `UserAdminTest` | Judges tokens by the agreed time. | So do the nodes. | As strict. |
| `ImportFaultsTest`, three cases | Wait for the copy before they promote. | The manual says that promotion is refused while it is behind (hurry-2). | The old ones raced. The same assertions. |
| `ImportFaultsTest`, `ApacheKafka` | Wait for Kafka to apply ACLs, and restart nodes in `finally`. | hurry-2 | Setup only. |
| `ImportFaultsTest.anEmptiedPartition…` | Without the keepers, `stream import` must say that it isn't saved. | It demanded a success that a takeover could lose (proofs-3). | As strict. |
| `ImportFaultsTest.retentionDeletesNothing…` | Promotes with `--without retention`. | A shorter retention now stops promotion (proofs-2). | The same assertions. |
| `ImportFaultsTest.aMovedGroup…` | A sleep is gone. | It hid hurry-1. | Stricter. |
| `ImportByPatternTest.laterTopics…` | Promotion must refuse a topic whose stream was deleted, until it is excluded. | That topic is not copied. | Stricter. |
| `EstateRunbookTest` | Runs the deletion that promotion prints, and another topic must survive. | Promotion now names the topics to delete. | Stricter. |
| `ConsoleAnswersTest.theTimeLeft…` | Expects "at least 40 min". | The figure is a bound (panels-8). | As strict. |
| `RollingUpgradeTest`, `MixedCommandsTest`, `UpgradeTest` | Start from 0.4.0 too. | It is released. | Stricter. The cases for 0.3.0 are the same. |
| `CompactionWalkTest` | A held person's tombstones must stay too. | It passed over them. | Stricter. |
| `AclGrantsTest`, `CompactionTest`, `@KnownBug` | Two marks are gone, and a marked test must now fail. | final-5 and final-6 are fixed. | Stricter. |
| `FieldOrderTest` | Leaves the seal's last four bytes out of its comparison, once it has shown them to be the checksum of the rest. | couriers-5 | As strict. |
| `OldImageTest.aZoneThatIsOnlyCutOffDoesNot` | Its successor demands a wait, and `erased` after a write-off. | cellars-4's fix gives up what it demanded. The test was not wrong. | Stricter on safety, and looser on progress. |
| The `recovery` scenario | A `sealed` consumer that had moved need not catch up after a takeover, while the migration is held. | It demanded executors-1. | As strict otherwise. It now also demands the sealed form through every disaster. |
| `KafkaServerTest` | Reads the answers that free the room before it sends its last append. | It raced with their release, and once failed CI. | As strict. |
| `OvertakenCommitTest` | Waits until the later commit is acknowledged, and reads it with a new consumer. | The member's own `committed()` often gave null, probably by reusing the request of an unfinished poll. | As strict. It still fails with the guard off. |
| `WholeTransactionsTest` | Deletes events below the guard that refuses trims during a backup. | cellars-6 | As strict. |
| `wholecheck.py`, R2 | An order that was replaced before its table had a policy, and that no later read shows, gives nobody a key for `tax`. | It demanded a keep for someone who never had that key. | As strict for everyone else: 1,632 of 1,635 people stay covered in that record, and its five plants are caught. |
| `LostPositionsTest` | Replaces the script of trails-8, and demands a wait. | The script demanded the first offset. | Less strict: it empties all three replicas, and has no stale survivor. The reader ran that fault too, and the group waits. |
| `ImportedKeysLostTest` | Restarts the nodes once more before it copies the key shards. | After a kill, their last entries may be only in the journal. It once failed so. | As strict. |
| `TopicUpkeepTest` | Refuses `retention.ms=-2`, and demands that 0 works. | It demanded trails-10. | As strict. |
| The scripts of bilges-1, bilges-3 and sextons-3 | Quick tests replace them. | They are fixed. | Less strict: no real heap, and no real Streams. |
| `deskcheck.py`, H5 | A migration excuses no failed backup. | admitted-13 | Stricter. |
| The simulation's `Inspector` | Excuses nobody who was asked for once the disk was found old. | annals-1 | Stricter. |
| `PurposeScenario` | Excuses no lost `tax` value after the readers step. | That is a loss. | Stricter. |
| `TransferScenario` | Gains the form `pauses`. | annals-2 | The old form draws the same numbers. |
| The tester's script for annals-1 | Writes one event to the stream that is to hold the erasure up. | An empty stream no longer does, so the person was `erased` before the image was put back. | As strict. It was run: it shows the bug on 0.4.0, and passes now. Without its cut the person becomes `erased`, and the disk is clean. |
