# couriers-5: an erasure made the library drop a derived record's key

**Found by** the tester of clients and connectors (a model), on real processes.

**How it showed.** A job wrote a shop's total to a table with no policy, with the headers of Eve's sealed row. Once she was erased, the library gave it a null key and `shredlog-erased`.

**Cause.** A forwarded seal was noticed only when an envelope failed to open. An erased one is never tried.

**Fix.** Where no envelope opens, the library checks that each hole has its placeholder (`SealFit`), and that the checksums in `shredlog-row` are this record's. If not, and the stream has no policy, the record passes through.

**Test.** `SealedReaderTest.anErasureLeavesARecordWithForwardedHeadersAsItIs`.

**Cost.** The holes of such records, and of those with partly sealed keys, are read again.

**What stays.** A record with no `shredlog-row` has no checksum, and its seal doesn't say what a binary placeholder is. So a derived Avro or Protobuf value keeps its key, but still gets the false mark. Telling them apart takes a checksum in every seal, which is a new stored format, and wasn't tried. `anErasureMarksNoDerivedAvroValue` is expected to fail.
