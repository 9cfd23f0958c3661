# feeds-11: an import with a policy stopped for good on small Protobuf events

**Found by** the tester of clients and connectors (a model).

**How it showed.** Events of 11 bytes, with 200 unset booleans each, stopped the import at offset 0 with "Send smaller ones".

**Cause.** The import cut its batches at 192 KiB of plaintext, which sealed to over 48 MiB, and blamed the first event for the refusal.

**Fix.** When a batch of several events is too large, the copier starts again from the log's end with a quarter of that size. The size doubles again after every 256 loads. Only a single event stops the import.

**Test.** `SwellingEventsTest.anImportCutsItsBatchesUntilTheyFitWhenSealed`.

**Cost.** Each such refusal restarts the reader of the source.
