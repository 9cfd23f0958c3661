# movers-1: an issuer's only key still worked after its withdrawal

**Found by** the tester of imports and logins (a model).

**How it showed.** The issuer published an empty set, and its tokens logged in 150 s later.

**Cause.** An empty set counted as a failed fetch, so the old keys stayed.

**Fix.** A well-formed empty set is stored. Only a new issuer is refused for it.

**Test.** `TokenLoginTest.theLastKeyCanBeWithdrawn`.
