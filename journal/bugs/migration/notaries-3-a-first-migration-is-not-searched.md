# notaries-3: a first migration has no search for losses (open)

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it shows.** A held person has withdrawn marketing. The first migration, to a policy with that purpose, nulls her marketing values and all of her damaged event.

**Cause,** by reading. `LossCheck.isNeeded` needs an earlier policy.

**Fix.** None has been tried.

**Test.** `testing/bugs/migration/notaries-3.py`.
