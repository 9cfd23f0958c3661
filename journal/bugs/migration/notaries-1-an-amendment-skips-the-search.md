# notaries-1: an amendment goes round the search for losses (open)

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it shows.** A held person who had withdrawn marketing has a quarantined event. An amendment adds its entity with that purpose, and her values read as null. A migration to the same policy is refused.

**Cause,** by reading. `LossCheck.requireOfAmendment` checks only a migrating stream, and `--again` sees an unchanged policy.

**Fix.** None has been tried.

**Test.** `testing/bugs/migration/notaries-1.py`.
