# leads-2: a recovered partition served an erased person in the clear

**Found by** a reviewer of the design, and a tester who then showed it (both models).

**How it showed.** Consumers that were waiting for `partition recover` got unmasked events, until the new leader had attached the policy that its log lacked.

**Cause.** Reads took their policy from the log alone.

**Fix.** `LocalPartition.serves` is false while the log's policy is older than the metadata's. Retention waits for that too.

**Test.** `CatchUpTest.itServesNobodyUntilItHasThePolicy`.

**Cost.** Fetches wait for one commit whenever a policy is attached.
