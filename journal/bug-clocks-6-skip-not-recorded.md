# clocks-6: a tool's second skip is not recorded if its user has read that far

**Found by** the tester of the fixes to clocks and late requests (a model).

**How it showed.** One group read to the tail. A tool under the same name moved another group to 11 and then to 97 over one connection, and only the first move was recorded.

**Cause.** The fix of [access-9](bug-access-9-groups-not-audited.md) asks how far the sender has read. A fetch names its user or client id, but no group, and comes over another connection.

**Still open.** Nothing ties a fetch to a commit. Requiring an unbroken read from the old offset doesn't help, since the other group has made one. Recording every commit would close it, and would let a consumer that picks its own partitions fill a trail that is kept for ever. No fix was built. Give tools a user of their own.

**Test.** `GroupAuditTest.aSecondSkipIsRecordedThoughAnotherGroupOfTheSameNameHasReadThatFar` is expected to fail.
