# guilds-3: `OpeningDeserializer` gave living people's keys with nulls in them

**Found by** the tester of clients and the reader library (a model), on real processes.

**How it showed.** With one field of a JSON key sealed, two customers' records had the same key after the cutover, and no mark.

**Cause.** Kafka has read the key before it calls the value's deserializer, which then took the envelope away.

**Fix.** It throws on such a record. A consumer that doesn't use keys sets `shredlog.ignore.keys`.

**Test.** `SealedReaderTest.itRefusesARecordWhoseKeyHasBlanksUnlessKeysAreIgnored`.

**Cost.** Such consumers need that setting, or `SealedReader`, with the new library.
