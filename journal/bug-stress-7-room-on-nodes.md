# stress-7: erasures that the keepers accepted stopped a node for good (also known-11)

**Found by** the reviewer of limits and load (a model).

**How it showed.** A node of 256 MB ran out of memory at about 2.5 million erasures, and at every start.

**Cause.** Only the keepers' room was checked.

**Fix.** A node that is near its limit records it in the metadata, where it counts while the node is down. Each request carries the least, and the ledger's leader refuses by it.

**Test.** `ErasureTopicTest.erasuresThatANodeHasNoRoomForAreRefusedAfterAnAlarm`.

**Cost.** Erasures are refused at three quarters of a node's memory. New people's keys are still not refused, and known-11's three uncharged buffers remain.
