# The erasure topic's declarations outlived a takeover only by luck

**Found by** a model that tested imports, takeovers and estates on real processes. It was a lead, from reading.

**How it showed.** In a simulation where the heir had yet to make `shredlog-erasures` at the fence, the topic's declared consumers were gone after the takeover.

**Cause.** No backup has the topic, and a cluster makes it once it owns the keepers. The declarations were copied once, a few seconds later, and only if it was there.

**Fix.** The takeover first makes any of the old cluster's own streams that it lacks. If a node makes one meanwhile, that one stands.

**Test.** `SuccessionTest.theErasureTopicKeepsItsDeclarationsThoughTheHeirHasYetToMakeIt`, which failed without the fix.

**Cost.** None.
