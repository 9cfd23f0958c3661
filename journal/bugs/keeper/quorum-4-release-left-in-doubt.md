# quorum-4: a request that 0.2.0 kept never ran, though every hold had been released

**Found by** the tester of the core under load and faults (a model).

**How it showed.** 0.2.0 held `Ada` and `17` under one reference, and kept a request to erase Ada. After the upgrade both were released, Ada first. She stayed held.

**Cause.** The fix for [ledger-2](../erasure/ledger-2-old-holds-of-two-spellings.md) left the hold on her case-blind id, since `17` might have been a spelling of it. Nothing looked at it again.

**Fix.** The ledger says whom a release has left in doubt. The node keeps their ids in a note, under a secret of its own, and the controller's leader asks for their release again when the holds have changed (`DeferredReleases`). That lifts only holds from before 0.3.0. The secret is then destroyed.

Marking the hold in the ledger, and lifting it there, was weighed. Her tombstone would then have had the notice of 17's release, and consumers would never have been told her id.

**Test.** `HeldPeopleTest.aReleaseThatWasLeftInDoubtIsFinishedOnceTheDoubtEnds`.

**Cost.** A query every 5 s, and a new kind of note.
