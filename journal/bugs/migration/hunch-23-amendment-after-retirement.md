# hunch-23: an amendment after retirement forgot how far scrubs had gone

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** A partition was behind its stream's retirement, as after a restore, and only some of its replicas had been scrubbed of an erased buyer's drift. An amendment made that field clear, and the replicas then read different events.
Consumers wait for such a partition, so none saw both. But whether the erased field came back depended on which replica sealed it.

**Cause.** The fix of [core-4](core-4-scrubs-under-two-versions.md) recorded a scrub's reach only while the stream had its plaintext.

**Fix.** Every amendment records it.

**Test.** `CatchUpTest.itsReplicasAgreeWhenThePolicyIsAmendedAfterRetirement`.

**Cost.** None. Only plaintext is scrubbed again.
