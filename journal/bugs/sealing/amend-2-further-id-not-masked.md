# amend-2: an amendment named a quarantined event's person, and the new stream still served her

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** After `id: [$.buyer, $.buyer_id]` and her erasure, the old stream masked her name and the new one didn't.

**Cause.** [migration-1's fix](migration-1-amendment-changed-owner.md) sent reads through the newest policy only for a change of owner or type.

**Fix.** `Amendment.Effect.namesMore` does so too.

**Test.** `AmendmentTest.aFurtherIdMasksWhatWasQuarantinedForWantOfIt`.
