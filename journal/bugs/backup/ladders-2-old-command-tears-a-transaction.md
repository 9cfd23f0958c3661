# ladders-2: 0.3.0's command backed up half of a transaction

**Found by** the tester of upgrades (a model).

**How it showed.** On an upgraded cluster, the old `backup create` said "complete". The drill had the debit and no credit.

**Cause.** Only the command asks for a common moment, or checks that no compaction overtook it, and nodes took any caller.

**Fix.** The command names its release in a header. After the switch, `backup/begin` and `backup/finish` refuse a caller that names none, if the cluster has transactions or a compacted stream (`EarlierCommands`). A member of the request would not do, since older nodes refuse unknown ones.

**Test.** `MixedCommandsTest.anEarlierCommandIsRefusedOnlyWhatItWouldGetWrong`.

**Cost.** 0.4.0's command is refused too. It has [a way of its own](pacts-6-transaction-on-a-new-partition.md) to tear a transaction.
