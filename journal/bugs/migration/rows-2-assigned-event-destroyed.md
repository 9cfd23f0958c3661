# rows-2: after a restore from images, a living person's assigned event was destroyed

**Found by** the tester of the recovery procedures (a model). It has the cause of [rows-1](rows-1-assignment-lost-in-recovery.md), which tells how it showed.

**Cause of what that fix left.** The metadata kept an assigned event only until its stream was next migrated, and within 4 MiB. Otherwise the recovery sealed it afresh from the quarantine key, and if that was destroyed, it read as erased.

**Fix.** At each retirement the leader saves the event again as the new generation has it, and only then is the old one's secret destroyed (`EventKeeper`). A partition that has gone back takes the newest form, whatever its own generation: it serves nobody from a retired one, and its backfill seals the event afresh. Erasures now wait for the old secret's destruction too. An event that has expired gives up its room.

**Where nothing can keep it.** Past 4 MiB, or where only a later policy attributed the events, there may be any number of them, and the images have no other copy. `quarantine destroy` is then refused until the operator says, with `--no-old-disks`, that no such image or replica is left (`OldDisks`).

**Not taken.** Keeping the old form under its owners' keys alone: a later policy may find in it someone else, whose erasure would not reach it.

**Tests.** `RecoveredAssignmentsTest`. Its first runs stalled on `keys-lost`, since the images lack the destroyed key's tombstone, so two tests also recover the key shard.

**Cost.** Two tables. Retirement takes a second or two longer for a stream with assignments, and needs the keepers. `destroy` may need the flag.
