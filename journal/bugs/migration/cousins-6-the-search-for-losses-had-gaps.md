# cousins-6, nieces-1, nieces-13: the search for losses had gaps

**Found by** the testers of returning customers and of earlier leads (models).

**How it showed.** A held, readmitted customer's values were dropped with no refusal: by a migration that began before her event's schema was added (cousins-6), by an import that fetched the schema between its search and its load (nieces-1), and by an import that copied her event while `migrate readers` ran (nieces-13).

**Cause.** An event with an unknown schema named nobody. And an import searched its events by the policy that it saw some time before they entered the log.

**Fix.** `KeyChanges` refuses to judge without a schema, so a migration is refused, an import waits, and `UnstampedLives` postpones an append.

An import searches under the ordered policy and the expected one, and its load enters the log only if no other has appeared since (`LoadPolicies`). That also closes the same gap for an amendment. A policy is now expected on an import whenever it is searched for, since what is copied during a long search is history, which may hold any held person's values.

Having `UnstampedLives` postpone loads, as the report proposed, would have left a copier that pauses for longer than the mark lives, and other held people's values.

**Tests.** `UnstampedEventsTest`, and `ReturningCustomerTest.anImportCopiesNothingOfHersThatAnExpectedPolicyWouldDrop`.

**Cost.** Where a search is needed, every schema must be added before `readers`. An import can wait up to 30 s after an order that was refused.
