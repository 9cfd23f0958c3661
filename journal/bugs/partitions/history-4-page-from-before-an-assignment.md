# history-4: a cached page outlived an assignment and its erasure

**Found by** a tester with a recorded history (a model).

**How it showed.** While one consumer was working on a batch, a quarantined event in it was assigned and its person erased. Reads showed her name for up to 2.5 s after `key-destroyed`.

**Cause.** The cached page had a ticket for the quarantine key alone, and nothing in its cache key knew of assignments.

**Fix.** A replica counts the changes to its assignments, and pages are shared only under one count.

**Not taken.** The first test erased after assigning, as the report does. In the simulator the page had expired by then, so it passed without the fix. It now erases first.

**Tests.** `QuarantineTest.aPageThatWasReadBeforeAnAssignmentIsNotServedAfterIt`.

**Cost.** Each assignment makes a partition's cached pages useless, for the few seconds that they would have lived.
