# heirs-2: after a takeover, retirement never ended and `quarantine assign` failed

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** Retirement waited for every disk, with no alarm. The old cluster had assigned an event and then migrated again.

**Cause.** [rows-2's fix](rows-2-assigned-event-destroyed.md) has retirement wait until assigned events are saved under the new generation's secret. That was named by stream and generation, and a takeover numbers generations afresh, so the old cluster had already destroyed it.

**Fix.** The name also has the keepers' epoch, which each takeover raises, and each row records its secret. A drill saves no events, since the secrets are its owner's.

**Test.** `SinceTheBackupTest.aTakeoverRetiresThoughTheOldClusterHadRetiredAssignedEventsOfThatGeneration`.

**Cost.** None.
