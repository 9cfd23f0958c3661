# couriers-1: a consumer with `--start` that died before its first commit had no lag

**Found by** the tester of clients and connectors (a model).

**How it showed.** It failed on its first event of 100, and stayed away. It was 0 behind, with no alarm.

**Cause.** A consumer was noted as one that starts over only if its group had no position, and the declared start had just given it one.

**Fix.** A declared start counts as no commit.

**Test.** `MembersLagTest.oneThatNeverCommitsIsBehindOnlyOnceItStopsAndWouldStartOver`, as `declared`.

**Cost.** None.
