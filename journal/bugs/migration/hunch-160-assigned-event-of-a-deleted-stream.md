# hunch-160: deleting a stream in mid-migration let erasures finish before its assigned events had gone

**Found by** a fixer (a model), by reading. A test then showed it.

**How it showed.** A stream with an assigned event was deleted during its second migration. An erasure became `erased` up to a second before the secret of the metadata's copy of that event was destroyed. The new policy may have made that copy's clear parts personal.

**Cause.** The disks' rows stand for that copy. Retirement strikes them only once it has gone, but a deletion struck each as soon as its files had.

**Fix.** A deleted stream's disks stay listed while the metadata has any of its assigned events.

**Test.** `RecoveredAssignmentsTest.noErasureInAMigrationEndsWhileTheOldGenerationsSecretLives`.

**Cost.** Such an erasure takes about a second longer.
