# wharves-5: a front's own bursts make it hand over to stores, again and again

**Found by** the tester of failures at scale (a model).

**How it shows.** With no fault, 100 consumers used half of a link with a short queue. The front called itself slow, and handed over after 8 s, and again after 30. Appends' p99 was 1.04 s.

**Cause.** Answers to the crowd overflow the queue, and `PeerProbes` loses probes in the same bursts. `FitnessExchange.betterAmong` then takes any fit replica. With no consumers left, the front looks well.

**Fix.** A front whose only symptom is loss, of a quarter of its probes or less, gives way only to other fronts (`FitnessWatch.sparesStores`). Its alarm says so.

The first trial kept every slow node's groups within its rank, and nothing moved. But a front with a dying disk would then have led for ever, as would any slow node of a home zone. Only loss can be the crowd's own doing and vanish with it.
We looked for a way to tell a burst's losses from a bad link's, and found none: at 5% of random loss, the probes to all peers also stall within 30 ms of each other.

**Cost.** A front on a link that really loses up to a quarter of its probes keeps its partitions, unless another front has a replica. Its operator is told by `node-unfit`.

**The same mistake elsewhere.** With one peer left, a node took that peer's pauses for its own delay, and handed everything to it. Delay now needs two peers that answer.

**Tests.** `StoresTest.aFrontThatLosesSomePacketsGivesWayOnlyToFronts` and `SlowNodesTest.survivorIsNotSlowForItsLastPeersPauses`. `aFrontThatIsSlowWhateverItSendsGivesWayToStores` guards the other symptoms.
