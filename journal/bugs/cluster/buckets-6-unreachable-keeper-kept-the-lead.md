# buckets-6: a keeper that the heir couldn't reach kept the lead

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** Before `keeper adopt`, the ledger's leader was cut off from the new log nodes. No append went through for 42 s, with `healthy` and no alarm.

**Cause.** Keepers judged their fitness by calling the dead cluster's nodes, so all were unfit and none handed over. The heir's health counted only its members.

**Fix.** The heir's nodes greet the keepers (`Heirs`), and a keeper is fit while the ledger's owner does so. A fenced cluster that still runs counts for nothing. `healthy` asks those keepers too, and a silent one raises `node-down`.

Having the keepers follow the heir's controller from the takeover on would have mended this and its neighbours at once. It was not tried: the two clusters' nodes may have the same ids, so a keeper can't address both.

**Test.** `TakenOverKeepersTest.aLeaderThatOnlyTheOldClusterReachesHandsOver`.

**Cost.** A call from each node to each keeper every 0.7 s, until the adoption.
