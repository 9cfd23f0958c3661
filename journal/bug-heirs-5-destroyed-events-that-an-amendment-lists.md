# heirs-5: a restore brings back destroyed events if an amendment lists their type

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** An event of an unknown type was quarantined, and its key destroyed. An amendment listed the type. The cluster served null, and a drill served the event.

**Cause.** A sealed backup from after the amendment has the event under the keys that the amended policy gives it, as in [heirs-4](bug-heirs-4-backup-after-an-amendment.md). With a plaintext backup, [rows-8's fix](bug-rows-8-destroyed-quarantine-came-back.md) withholds only what the newest policy quarantines.

**Still open.** No code was tried, for lack of time. The ledger has neither the destroyed events' offsets, of which there may be any number, nor the policy that quarantined them. A fix would note that policy at `destroy`, and have a restore withhold and seal by it as well as by the newest.

**Test.** `SinceTheBackupTest.whatWasDestroyedStaysSoThoughAnAmendmentListsItsType` is expected to fail.
