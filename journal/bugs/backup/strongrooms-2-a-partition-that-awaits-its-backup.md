# strongrooms-2, strongrooms-4, strongrooms-3: a partition that awaits its backup in mid-migration passed for an empty one

**Found by** the tester of the fixes to backups and restores (a model).

**How it showed.** Such a partition has lost every replica, and stays closed until the migration has ended and `partition restore` is run again. Meanwhile:

- `quarantine list` showed none of its events, and `quarantine destroy` took their values unseen (strongrooms-2).
- `stream delete` passed a legal hold on one of its people (strongrooms-4).
- If the migration had a finding, no amendment was taken before the load, and no load before the migration's end (strongrooms-3).

**Cause.** Those two commands searched only what the partitions had then. The amendment and the load each waited for the other.

**Fix.** `HoldSearch` and `QuarantineReview` refuse a partition that awaits its load. So a deletion treats it as any partition that can't be read, and the quarantine's commands say to finish the restore.

An amendment that changes nothing in how stored events are read, such as one that lists a type that was refused, is now taken, and the awaited backup still fits. We first meant to compare the two policies at the load. But whether events may have been quarantined is known only for the newest version, so the load could have refused what each amendment had passed.

**What is left.** An amendment that gives stored values to other people is still refused until the load, since the backup would no longer fit. If a finding needs one, the ways on are a takeover and `--give-up`.

**Leads that are none.** The search for misplaced values and that for losses also pass over such a partition. The second guards only orders that are refused meanwhile, or that change no stored event. The first never counts a restored partition as whole, and a backup seals doubtful events afresh on their way out.

**Tests.** Three in `LostInMigrationTest`.
