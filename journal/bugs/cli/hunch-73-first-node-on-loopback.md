# hunch-73: `cluster init` accepted one zone if the first node was on loopback

**Found by** the tester with a recorded history (a model), by reading.

**How it showed.** Three log nodes in one zone passed the check, when only the first had a loopback address.

**Cause.** The exception for a trial on one machine looked at the first node alone.

**Fix.** A new cluster needs three zones unless all its nodes are on loopback. A node's start stays lenient, so that no existing cluster stops at an upgrade.

**Test.** `LayoutRulesTest.oneNodeOnLoopbackDoesNotExcuseTheZonesOfANewCluster`.

**Cost.** None.
