# sextons-6: after an erasure, the library marked a copy that had another key wrongly

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** With one person, the copy had no `shredlog-erased`. With two, that listed its whole key.

**Cause.** `ForwardedSeals` took a record for a copy only if an envelope opened. It opened it with a null key, and kept the marks that were made for that.

**Fix.** A seal's checksum now vouches for a value as an envelope does. Without one, a row's mark or JSON's placeholders show a copy. A copy under the job's own key loses the key's paths from `shredlog-erased` and `shredlog-lost`.

**Test.** `SealedReaderTest.anErasedCopyUnderAnotherKeyIsMarkedOnlyForItsValue`.

**Cost.** Where nothing shows a copy, as for Avro that was sealed before 0.5.0, the record comes back as written, with its seal. A derived value with the same nulls passes for a copy under another key too (couriers-5).
