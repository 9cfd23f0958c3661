# executors-2: the lag is wrong for a consumer that is not tied to its group (open)

**Found by** the tester of the fixes to takeovers and backups (a model).

**How it shows.** A stopped exactly-once job that had committed everything was 50 behind. A renamed consumer that hung 50 behind was not behind.

**Cause.** Since couriers-6's fix, nothing ties the job's consumer to its group, so it counts as starting over. Since couriers-8's, the renamed one's group stays abandoned until it commits or joins. Both did ask their groups for positions, which could tie them.

**Fix.** None has been tried.

**Test.** `testing/bugs/partitions/executors-2.py`.
