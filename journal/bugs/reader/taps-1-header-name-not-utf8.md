# taps-1: the reader library could not open a record with a header name that is not UTF-8

**Found by** the tester of readers and clients (a model).

**How it showed.** One event had the clear header name `caf\xe9`. `SealedReader.open` called it altered, and failed its whole poll.

**Cause.** Names are authenticated as bytes, and Kafka's Java client gives them as text, with U+FFFD for that byte.

**Fix.** From the switch to 0.3.0, such a name is authenticated as that text (`NamesAsText`), so the record opens however it was kept. Whoever has the bytes tries both.
For what was sealed earlier, the library takes the bytes from the client, as an import does ([migration-14](../import/migration-14-header-names.md)). That alone would not do: the client drops them once anything, such as a tracing tool, reads the name.

**What can't be mended.** A copy that was sealed earlier, and has the name only as text, has lost bytes that its tag needs. The cluster still has them, so it can be fetched again.

**Tests.** `SealedReaderTest.aPolledRecordOpensThoughAHeadersNameIsNotUtf8` and `andSoDoesOneThatWasKeptWithThatNameAsText`.

**Cost.** Sealing checks each header's name. Two bad sequences in a name can be swapped unnoticed. A node decrypts such a record twice.
