# ferries-12: `--acls` gave back a revoked grant

**Found by** the tester of moves from Kafka (a model).

**How it showed.** Run again for a later topic, it let a revoked user read personal values again.

**Cause.** It made every grant each time.

**Fix.** Each user's row of revocations now lists what was taken, and removing a declared consumer counts. `CarriedGrants` lists such a grant instead of giving it. If an earlier release took something from the user, it does so for any missing grant that an earlier run could have made.

**Test.** `ImportedAclsTest.aLaterRunGivesBackNothingThatWasTakenAway`.

**Cost.** After a `revoke` or `user reset` on 0.4.0, that user's missing grants on existing streams must be made by hand.

Marking grants as carried was the first design. It couldn't tell an earlier release's revocation from a recent change of password, and needed a new command.
