# proofs-3: a takeover forgot the source of a later import

**Found by** the tester of the designs' leads (a model).

**How it showed.** An import began after the newest backup. After a takeover and the write-off of the old disks, a person became `erased` while Kafka still served her name.

**Cause.** `Takeover` took the outstanding copies only from the newest manifest.

**Fix.** Each of its edits, before the fence too, takes the sources from the keepers' copy of the old metadata. `stream import` of one topic waits until they have saved it. Every other later copy is on the old disks, which are listed anyway, or in the ledger.

**Test.** `SuccessionTest.theSourceOfAnImportSinceTheBackupStillHoldsErasuresUp`.

**Cost.** `stream import` of one topic times out without the keepers. A source that an earlier takeover forgot is not listed again.
