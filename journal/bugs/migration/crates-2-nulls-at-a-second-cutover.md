# crates-2: in a second migration, an `open` consumer began to get nulls at its cutover

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** The new policy made a clear field personal, and quarantined it in an event with no id. A consumer without the `quarantine` grant read `York` before its cutover, and null after it.

**Cause.** The cutover asked for that grant only if the old stream was plaintext.

**Fix.** It also asks if the migration's history has anything quarantined.

**Test.** `FindingsTest.norInASecondMigrationUnlessThatQuarantinesNothing`.

**Cost.** Findings don't say whether the old generation had quarantined the same values, so the grant is asked for then too. It can be revoked after the cutover.
