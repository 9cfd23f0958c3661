# storage-5: a node could host the controller only once in each run

**Found by** the reviewer of storage (a model).

**How it showed.** A drain hung when the controller moved back to a node that had had it. Another node halted with "two handlers for metadata.watch".

**Cause and fix.** The node reused a replica that had been deleted, or made a second that served its calls again. `ControllerSeat` now serves them once, by whichever replica is present.

**Test.** `MembersTest.aNodeCanHostTheControllerAgain`.

**Cost.** None.
