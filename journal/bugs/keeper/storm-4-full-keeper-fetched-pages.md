# storm-4: the ledger's leader failed a task when it fetched pages onto a full disk

**Found by** the simulation, in 1 of 160 `system` seeds.

**How it showed.** A keeper led the ledger, lacked pages of the keyring, and had a full disk. The request that needed them failed with an internal error, which stops a simulated node.

**Cause.** A keeper turned a full disk into a retriable refusal in every call that it serves, but not when it fetched pages for its own use as leader.

**Fix.** `ShareHolder.gather` refuses in the same way.

**Test.** `ShareHolderTest.pagesThatAFullDiskCannotTakeAreRefusedForNow`.

**Cost.** None.
