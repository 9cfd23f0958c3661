# A replica that missed `key-shard recover` handed out keys that it gave up

**Found by** a fixer (a model), in the simulator, from a lead.

**How it showed.** Two of a shard's three replicas were cut off from the third and from the controller, but reached the keepers. The shard was recovered from the third, and a key that only the two had was given up. Afterwards their nodes still resolved that key for sealing, so whatever they sealed under it would be lost.

**Cause.** The recovery's new epoch empties every cache at its start, but the slots are destroyed only at its end. A replica kept its copy of the master key until its own log had the recovery, and caches were filled from it again meanwhile.

**Fix.** Each replica wipes that copy at a new epoch. While the keepers have its shard as recovering, it loads another only if it has applied a command of that recovery (`RecoveryGate`). After that the slots are gone from the copy.

**Not taken.** Serving no keys until the recovery ends would stop reads while an operator looks for newer disks. A second epoch at the end would change a replicated rule of the ledger.

**Test.** `DeposedKeyShardTest.replicasThatWereOnlyOutOfTheRecoverysReachSealNothingUnderAKeyThatItGaveUp`, which failed without the fix.

**Cost.** A shard that is being recovered serves no keys while the command waits for leases, and every other reloads its master key once. A replica that restarts from a snapshot in mid-recovery serves none until the command is run again.

## Other leads

| lead | result |
|---|---|
| `key-shard recover` doesn't wait for old leases | None, from reading. The keepers answer `RecoverShards` only after the longest lease, on a repeat too. |
| A takeover inherits `followed-registry` for good | It waits, with `erasure-blocked`, until a write-off. That is left: under its own id, following any other registry would clear it unseen. |
| A takeover lists again a source that `import-finish` had cleared | So it does, with the same alarm and way on. That is left: a row that is missing from the keepers' metadata doesn't prove that the topic is gone. |

`SuccessionTest.aCopyThatTheBackupListedHoldsErasuresUpUntilItIsWrittenOff` shows the last two, and the manual now says so.
