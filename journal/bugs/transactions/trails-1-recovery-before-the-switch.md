# trails-1: before the switch, a recovery promised `transaction-torn` and recorded nothing

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** In simulation, the log nodes were upgraded and a keeper was not. A shard of groups was recovered while a coordinator lacked its majority. The coordinator came back, and let its open transaction go on. No alarm named it. On real processes, after a partition's recovery, the commit was acknowledged.

**Cause.** The fix of safes-10 wrote its row only after the switch, though the command's words didn't depend on that.

**Fix.** The row is always written. It is in a table of its own, which 0.4.0 stores and never reads, so an upgraded coordinator acts on it at once.

**Not taken.** Refusing the recovery until the switch. The switch waits for every node, and a recovery is for when some are lost.

**Test.** `TransactionTest.soItDoesBeforeTheSwitch`.

**Cost.** A coordinator that still runs 0.4.0 has safes-10, and names its ids only once it is upgraded. Before the switch the recovery says so.
