# tally-3: with both majorities lost, `key-shard recover` hung and blamed the ledger

**Found by** the tester of the fixes to the core (a model).

**How it showed.** Two of three nodes and two of four keepers lost their disks. After `keeper recover`, the command waited a minute and said that `ledger-0` was not available. The shards stayed stopped until `keeper write-off`.

**Cause and fix.** Those of [hunch-77](../backup/hunch-77-takeover-without-a-zone.md). It waited for an old root to be destroyed, which the lost shares held up. It now goes on, and only erasures wait.

**Test.** `LostZoneTest.soDoesARecoveryOfKeyShards`. The reproducer passes.
