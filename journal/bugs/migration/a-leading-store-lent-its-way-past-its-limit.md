# A store that led held five tasks, by lending them

**Found by** `FrontsAndStoresTest.aStoreThatLeadsHoldsOneTaskAtATime`, once a change to syncs had reshuffled the simulator's seeds. It failed because it never saw a task at all, as it looked only ten times a second. Looking every 100 µs, it saw five.

**Cause.** A task that is sealed on another node's cores frees its slot meanwhile, so the limit of one didn't count those. That limit was in no release.

**Fix.** On a store that leads, such a task keeps its slot. The test keeps the closer look, and its assertion.
