# porters-5: an intermediate that leaves its file stays trusted on open connections (open)

**Found by** the tester of the fixes to imports and logins (a model).

**How it shows.** New logins through it are refused, and an open connection is still served.

**Cause.** `ClientTrust.hasKeyOf` is content with any key of the path, here the root's. No fix has been tried.

**Test.** `testing/bugs/access/porters-5.py`.
