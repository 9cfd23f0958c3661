# access-9: the audit trail didn't say which groups were granted

**Found by** the reviewer of access control (a model).

**How it showed.** `grant billing --group 'search*'` was recorded without the pattern.

**Cause and fix.** The list of recorded members had `groups`, and not `group`. It has both now, and a request's policy is recorded by its SHA-256.

**Elsewhere.** Values were cut at 1,000 characters. They are now whole, and go on in further events past 100,000. Kafka's calls that delete a group, or set or delete its offsets, left no record. `GroupAudit` records them, by way of the node's disk, so that groups still need no controller.

On the wire, a tool's commit is the same as that of a consumer which picks its own partitions. Recording each of those would fill a trail that is kept for ever. The first fix recorded a connection's first for each group, and each of Java's admin client under its usual id. That missed another tool's second reset.

Now a later commit is left out only if it is what a consumer does: each offset stays as it is stored, or moves forward no further than the partition's leader has served that sender (`ReadSoFar`). Comparing with the connection's own last commit was not enough, since the group's members move on in between.
`GroupAuditTest`'s consumer used to commit on an empty partition, which is a reset. It now reads first, and also goes back and skips ahead.

**Tests.** `UserAdminTest.theAuditTrailSaysWhichGroupsWereGranted` and `theAuditTrailNamesEveryConsumerOfALongDeclaration`, and `GroupAuditTest`.

**Cost.** A larger trail, and one sync before each such commit. Each commit of a consumer that picks its own partitions asks the leaders of those that it moves. A program that commits for others has every commit recorded.
