# buckets-11: a withdrawn signing key logged in after a takeover

**Found by** the tester of the fixes to takeovers (a model).

**How it showed.** A token read opened values 90 s after its key's withdrawal, though the issuer was in reach.

**Cause.** Keys were fetched only on a minute's timer, however old the stored ones were.

**Fix.** A node asks an issuer before it first accepts one of its tokens, and the timer's first fetch is at once. If the issuer is away, the stored keys still serve.

**Test.** `TokenLoginTest.aNodeAsksTheIssuerBeforeItFirstTrustsAStoredKey`.

**Cost.** A node's first login by each issuer waits for up to 2 s.
