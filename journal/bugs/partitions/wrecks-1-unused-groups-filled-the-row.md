# wrecks-1: ten unused groups kept a consumer's real one from being noted

**Found by** a tester of the fixes to lag (a model), from reading the code. Its fixer (a model) showed it in the simulator.

**How it showed.** A consumer had asked ten groups for a position, and committed in none. It then ran as an exactly-once job in an eleventh, which was two events behind. It was shown as not behind.

**Cause.** `AskedGroups` kept a consumer's first ten groups, until they were deleted.

**Fix.** A group that would count takes the place of the oldest that doesn't count, or has no known commits. A mere look at another's position replaces nothing, so a monitor that asks every group causes no more writes.

**Test.** `CommittedLagTest.unusedGroupsKeepNoJobFromBeingJudgedByItsOwn`.

**Cost.** A consumer that never commits, and uses a new group at each start, costs a write of metadata at each start.
