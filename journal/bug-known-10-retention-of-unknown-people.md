# known-10: retention deleted events that might be a held person's

**Found by** a search of the journal and the manual (a model), and then shown by a tester (a model).

**How it showed.** A held person's events expired from a stream with no policy, and so did quarantined ones.

**Cause.** Retention kept only what it could attribute.

**Fix.** While anyone is held, it keeps quarantined events as it does held people's, and deletes nothing from a stream with no policy. `retention-held` says so. `stream alter --override-holds` lets them go until the next hold.

**Test.** `HoldsTest.retentionWithNoPolicyWaitsForEveryHoldButThoseThatAreOverridden` and `eventsThatNameNobodyOutliveRetentionWhileAnyoneIsHeld`.

**Cost.** Such a stream grows under any hold, and its retention needs the keepers.
