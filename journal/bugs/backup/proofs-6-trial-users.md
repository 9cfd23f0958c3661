# proofs-6: a drill's user kept its rights after the takeover

**Found by** the tester of the designs' leads (a model).

**How it showed.** A user with a trial password, who had been removed from the real cluster, read new personal data after the drill took over.

**Cause.** A takeover left the users' table alone.

**Fix.** The fence drops every user but the first administrator and the caller, and the command names them.

**Test.** `SuccessionTest.ofTheDrillsUsersOnlyTheFirstAndWhoeverTakesOverStay`.

**Cost.** Users can no longer be prepared on a drill. The manual always had them added afterwards.
