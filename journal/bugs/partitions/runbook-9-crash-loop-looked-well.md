# runbook-9: a consumer that crashed at one event, over and over, looked well

**Found by** the tester of the migration runbook (a model).

**How it showed.** It resumed at its commit every few seconds, and its client fetched ahead each time. There was no alarm, and its lag was 0.

**Cause.** Only the last offset fetched counted.

**Fix.** A consumer that goes back to one offset twice stands there, if some group has committed that offset (`RestartCheck`). That ends when the commit moves, or when it keeps fetching for its `--max-stall`. Going back alone was rejected as a sign, since it would flag every job that replays from the start.

**Test.** `WatchTest.aConsumerThatKeepsResumingAtItsCommitIsStalledAndOneThatReplaysIsNot`.

**Cost.** While there is such a consumer, its leader lists the committed offsets every 5 s. One that crashes before its first commit still looks like a replay.
