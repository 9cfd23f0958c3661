# squalls-2: a long trim said that its partition was not available

**Found by** a tester of [lead-22's fix](lead-22-long-trim-behind-a-filter.md) (a model), with real processes.

**How it showed.** A trim of 130 million events behind a filtered consumer failed twice with "Group … is not available. See `shredlog cluster status`", and succeeded the third time, after about 29 s in all. The partition took appends meanwhile.

**Cause.** The request waits 12 s for the leader, and passed on the message of any call that gets no answer. The leader went on reading, and then deleted the events, which that message didn't suggest.

**Fix.** A timeout there now says that the events may still be deleted, why it can be slow, and to run it again. A longer wait was weighed, but no limit fits every history.

**Test.** `SkippingTest.aTrimThatOutlastsItsRequestSaysThatItMayGoOn`.

**Cost.** None.
