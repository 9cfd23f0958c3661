# owned-9: a long list was refused after its first parts were erased

**Found by** the model that listed what the project's own pages admit.

**How it showed.** A list of over 20,000 ids was refused for room, for a kept purpose or for a readmitted person, with 409, which means that nothing was done.

**Cause.** Only the ledger knows those three, and it was asked part by part, as it committed them.

**Fix.** `ErasureChecks` has the ledger try every part out first, and asks for room for their sum. A refusal that comes later all the same is a 504, at which the command stops. So is the discovery of another form after the erasure, which was a 409 too.

The first version tried every list out. With 1.2 s to the keepers, 180,000 ids then took two more turns of 40 s. So a plain list is tried out only if anyone has been readmitted, or if a bound that needs no look-up doesn't fit.

**Test.** `LongListJobTest.nobodyIsErasedIfTheLedgerWouldRefuseTheEnd`, `orHasRoomOnlyForItsStart` and `aRefusalAfterAnAcceptedPartNeverSaysThatNothingWasDone`, and `LateFormsTest`.

**Cost.** A long list's ids are hashed twice. One that is tried out is also looked up twice, with a round trip for each 2,000 key ids.
