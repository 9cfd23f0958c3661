# hoppers-3 and latches-9: a receipt confirmed a purge that never happened

**Found by** the testers of connectors, and of rights and bad input (models).

**How it showed.** A consumer that was started before anyone had been erased missed the first notice, and its next commit confirmed it. And another user could move its group by a commit that named the topic twice, at the start and at the end.

**Cause.** A group was put at the first notice only if the topic existed, and a client asks only once. The guard judged a topic's first entry, and the coordinator stored its last.

**Fix.** The answer is 0 while the topic is absent. A commit is cut to each partition's last entry before any check sees it.

**Test.** `SkippedNoticesTest`.

**Cost.** None.
