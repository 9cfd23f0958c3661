# guilds-8: a record that the consumer's deserializer rejected was left half open

**Found by** the tester of clients and the reader library (a model), on real processes.

**How it showed.** Its dead letter had the sealed value with no envelope, and a personal header in the clear.

**Cause.** The record's headers were replaced before the delegate was called.

**Fix.** The delegate gets a copy, which replaces them only once it has returned.

**Test.** `SealedReaderTest.aRecordThatItsDelegateRejectsIsLeftAsItWasServed`.

**Cost.** One more list of headers for each record.
