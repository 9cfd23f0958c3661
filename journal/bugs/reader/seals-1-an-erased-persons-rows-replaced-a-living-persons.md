# seals-1: an erased person's rows replaced a living person's

**Found by** the tester of sealing (a model).

**How it showed.** A table's Avro key was `{shop, user}`. Through the library, an erased user's records had the key of user 0, and overwrote and deleted that user's rows.

**Cause.** The server takes such keys away for `open` consumers of a table. A sealed record didn't say that it was a table's.

**Fix.** A `sealed` consumer gets `shredlog-row` after the seal of each such record. The library takes it off, and gives a null key if part of that is erased, lost or withheld. A reader's setting would have left the default wrong, and `openEvents` has no stream to ask about.

**Test.** `RecordKeysTest.theRestOfAnErasedKeyIsLeftUnlessItIsARows`, and `PartialKeysTest.aSealedReaderIsToldThatSuchARecordIsARow`.

**Cost.** 30 bytes for each such record that is served sealed. Records that were archived from 0.4.0 lack the header, which their owner can add.
