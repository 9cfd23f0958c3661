# wards-9: a password in an issuer's URL stayed in the audit trail

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** `auth add oidc --issuer https://team:PASSWORD@host` failed, and `audit list` showed the password.

**Cause.** The trail records a request before the operation looks at it.

**Fix.** The request is refused as it is read, if the URL has a login, a query or a fragment.

**Test.** `AccessTest.aLoginInAnIssuersUrlNeverReachesIt`.

**Cost.** None.
