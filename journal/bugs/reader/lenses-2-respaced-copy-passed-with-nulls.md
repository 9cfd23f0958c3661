# lenses-2: a respaced copy of a sealed record passed through with its nulls

**Found by** the tester of clients and connectors (a model), as a lead.

**How it showed.** A job parsed sealed JSON and wrote it again, with its headers, to a stream with no policy. The library gave a living person's nulls, and no error.

**Cause.** The fix of seals-6 took every value that didn't authenticate for the job's own.

**Fix.** It first tries the two usual spacings. If one authenticates, the record is a changed copy, and the library throws, as 0.4.0 did.

**Test.** `SealedReaderTest.aRespacedCopyIsRefused`.

**Cost.** Up to two more tries for each derived record.

**Not taken.** Refusing every value with a null would bring seals-6 back. A copy that was changed in another way can't be told from a derived record. It comes back as written, still with `shredlog-sealed`, as the manual says.
