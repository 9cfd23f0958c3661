# wards-6: `grant describe,monitor --group` let a user delete the groups

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** A dashboard's user deleted a group with its offsets, and still could after `revoke describe --group`.

**Cause.** `--group` gave only sight if the grants were exactly `describe`, and full use otherwise.

**Fix.** Beside `describe` it gives only sight, unless `read` is granted too. Revoking sight of groups that the user may use is refused.

**Test.** `UserAdminTest.aGroupBesideDescribeIsOnlySeenUnlessItIsForReading`.

**Cost.** None. Earlier grants stand, since nothing says what was meant.
