# ends-8: an assignment to someone who had withdrawn a purpose destroyed the event

**Found by** the tester of purposes and receipts (a model).

**How it showed.** An order with a name and an invoice was assigned to a living, held customer who had withdrawn `marketing`. Every value became null.

**Cause.** An assigned event was sealed under its owners' keys for every purpose of its entity. The check for erased keys looked only at the people whom a finding names.

**Fix.** A sound event gets only the purposes of its values that have no id. If someone given still has both erased and living keys among the event's, the assignment is refused. Leaving out whichever purposes are erased would keep their values readable.

**Test.** `AssignedPurposesTest.anAssignmentIsRefusedOnlyIfTheEventHasValuesOfThatPurpose`.

**Cost.** A sealing rule changes at the switch to 0.5.0. Events that were sealed earlier keep their further keys until their next migration.
