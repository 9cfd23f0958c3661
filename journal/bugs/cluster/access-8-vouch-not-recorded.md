# access-8: `node vouch` was never recorded if the audit trail stayed away

**Found by** the reviewer of access control (a model).

**How it showed.** A node was vouched for while the other controllers were frozen. The trail never had it.

**Cause and fix.** The record was tried once. It is now written to the disk before the operation, for `cluster recover` too, and offered until the trail has it, across restarts.

**Test.** `MembersTest.aVouchIsRecordedOnceTheTrailIsBackThoughItsNodeRestarted`.

**Cost.** One small file while a record is owed. An operation's outcome is still offered only once, so it may stay `asked`.
