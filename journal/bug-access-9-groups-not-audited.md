# access-9: the audit trail didn't say which groups were granted

**Found by** the reviewer of access control (a model).

**How it showed.** `grant billing --group 'search*'` was recorded without the pattern.

**Cause and fix.** The list of recorded members had `groups`, and not `group`. It has both now, and a request's policy is recorded by its SHA-256.

**Elsewhere.** Values were cut at 1,000 characters. They are now whole, and go on in further events past 100,000. Kafka's calls that delete a group, or set or delete its offsets, left no record. `GroupAudit` records them, by way of the node's disk, so that groups still need no controller.

On the wire, a tool's commit is the same as that of a consumer which picks its own partitions. Recording each of those would fill a trail that is kept for ever. So a connection's first for each group is recorded, and each of Java's admin client under its usual id.

**Still open.** Another tool's second reset of one group over one connection is not recorded.

**Tests.** `UserAdminTest.theAuditTrailSaysWhichGroupsWereGranted` and `theAuditTrailNamesEveryConsumerOfALongDeclaration`, and `GroupAuditTest`.

**Cost.** A larger trail, and one sync before each such commit.
