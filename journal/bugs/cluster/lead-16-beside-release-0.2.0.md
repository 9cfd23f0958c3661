# lead-16 to lead-19: four faults that need a running node of 0.2.0

**Found by** testers and fixers (models), from reading the code. None was reproduced.

| id | how it would show |
|---|---|
| lead-16 | Before the switch, a backfill of joined Protobuf messages raises a false `mismatch`. |
| lead-17 | A node of 0.2.0 garbles a shortened list of erased paths. |
| lead-18 | Before the switch, a removed administrator runs `node vouch`. |
| lead-19 | A borrowed keeper of 0.2.0 is down at the switch, and comes back to a ledger that it can't read. |

**Cause.** Until the switch to 0.3.0, a node kept to the ways of 0.2.0, faults included.

**Fix.** That state is gone: a node always acts as after that switch, and talks to no node of 0.2.0. Mending each would have added code for one afternoon in a cluster's life. [Upgrading](../../upgrading.md) has the options.
An older node is named by `release-too-old`.

**Test.** `StoppedUpgradeTest` runs the earlier releases' own processes beside this build.

**Cost.** A cluster of 0.1.0 or 0.2.0 stops for its upgrade, or goes through 0.3.0.
