# lenses-3: a copy under another key had a person's id spliced into that key

**Found by** the fixer of the reader library (a model), by reading, and then in a unit test.

**How it showed.** A record whose key was sealed in part was copied with a key of the job's own. A long key came back corrupt, and with a short one the value stayed closed.

**Cause.** The key isn't authenticated, and its holes were filled wherever they fell.

**Fix.** The library checks the key's placeholders, and a row's checksum. From a stream with no policy it then opens the value and keeps the job's key. Elsewhere it throws. An Avro or Protobuf key is known to be another only by that checksum, or by being too short.

**Test.** `SealedReaderTest.aCopyUnderAnotherKeyOpensAndKeepsThatKey`.

**Cost.** One more try for each such record.
