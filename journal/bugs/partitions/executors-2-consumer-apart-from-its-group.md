# executors-2: the lag was wrong for a consumer that was not tied to its group

**Found by** the tester of the fixes to takeovers and backups (a model).

**How it showed.** A stopped exactly-once job that had committed everything was 50 behind. A renamed consumer that hung 50 behind was not behind.

**Cause.** Only a commit or a join tied a consumer to a group. Since couriers-6's fix, nothing tied the job's consumer, so it counted as starting over. Since couriers-8's, the renamed one's group stayed abandoned.

**Fix.** Both had asked their groups for positions, and `asked-groups` now records that. Until the consumer commits somewhere, such a group counts for it if it would otherwise start over, or if the group is abandoned. That is decided when the lag is worked out, so the old name may be removed before or after the new one starts. A declared start is still no commit.

**Not taken.**
- A full tie at OffsetFetch. A consumer that copies an old group's positions into a new one would stand at the old group's for good.
- A tie at the transaction's commit. It would race with the background write of who had asked.
- A member of `Readership`. That row says that a consumer has begun, which a tool's question under its name should not.

**Test.** `MembersLagTest.aJobStandsAtWhatItsProducerCommittedEvenOnceItStops` and `aRenamedConsumerStandsAtItsOldNamesCommit`.

**Cost.** A row for each consumer, and the coordinators are also asked about those groups. A reader that never commits, and once asked a removed consumer's group, is judged by it until you delete the group.
