# porters-4: `--acls` declares a consumer again that was removed under 0.4.0 (open)

**Found by** the tester of the fixes to imports and logins (a model).

**How it shows.** After `consumer remove`, an upgrade and the same import, the consumer reads personal values again.

**Cause.** 0.4.0's removal wrote no row of revocations, so `CarriedGrants` takes it that nothing was ever taken away. No fix has been tried.

**Test.** `testing/bugs/access/porters-4.py`.
