# buckets-8: a restored commit counted for nobody

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** After a takeover, a consumer that assigns its partitions fetched to the end and hung. It was 90 behind, with a lag of 0.

**Cause.** A restore brings back offsets, but not the ties between consumers and groups.

**Fix.** That of [ladders-1](ladders-1-commit-from-before-the-switch.md).

**Test.** `MembersLagTest.aCommitThatNoConsumerWasSeenToMakeStillCounts`.

**Cost.** None beyond that one's.
