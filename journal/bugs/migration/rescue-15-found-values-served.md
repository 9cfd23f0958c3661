# rescue-15: after an upgrade, readers got erased values that the search had found

**Found by** the tester of the operator's tools (a model). It has the cause of [rescue-3](../backup/rescue-3-earlier-backups-unsearched.md), which tells how it showed, the fix, the tests and the cost.
