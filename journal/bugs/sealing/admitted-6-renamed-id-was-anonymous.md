# admitted-6: an event whose id was renamed was taken for anonymous

**Found by** the fixer of aims-1, and shown on real processes by the tester of purposes (both models).

**How it showed.** Under `id: $.user` and `anonymous`, `{"user_id":17,"ip":…}` was read whole after 17 was `erased`.

**Cause.** Undeclared fields went to the day's key. Whether an event might hide someone was asked only of an undeclared field under the value's schema.

**Fix.** `MissingIds` answers that for the key, the value and the headers. An event is anonymous only if it has nothing undeclared, and no unlisted member beside the place where an id's path breaks off. The rule starts at the switch to 0.5.0, when `SecondSearch` has the streams that may be affected searched. So does the restore of an earlier backup.

**Test.** `RenamedIdsTest`, which also seals each case as 0.4.0 did and has the search find it. `SecondSearchTest.aRenamedIdThatWasTakenForAnonymousHoldsErasuresUpUntilAMigrationNamesIt`.

**Cost.** Producers of anonymous events with undeclared fields are refused until the policy lists them. Anonymous JSON, and drifted JSON that lacks a person, is scanned in full though its shape is known. That was not timed.

**What failed.** At first the new rule was not run before the switch. Programs that were recorded then were followed afterwards, and took renamed events.

**Left as it is.** In JSON with no schema, an undeclared scalar beside one named person is still drift, though another role is absent. Nothing tells a renamed id from any new field there, and the manual promises to take those.
