# What a backup is judged by

## The problem

Two decisions about a backup went by its stream's present state: whether it has plaintext, and whether the cluster may revoke it. The state moves on and the backup does not. Four scripts showed a false `erased` or the loss of an only copy: [spanners-2](bugs/backup/spanners-2-a-classification-was-taken-back.md) and [spanners-1](bugs/backup/spanners-1-the-only-copy-was-revoked.md) have them.

## Whether it is plaintext

| option | verdict |
|---|---|
| Never take the stream's note back | No. Every later backup would be plaintext too, and no erasure could end while the stream is backed up. |
| A note for each backup and stream, as the report proposed | It works, but takes a note for every backup at each change, a conversion of 0.6.0's notes, and a new rule for sharing. A backup that is beginning can miss its note. |
| A count in the stream's one note | No. A 0.6.0 node rewrites that note during an upgrade, and the count would go back. |
| A numbered note for each time, and the number in the backup's `revision` | **Chosen.** Policies already use the revision so, and sharing already compares it. A backup that read a stale number errs towards plaintext. 0.6.0's backups have 0, so they need no conversion. |

The new notes' names don't begin with `backup`, since a 0.6.0 node decodes all of those and would stop at an unknown kind. So they need not wait for the switch.

## Whether it may be revoked

| option | verdict |
|---|---|
| At each takeover, note the backups whose events the stream lacks | No. It lists the known ways to lose events, and `partition recover`, `partition restore` and restored images are others. A missing note would mean "destroy", and 0.6.0's takeovers wrote none. |
| Revoke only within one epoch, with no recovery between | Too strict. The usual takeover of a migrating stream would leave erasures waiting for the very backup that it restored. |
| Compare the two backups' ends | No. The ledger has no ends, and offsets skip at a loss, so the later end is always higher. |
| Require a proof of descent | **Chosen.** Every loss of a log raises its number of recovery first, and a takeover names its source. A missing note means "keep". |

The first version asked that only of the later backup. That broke a promise which 0.6.0 kept: an operator who skips a stream because its sealed backup is damaged would have lost the plaintext one too. So the stream itself must descend from the earlier backup as well.

A recovery of key shards begins an epoch with no source, so it breaks the descent too. That is right: a plaintext backup may have the only readable copy of values whose keys were lost.

Two backups of one generation and epoch are ordered by the cluster's time as they began. If they ran side by side, the earlier can end a moment later in the log than the one that a takeover restores. Those events are ones that the takeover's question gave up.
