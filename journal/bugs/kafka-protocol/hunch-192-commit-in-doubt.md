# hunch-192: a commit that may have been stored was left off the audit trail, or called refused

**Found by** a tester (a model), by reading. A test then showed it, with the coordinator's answers given by the test.

**How it showed.** A commit that was to share a record was answered `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE`, and got none. If it was stored, its retry moves nothing and gets none either. One with a record of its own was called `refused`, as were deletions of offsets and groups.

**Cause.** Every error counted as a refusal, though the coordinator gives those two for a write that it has stopped waiting for.

**Fix.** Such a change is recorded, with the outcome `timed-out`.

**Test.** `DoubtfulCommitsTest`.

**Cost.** A shared record says `timed-out` if any one of its commits was in doubt.
