# porters-6: a token that was tried before its key was published stays refused (open)

**Found by** the tester of the fixes to imports and logins (a model).

**How it shows.** The same token was still refused 15 s after its key appeared.

**Cause.** `SigningKeys` keeps the settled doubt about that token, and so waits for the minute's refresh. No fix has been tried.

**Test.** `testing/bugs/access/porters-6.py`.
