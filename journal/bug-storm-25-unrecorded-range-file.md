# storm-25: an erasure does not wait for a range file that a stopped task left behind

**Found by** the simulation, in `system` seed 99000498 at 98af1132, with a planted fault in the sealer.

**How it showed.** A task wrote a file with a value in the clear, and was stopped before it had recorded the file. The disk then vouched for an erasure of that value's owner.

**Cause.** `AuditedSeals` waits only for files that the backfill's state names. One that it doesn't name stays until its range has another.

**Still open.** No fix has been tried. It takes a fault in the sealer, which is what the audit is there for. A disk could wait for such files too, or delete them once their task can no longer record them.

**Test.** `ErasureTest.anErasureWaitsForAFileThatAStoppedTaskLeftUnaudited` in `migration` is expected to fail.
