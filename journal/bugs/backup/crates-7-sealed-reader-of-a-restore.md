# crates-7: a restore served an erased person's assigned event to `sealed` consumers

**Found by** the tester of the operator's tools (a model).

**How it showed.** A second migration made a clear field personal, and so quarantined an event. That was assigned to Ben, who was erased. In a drill of the earlier backup, an `open` consumer got null, and a `sealed` one got the value.

**Cause.** What a later policy quarantines was withheld only where pages are opened. Stored events go through `Resealing`.

**Fix.** That withholds them too. Since [crates-3](crates-3-assignment-and-amendment.md), a restore also knows whose the event is.

**Test.** `SinceTheBackupTest.aSealedReaderOfADrillGetsNothingThatALaterPolicyQuarantines`.

**Cost.** None.
