# access-9: the audit trail didn't say which groups were granted

**Found by** the reviewer of access control (a model).

**How it showed.** `grant billing --group 'search*'` was recorded without the pattern.

**Cause and fix.** The list of recorded members had `groups`, and not `group`. It has both now, and a request's policy is recorded by its SHA-256.

**Still open.** Long values are cut at 1,000 characters, and offsets that are changed through Kafka's admin API are not recorded.

**Test.** `UserAdminTest.theAuditTrailSaysWhichGroupsWereGranted`.

**Cost.** None.
