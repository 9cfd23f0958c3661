# operations-4: the reader library ignored `quarantine assign`

**Found by** the reviewer of operations (a model).

**How it showed.** A `sealed` consumer kept two quarantined records, which were then assigned. The library opened one after its person's key was destroyed. After `quarantine destroy` it marked the other, a living person's, as erased.

**Cause.** A kept record is under the quarantine key alone, and the cluster went on lending that key.

**Fix.** An assignment is noted in the metadata. From then on that key is never lent, running libraries [drop it](access-2-cached-quarantine-key.md), and its records are marked as withheld, not as erased, even once it is destroyed.

**A limit, which the manual states.** The library can't open the living person's kept record: its only key has been destroyed, which is the purpose of `destroy`. The consumer must fetch that offset again, before retention takes it.
Having the library fetch it was rejected, since a kept event need not have its partition or offset, and may outlive the stream's retention.

No fix can open every such record:

1. The kept bytes were made before anyone knew whose they were, and depend on no secret but the quarantine key.
2. `destroy` promises that nobody can open the events that were not assigned, from any copy. They are under the same key, so it must be gone.
3. So only something that was put aside for that one record can open it: its plaintext or its keystream, under its owners' keys.
4. Nothing in a kept record says which event it is but its nonce. Each migration, and each backup in mid-migration, seals the event afresh with a new one, and the cluster keeps none of the old. So it can't know all the copies to put something aside for.

Records sealed from some later release on could be mended, and that is not built. Each quarantined event would have an id that migrations keep, and a key derived from that id and the quarantine key, which an assignment would put aside under its owners' keys.
That needs a new record format and lending call, and those keys would have to outlive the stream, its backups and every recovery. It would open no record that has been kept so far.

The library gives no wrong answer meanwhile: the record stays closed and marked as quarantined, and the cluster has the event under its owner's key.

**Test.** `ReaderLibraryTest.aRecordThatWasAssignedOutOfQuarantineIsWithheldAndNeverCalledErased`.

**Cost.** After one assignment, the library opens none of that key's records, assigned or not.
