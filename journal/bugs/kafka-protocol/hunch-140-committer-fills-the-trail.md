# hunch-140: a program that commits for others had every commit recorded

**Found by** a review of the fix of [access-9](../cluster/access-9-groups-not-audited.md) (a model), from reading.

**How it showed.** A client that had fetched nothing made 200 commits, and the trail got a record of each. By reading, with the controller away it is refused once 1,000 records wait.

**Cause.** A commit past what its sender had read was always taken for a tool's skip.

**Fix.** After 16 of those over one connection, a group's forward moves share the record of [clocks-6](clocks-6-skip-not-recorded.md), which holds up no commit.

**Test.** `GroupAuditTest.aProgramThatCommitsForOthersDoesNotFillTheTrail`.

**Cost.** A tool's 17th skip of one group over one connection is recorded after it is made.
