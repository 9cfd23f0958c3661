# hunch-171: a resumed import could miss an assignment that a takeover was repeating

**Found by** a reader of the code (a model) as a lead, and shown by the fixer of restores (a model), in the simulator.

**How it showed.** An imported event was quarantined and assigned after the backup. After a takeover it was copied again, at each millisecond of a range. At four of them it stayed under the quarantine key, and its living owner lost it when that key was destroyed.

**Cause.** The takeover records an assignment past the log's end with owners and no event, and an import seals by those owners. But a batch that was sealed just before that record committed had not seen it, and nothing looked at the event again.

**Fix.** A partition takes no load that it must seal until it has every saved assignment.

**Test.** `SinceTheBackupTest.soItDoesIfAResumedImportCopiesTheEventOnlyThen`.

**Cost.** After a takeover or a recovery, an import waits for that as readers do: about a second.
