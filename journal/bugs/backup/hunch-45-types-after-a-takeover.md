# hunch-45: after a takeover a consumer passed over its events in silence

**Found by** the tester of backups and recoveries (a model), by reading. A test then showed it.

**How it showed.** It was declared with `--types refund` at the backup. It was then declared anew, and the stream was given a policy without that type. After a takeover it had the old filter, which nothing matches.

**Cause.** A restore puts the backup's declarations back, and attached the later policy without the check that `migrate readers` makes.

**Fix.** Such a consumer loses its declaration. It is refused, on an open cluster too, and raises `consumer-refused`, so its offsets stay where they are. `migrate run` names it and does not declare it again. Dropping the filter was rejected, since it would get types that it never asked for.

**Test.** `SinceTheBackupTest.aConsumerOfATypeThatTheLaterPolicyLacksIsRefusedUntilItIsDeclaredAgain`.

**Cost.** One `consumer set` after such a takeover.
