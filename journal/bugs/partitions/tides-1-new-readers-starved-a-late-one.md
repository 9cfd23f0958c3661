# tides-1: new consumers from the start starved one that was catching up

**Found by** the tester of the changes to appends and fetches (a model). The fix of wharves-4 had brought it, and it was in no release.

**How it showed.** A consumer 75 s behind caught up in 1.2 s alone, and in 24 s or never beside jobs that kept reading the stream's first half. 0.6.0 took 0.9 s.

**Cause.** Those jobs now count as late, and not as replaying. `HindmostFirst` made late pages strictly from the lowest offset.

**Fix.** Every fourth page is the foremost reader's. The finder's script then gave 0.9 s beside eight jobs. The finder proposed turns for the longest waiter, but among many scattered readers each would get only a small share.

**What is left.** Such jobs are still slower than in 0.6.0, which made 94 runs in 5 s where this build made 63 in 29. A late page opens every type, and they are made one at a time.

**Test.** `HindmostFirstTest.aReaderAheadIsServedThoughOthersKeepAskingFromBehind`.
