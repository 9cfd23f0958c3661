# wardens-6: a renewal undid `shredlog logout`

**Found by** the tester of security (a model), on a running cluster.

**How it showed.** One command was renewing its token at a slow issuer, and `logout` said "Signed out." The renewal then wrote the file again, and later commands went on as that person.

**Cause and fix.** Only renewals took the lock. Signing in and out now take it too, and a command whose sign-in is gone stops.

**Test.** `SavedLoginTest`.

**Cost.** `logout` waits for a renewal, for 20 s at most.
