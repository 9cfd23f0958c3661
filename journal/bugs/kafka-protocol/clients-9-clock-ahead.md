# clients-9: a clock that had been ahead stopped a group's assignments

**Found by** the tester of stock clients (a model).

**How it showed.** After a node had run an hour ahead, a new member got nothing.

**Cause.** The coordinator stores each assignment's wall time, and makes no other until a second after it.

**Fix.** Stored times are zeroed when a shard is loaded, and the coordinator's clock never goes back (`SteadyTime`).

**Test.** `CoordinatorInputTest.aLoadedRecordHasNothingOfItsWritersClockOrImages`.

**Cost.** Nothing that was measured.
