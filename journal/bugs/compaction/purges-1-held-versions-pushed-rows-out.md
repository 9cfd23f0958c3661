# purges-1: held versions pushed other people's rows out of a table

**Found by** a tester (a model), by reading. A fixer (a model) showed it in the simulator.

**How it showed.** A table had `compact,delete` and a `retention.bytes` of 100,000. A held person's row was changed 240 times, and two other people's only rows were deleted.

**Cause.** Retention left held events out of the size only once they had expired. Versions that a pass kept for a hold shared their copies with live rows, and counted. They also counted as clean bytes, which put the next pass off until others' old versions had filled the limit.

**Fix.** A pass records how much smaller each copy would be without what only a hold keeps. Retention leaves that out, and so does the schedule of a table with a limit of size.

**Weighed.** Counting no copy while a hold keeps any version needs no new format, but would lift the limit for as long as the hold stands. A share by uncompressed size is wrong where the held rows compress differently.

**Test.** `CompactedHoldsTest.heldVersionsPushNoRowOutOfATableWithALimitOfSize`. Its second case fails with the change to retention alone. It was not run on real processes.

**Cost.** A copy with held versions is compressed twice, and such a table has passes as often as if nothing were held. The size takes four spare bytes of the entry, from the switch to 0.5.0. Earlier copies count whole until their next pass.
