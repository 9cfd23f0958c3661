# runbook-7: an erased person's assigned event showed their newly personal fields

**Found by** the tester of the migration runbook (a model).

**How it showed.** In a second migration, the city of an order that had been assigned to someone was served after her erasure.

**Cause.** The readers' mask was not given the assignments.

**Fix.** It went with runbook-1's fix: a partition's rules always carry its assignments.

**Test.** See runbook-1's entry.
