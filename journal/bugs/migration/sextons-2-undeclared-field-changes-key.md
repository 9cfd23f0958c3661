# sextons-2: a migration destroys undeclared fields of held or kept people (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** A policy with just `tax` gains an entry for the person, and someone is erased in part. Their undeclared `vat` becomes null.

**Cause.** `Losses.isTakenAlong` misses a field whose key changes between the person and a purpose.

**Fix.** None has been tried.

**Test.** `testing/bugs/migration/sextons-2.py`.
