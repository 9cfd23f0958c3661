# operations-4: the reader library ignored `quarantine assign`

**Found by** the reviewer of operations (a model).

**How it showed.** A `sealed` consumer kept two quarantined records, which were then assigned. The library opened one after its person's key was destroyed. After `quarantine destroy` it marked the other, a living person's, as erased.

**Cause.** A kept record is under the quarantine key alone, and the cluster went on lending that key.

**Fix.** An assignment is noted in the metadata. From then on that key is never lent, running libraries [drop it](bug-access-2-cached-quarantine-key.md), and its records are marked as withheld, not as erased, even once it is destroyed.

**Still open.** The library can't open the living person's kept record: its only key has been destroyed, which is the purpose of `destroy`. The consumer must fetch that offset again, as the command and the manual now say.
Having the library fetch it was rejected, since a kept event need not have its partition or offset, and may outlive the stream's retention.

No fix can open every such record:

1. The kept bytes were made before anyone knew whose they were, and depend on no secret but the quarantine key.
2. `destroy` promises that nobody can open the events that were not assigned, from any copy. They are under the same key, so it must be gone.
3. So only something that was put aside for that one record can open it: its plaintext or its keystream, under its owners' keys.
4. Nothing in a kept record says which event it is but its nonce. Each migration, and each backup in mid-migration, seals the event afresh with a new one, and the cluster keeps none of the old. So it can't know all the copies to put something aside for.

The library gives no wrong answer meanwhile: the record stays closed and marked as quarantined, and the cluster has the event under its owner's key.

**Test.** `ReaderLibraryTest.aRecordThatWasAssignedOutOfQuarantineIsWithheldAndNeverCalledErased`.

**Cost.** After one assignment, the library opens none of that key's records, assigned or not.
