# seals-6: the library threw for good on a plaintext record with forwarded headers

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** A job wrote a derived value, with the headers that it had read, to a stream with no policy. The library failed every call that had that record.

**Cause.** It took any `shredlog-sealed` header for the cluster's.

**Fix.** When a fetched record doesn't open, the library asks whether its stream has a policy. If not, the record passes through.

**Test.** `SealedReaderTest.forwardedHeadersPassThroughOnlyFromAStreamWithNoPolicy`.

**Cost.** A few calls to the cluster for each such record. `openEvents` takes the stream's name too.

**What stays.** Without that name it still throws, and no fix is possible, for the reasons below. `testing/bugs/reader/seals-6.py` is expected to fail.

**Not taken.** Renaming the header on the server would break streams that archive whole sealed records. Passing every unopenable record through would hide damage: a sealed record whose value was changed has the very same bytes.
