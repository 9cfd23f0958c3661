# kafka-7: a pattern matched streams that its user may not see

**Found by** the reviewer of the Kafka listener (a model), and as access-4 by the reviewer of access (a model).

**How it showed.** The consumer got no assignment that it could use, and describing its group named the hidden stream.

**Cause.** The coordinator had no authorizer, and descriptions were not filtered.

**Fix.** `GrantAuthorizer` asks the guard, and descriptions leave out what the asker may not see.

**Test.** `AccessTest.aPatternMatchesOnlyTheStreamsThatItsUserMaySee`.

**Cost.** Nothing that was measured.
