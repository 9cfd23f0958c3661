# crates-4: images from just before a takeover were put back unnoticed

**Found by** the tester of backups and takeovers (a model).

**How it showed.** A drill was imaged, took over and took appends. After a restore from those images there was no alarm, and three acknowledged offsets went to other events.

**Cause.** A drill's disks have no keepers as witnesses, so they were trusted at the start. When the newer metadata came back, its partitions skipped to the same offsets as the first time.

**Fix.** A disk that is shown to be old after it was trusted now stops its partitions, which another fix brought. An append could still get in before that. So when the metadata goes on from a takeover that the images lack, their streams skip further too (`Restoration`).

With that other fix alone, the reproducer ended with a cluster that was a drill again. If the disks were found old before the keepers had offered their metadata, the controller took them for keepers of an earlier release, and renumbered its own past theirs. It now asks half of them first.

**Tests.** `RestoredTogetherTest.imagesOfTheDrillThatTookOverGiveOutNoOffsetAgain` and `norDoTheyUndoTheTakeoverIfTheDisksAreFoundOldFirst`.

**Cost.** Such a restore skips 32 times 10^12 more offsets.
