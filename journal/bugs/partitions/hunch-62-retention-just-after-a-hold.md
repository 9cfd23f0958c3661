# hunch-62: retention that was switched on just after a hold could miss it

**Found by** the tester of erasure (a model), from reading. It was not shown on real processes.

**Cause.** A node's partitions share one answer about holds for 0.5 s. `hold add` waits that out only if some stream expires, so a stream that began to expire in that half second could go by the older answer.

**Fix.** The answer is asked for again once the node's metadata shows a later hold. The change of retention comes after that in the metadata.

**Test.** `HeldPeopleTest.retentionThatIsSwitchedOnJustAfterAHoldGoesByNoOlderAnswer`.

**Cost.** One more call from each node after a hold.
