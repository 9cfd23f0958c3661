# drovers-4: kafkajs sends an acknowledged partition again

**Found by** a full run, in which `ExactlyOnceTest.idempotentProducersOutlastARegistryOutageAndALeadersDeath` read 108,000 events for 96,000. That run didn't say whose they were.

**How it shows.** It came again in one of 21 further runs on full cores. All of kafkajs's events in one partition were stored twice, and none of the other three clients'. We didn't try 0.6.0.

**Cause,** from that client's log and its `sendMessages.js`. A retry goes to each node that has not yet answered with success, with all the partitions that it leads by then. One node took its part, another refused, and kafkajs rested for 15 s. The killed node had its partitions back by then, so it probably got one that had been acknowledged, under the next sequence. We didn't trace the requests.

**The bug is still open.** That is the very request of a program that sends the same events again, as in [drovers-3](drovers-3-kafkajs-lost-count-between-two-leaders.md), so no server can drop it. The manual already asked to keep each send to one partition, and now gives this reason too.

**The test was wrong,** since it made one send to nine partitions and demanded what that client can't give. It now has a kafkajs producer for each key, all at once, with the same events, faults and demand. No test shows the bug, and none has a kafkajs send to several partitions meet a leader's death.
