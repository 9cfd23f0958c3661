# wharves-5: a front's own bursts make it hand over to stores, again and again

**Found by** the tester of failures at scale (a model).

**How it shows.** With no fault, 100 consumers used half of a link with a short queue. The front called itself slow, and handed over after 8 s, and again after 30. Appends' p99 was 1.04 s.

**Cause.** Answers to the crowd overflow the queue, and `PeerProbes` loses probes in the same bursts. `FitnessExchange.betterAmong` then takes any fit replica. With no consumers left, the front looks well.

**The bug is still open.** Proposed: a node that is merely slow hands over only within its rank. In a trial nothing moved, and the p99 was 0.30 s.

**Test.** `testing/bugs/cluster/wharves-5.py` is expected to fail. It needs six cores.
