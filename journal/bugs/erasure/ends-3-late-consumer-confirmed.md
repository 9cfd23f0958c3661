# ends-3: a receipt confirmed a purge by a consumer that was never told whose it was

**Found by** the tester of purposes and receipts (a model).

**How it showed.** A consumer was declared after an erased id had expired, read her kept invoices, and committed past the notice of the keep's end. The final receipt confirmed it.

**Cause.** Only the consumers that existed at an expiry were noted as having missed it.

**Fix.** Each expiry notes, once for each consumer, the position from which it has been there. A commit confirms the end of a keep by its date only if the id still lives, or the consumer was there, or was declared purged after that end.

**Test.** `ErasureTopicTest.theEndOfAKeepIsConfirmedOnlyByThoseWhoWereToldWhoseItIs`.

**Cost.** For ids that expired under 0.4.0 nobody has a note, so every consumer needs `consumer purged` after the date. So does one that came only after the date.
