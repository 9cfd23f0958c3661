# rescue-6: a takeover from 0.2.0's backup was never searched

**Found by** the tester of the operator's tools (a model). It has the cause of [rescue-3](rescue-3-earlier-backups-unsearched.md), which tells how it showed, the fix, the tests and the cost.
