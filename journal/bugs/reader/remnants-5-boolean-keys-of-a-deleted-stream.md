# remnants-5: once its stream was deleted, an archive's erased boolean key hid a living entry

**Found by** the fixer of erasure (a model), from a tester's lead, on real processes.

**How it showed.** After `stream delete`, the library opened an erased key of a `map<bool, string>` as `false`, beside someone else's `false`. A decoder keeps only one of them.

**Cause.** The cluster mended such keys only by a present policy that had the record's type.

**Fix.** With no such policy it goes by the schema alone.

**Test.** `SealedReaderTest.soDoesAnErasedBooleanKey`.

**Cost.** None.
