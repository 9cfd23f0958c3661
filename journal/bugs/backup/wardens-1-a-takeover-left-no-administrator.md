# wardens-1: a takeover could leave nobody who can get in

**Found by** the tester of security (a model), by reading.

**How it showed.** A drill's `admin` had been removed, or given an expiry, and another user had the lasting token. Someone who signed in, or whose own token expires, took over. The fence dropped every other user, and replaced the drill's issuers. The cluster then had no administrator, at once or when that token expired, and the old cluster was fenced for ever.

**Cause and fix.** `user remove` and `revoke` keep one administrator whose token lasts, but the takeover removed users by its own code. It now keeps such administrators if none would be left.

The drill's issuers still go, since one that was only tried there must not last. So a person whom the old cluster's issuers don't know is stopped after the fence, and finishes with the lasting token. The manual says so.

**Test.** `SuccessionTest.anAdministratorWhoseTokenLastsStaysIfNoOtherWould`.

**Cost.** None.
