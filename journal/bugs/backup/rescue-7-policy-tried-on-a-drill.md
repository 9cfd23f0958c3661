# rescue-7: a takeover put in force a policy that was only tried on its drill

**Found by** the tester of backups and recovery (a model).

**How it showed.** `migrate readers` on a drill took a draft with the phone clear. After the takeover, new phones were stored in the clear, and served after their owner's erasure.

**Cause.** A drill accepted policies, and the takeover took every migrating stream for one that the old cluster's later policy masks.

**Fix.** A drill refuses `migrate readers`, and takes an amendment, a mask or a classification only while a restore is loading. For drills of earlier releases, the takeover refuses, before it fences anyone, a migration under a policy that the ledger doesn't know.

**Test.** `SinceTheBackupTest.aDrillTakesNoPolicyOfItsOwn` and `aDrillsPlaintextCannotBeCalledImpersonal`.

**Cost.** A draft can't be attached to a drill. `policy check` still tries it there.
