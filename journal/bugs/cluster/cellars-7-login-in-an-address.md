# cellars-7: a login in `stream import --from` stayed in the audit trail

**Found by** the tester of the fixes to grants and the audit trail (a model).

**How it showed.** `--from mover:PASSWORD@HOST:PORT` was refused, and `audit list` showed the password.

**Cause.** The trail records a request before the operation looks at it, and the fix of wards-9 guarded only its own route.

**Fix.** The trail itself masks whatever comes before an `@` in an address, and a URL's login in any other member.

**Test.** `RefusedImportTest.aLoginInAnAddressStaysOutOfTheAuditTrail`.

**Cost.** None. What earlier releases recorded stays, so change such a password.
