# operations-4: the reader library ignored `quarantine assign`

**Found by** the reviewer of operations (a model).

**How it showed.** A `sealed` consumer kept two quarantined records, which were then assigned. The library opened one after its person's key was destroyed. After `quarantine destroy` it marked the other, a living person's, as erased.

**Cause.** A kept record is under the quarantine key alone, and the cluster went on lending that key.

**Fix.** An assignment is noted in the metadata. From then on that key is never lent, running libraries [drop it](bug-access-2-cached-quarantine-key.md), and its records are marked as withheld, not as erased, even once it is destroyed.

**Still open.** The library can't open the living person's kept record: its only key has been destroyed, which is the purpose of `destroy`. The consumer must fetch that offset again, as the command and the manual now say.
Having the library fetch it was rejected, since a kept event need not have its partition or offset, and may outlive the stream's retention.

The kept bytes were made before anyone knew whose they were, and depend on no secret but that key. So once it is gone, only something that was put aside for that one record can open it: its plaintext or its keystream, under its owners' keys, for as long as any consumer may keep it.
That was designed and not built. An event is sealed under the quarantine key again, with a new nonce, by each migration and by a backup in mid-migration, and the cluster keeps none of those nonces. So it would miss some copies, and could do nothing for keys that are destroyed already. Keeping the key itself would let anyone open the events that `destroy` is meant to end.

**Test.** `ReaderLibraryTest.aRecordThatWasAssignedOutOfQuarantineIsWithheldAndNeverCalledErased`.

**Cost.** After one assignment, the library opens none of that key's records, assigned or not.
