# storm-2: retirement deleted plaintext on a proof from before the keys were lost

**Found by** the simulation, in 1 of 200 seeds of its `recovery` scenario.

**How it showed.** Retirement had proven its keys, and waited for a node that was cut off. Two other nodes were then lost, and with them some keys of one shard. After `key-shard recover`, retirement went on.
A partition that had kept its majority deleted its plaintext, and living people's history was served as lost. It could have been sealed again.

**Cause.** A partition's leader asked for one proof in each attempt at retirement, however long that attempt waited. Only a partition that had itself been recovered [asked again](quorum-5-retired-without-keys.md).

**Fix.** A leader forgets what it has confirmed when keys are given up. It also asks again every 10 s, and a proof lapses after 30 s (`RecentProof`), which covers a shard that is lost and not yet recovered.

Having each report of progress wait for a new proof would leave no such window. That is a call from every partition to every shard, many times a second for as long as a node is down. Keys that are lost in those 30 s cost what they would just after the deletion.

**Tests.** `KeyProofTest.aProofFromBeforeKeysWereGivenUpDoesNotCount` and `norDoesOneThatTheShardsHaveLongBeenUnableToRepeat`. Both failed before.

**Cost.** While retirement waits, each shard goes through its rows about every 20 s.
