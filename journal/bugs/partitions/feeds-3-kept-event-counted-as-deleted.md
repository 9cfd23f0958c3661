# feeds-3: a wanted event that a hold kept made a filtered consumer skip it

**Found by** the tester of clients and connectors (a model).

**How it showed.** A kafkajs consumer of refunds had committed below the log's start. Retention had kept a held person's refund. The consumer was told that it was out of range, and reset past that refund and the next.

**Cause.** The note of deleted types was made before a trim, and counted every event below it. The fix that added the note had this gap.

**Fix.** Each command that drops events is noted by itself, less the events that it keeps. A kept event counts once its release drops it. If the events can't be read, the note is emptied, since an old one would now be wrong.

**Test.** `SkippingTest.aWantedEventThatAHoldKeepsCountsAsDeletedOnlyOnceItIs`.

**Cost.** One more entry in the log for each copy of held events, on streams that have a filtered consumer.
