# remade-1: a Sarama group that was set to the start of a remade stream skipped its first events

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** The group was reset to the earliest offset while the stream was empty, which was 0. The first append moved the start to 10, and Sarama reset to the end.

**Cause.** The fix of [kafka-3](kafka-3-remade-stream.md) moved the start only at the first append. A fetch from 0 works, but Sarama doesn't try one.

**Fix.** A partition begins at its first offset as soon as it has a leader. One that is to be loaded, by an import or a restore, still waits for its first append. Giving 0 as the earliest offset for good was rejected, since tools would count the whole gap as events.

**Test.** `SkippingTest.anEmptyStreamThatWasMadeAgainAlreadyStartsWhereItsFirstEventWillBe`.

**Cost.** Three entries in each such partition's log.
