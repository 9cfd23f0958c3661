# remade-3: a stream that was twice deleted without a leader was made again at the same offsets

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** It began at 32 × 10^12 both times, and a consumer missed 20 events.

**Cause.** A gap in the fix of [kafka-3](kafka-3-remade-stream.md). The slack for a silent partition was added to the answers of the others, and there were none.

**Fix.** It is added to wherever the stream began, and to any skip that it is marked for.

**Test.** `SkippingTest.eachDeletionThatNoPartitionAnswersGoesFurther`.

**Cost.** None.
