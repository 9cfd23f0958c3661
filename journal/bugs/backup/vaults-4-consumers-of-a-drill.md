# vaults-4: a takeover on a drill forgot the consumers that the drill had given personal data

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** An `open` consumer read Ada's name on a drill, which then took over. Her receipt from that cluster did not name it.

**Cause.** The takeover puts the declarations back as the backup has them, and deleted the others' rows without remembering them as recipients.

**Fix.** It removes them as `consumer remove` does.

**Test.** `SinceTheBackupTest.andWhoWasGivenItOnItsOwnDrill`.

**Cost.** None.

**Not covered, by reading.** The owning cluster's receipts don't name the consumers of a drill, which tells nobody of them.
