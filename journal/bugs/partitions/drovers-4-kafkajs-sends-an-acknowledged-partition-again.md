# drovers-4: kafkajs sends an acknowledged partition again

**Found by** a full run, in which `ExactlyOnceTest.idempotentProducersOutlastARegistryOutageAndALeadersDeath` read 108,000 events for 96,000. That run didn't say whose they were.

**How it shows.** It came again in one of 21 further runs on full cores. All of kafkajs's events in one partition were stored twice, and none of the other three clients'. The script below shows it on 0.6.0 too.

**Cause,** from that client's log and its `sendMessages.js`. A retry goes to each node that has not yet answered with success, with all the partitions that it leads by then. One node took its part, another refused, and kafkajs rested for 15 s. The killed node had its partitions back by then, so it probably got one that had been acknowledged, under the next sequence. We didn't trace those requests, but the script below forces just that, and stores the event twice. If the partition stays where it is, each is stored once.

**The bug is still open.** That is the very request of a program that sends the same events again, as in [drovers-3](drovers-3-kafkajs-lost-count-between-two-leaders.md), so no server can drop it. The manual already asked to keep each send to one partition, and now gives this reason too.

**The test was wrong,** since it made one send to several partitions and demanded what that client can't give. It now has a kafkajs producer for each key, all at once, with the same events, faults and demand. A second model checked that, by reading, and found it as strict in what it demands. It no longer has a request that is partly accepted and then repeated whole through the fail-over.

**Test.** `testing/bugs/partitions/drovers-4.py` is expected to fail.
