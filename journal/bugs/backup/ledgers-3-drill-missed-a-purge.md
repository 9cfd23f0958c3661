# ledgers-3: a drill went on serving a purged consumer, and receipts left it out

**Found by** a tester of receipts (a model), by reading, and then in the simulator.

**How it showed.** A consumer read on a drill, its store was wiped, and the operator ran `consumer purged`. It read there again within the minute. No receipt named it.

**Cause.** A node remembers for a minute whom it has [noted](../cluster/lead-20-served-before-it-was-recorded.md). The purge deleted the note, and nothing told the drill. The owner is safe, since its own rows name whoever it still serves.

**The first fix fell short.** A drill's node read the notes every 2 s, and forgot those that were gone. That left a read within 2 s of the purge, and every consumer of a drill of 0.3.0.
The second fix's author (a model) found a third case by reading: a `sealed` consumer of a drill was never noted, though a later policy can make the clear fields that it kept personal. The owner had the same gap for a `sealed` consumer that was removed before the next migration, which now counts it.

**Options.**

| option | verdict |
|---|---|
| Ask the ledger before each fetch on a drill | Exact, but a round trip for every fetch. |
| Note once more after a reader's last fetch | It would undo a purge that was true. |
| Have the purge wait for each drill's answer | The owner can't tell a deleted drill from a slow one. |
| Make a node's own note a lease, and have the purge outwait it | Chosen. It replaces the first fix's polling, and covers the owner's nodes too. |
| Have an upgraded drill of 0.3.0 note all its rows | It misses drills that are deleted or never upgraded, and brings back purged names. |

**Fix.** A node trusts its own note for 3 s from when it sent it, and `consumer purged` answers 3.5 s after it has deleted the notes. So a read after the answer is always noted afresh.
`DrillReaders` keeps drills' notes apart from the owner's, whose tidying could delete them. It notes a `sealed` consumer under the id that the drill would have as a plaintext copy, and receipts name it once that copy is listed.
A drill says before it first serves that it notes its readers. For any other, receipts name `(consumers of drill NAME)` until that is purged, or the drill takes over.

**Tests.** `DrillReadersTest`, and `SinceTheBackupTest.andIfItsLastReadThereIsJustAfterThePurge`.

**Cost.** `consumer purged` takes 3.5 s. A drill's node reads the ledger once a second for each consumer that is fetching. A receipt reads the catalogue of backups.
