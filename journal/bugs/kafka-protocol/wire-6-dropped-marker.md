# wire-6: the marker was dropped from a full answer

**Found by** the tester of the fixes for clients (a model).

**How it showed.** After a refund of 1.1 MB and ten orders, librdkafka's commit stayed at the refund.

**Cause.** The fix of clients-4 dropped the marker that the fix of kafka-2 had added.

**Fix.** A marker doesn't count against its partition's limit. One that the whole answer's limit drops does no harm, since wire-5's fix.

**Test.** `SkippingTest.itDoesSoUnderAnotherLeaderToo` shows that such a commit resumes rightly.

**Cost.** Nothing that was measured.
