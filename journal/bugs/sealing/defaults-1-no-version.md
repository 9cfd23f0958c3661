# defaults-1: a policy with no `version` stored an undeclared field in the clear

**Found by** a reviewer of the design (a model).

**How it showed.** Under `clear: [$.status]`, `"status":{"email":"…"}` was stored in the clear, with no finding or drift, and outlived `erased`.

**Cause.** No `version` meant version 1, where a clear path covers everything below it.

**Options.** Changing the parser's default would change the meaning of stored policies, in logs, backups and the reader library. A flag beside the text would have to travel through all of those. Refusing such a file would break every short policy.

**Fix.** Where a user gives a policy, `Policy.given` adds `version: 2` to its text, at the end so that no line moves. Stored text means what it did, to every release.
A file that is the stream's present policy, or began its migration, is left as it is. An amendment has the version of what it amends. A restore passes stored policies through unchanged.

**Tests.** `GivenPolicyTest`, and `SecondMigrationTest.aNewPolicyWithNoVersionSealsAnObjectAtAClearPathAndResumesWithTheSameFile`.

**Cost.** A file that counted on version 1 needs `.**` or `version: 1` for a new stream. The benchmarks' and the simulator's policies say `version: 1`, so their work is what it was.
