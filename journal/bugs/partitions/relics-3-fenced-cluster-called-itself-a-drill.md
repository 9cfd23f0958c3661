# relics-3: a fenced cluster called records invalid, and itself a drill

**Found by** the tester of recorded histories (a model).

**How it showed.** After a takeover, the old cluster answered appends with a final `INVALID_RECORD`, "This cluster is a restore drill". Producers dropped those events.

**Cause.** One flag, `Keys.readOnly`, stood for both.

**Fix.** A fenced cluster gives the retriable error that it gave while it only lacked its lease, with the true reason.

**Test.** `TakeoverTest.theOldClusterStopsTakingEvenAppendsThatNeedNoKey`, also after a restart.

**Cost.** A producer that is never moved fails at its own time limit, not at once.
