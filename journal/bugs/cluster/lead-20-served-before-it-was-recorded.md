# lead-20, lead-11, crates-11: a consumer was served before anything lasting knew of it

**Found by** a reviewer of the known issues (a model), on real processes.

**How it showed.** A receipt left out a consumer that had read the person: while the controller was away, before its node restarted (lead-20); on a drill (lead-11); or while the keepers were away, before a takeover (crates-11).

**Cause.** A consumer was served first, and recorded afterwards. A drill recorded it only in its own metadata.

**Options.**

| option | verdict |
|---|---|
| Serve once the consumer's row is committed, noted in the ledger and marked | Three commits before a first fetch, and new consumers would wait for the controller, without which reads are promised to go on. |
| Have a drill note all its recipients | It inherits its backup's, so names that were purged since would come back. |
| A new prefix for drills' notes | Keepers of 0.3.0 refuse a drill's note under it, and a drill may borrow those. |
| The serving node notes the name in the ledger, and then serves | Chosen. It is one commit, and the same on a drill and with no controller. |

**Fix.** `ConsumerNotes` holds a first fetch until the ledger has the name. Receipts add those names, and `consumer purged` deletes them. `LaterRecipients` marks in the metadata whom the ledger has, so a known consumer needs neither service, and then drops the node's note.

**Tests.** In `SinceTheBackupTest`: `whileTheKeepersAreAwayOnlyAConsumerThatTheyKnowIsServed`, `aReceiptNamesAConsumerThatCameWhileTheControllerWasAwayThoughItsNodeRestarted` and `andOneThatReadOnADrillUntilItIsPurged`.

**Cost.** Routing a fetch looks up one more row. A new name's first fetch waits for a commit among the keepers, and for as long as they are away, even on a stream with no policy. One that a stream has no room to record waits too. `consumer purged` needs the keepers.
