# Quick cutovers, and deleting without a stall

**Problem.** On 12 machines with a round trip of 2 ms, 0.1.0 took 32 ms for each of 302 cutovers, asked for one after another. While it then deleted the old stream, the 99th percentile of appends was 780 ms.

## A cutover

It waited for the request's round trip, then for the audit trail's leader and its commit, and then for the controller's leader and its commit. That is five round trips and two syncs in turn.
The outcome's record and the survey were already off the path, or shared.

| option | result |
|---|---|
| Write the trail and the metadata side by side | Not built. A move could then happen with no record. |
| Put the audit event in the cutover's transaction, and move it to the trail later | Chosen. It leaves three round trips and one sync, and nothing is done unrecorded. |

We expected that to be all. On loopback it still took 12 ms, with syncs of 0.3 ms. The profile had no peak, and much of it was in telling every process of every commit.
So a run of changes is now sent out at most every 25 ms. A `sealed` consumer's cutover still waits until every node has it.

| seven processes on four shared cores, no load | ms a cutover, in each run |
|---|---|
| 0.1.0 | 29.8 (beside a build), 16.4, 11.1 |
| One commit | 12.0 |
| One commit, and changes gathered | 6.8, 6.5, 7.6 |

## Deleting

Each replica forced a checkpoint of the journal, which syncs every partition that takes appends. Then all of a node's replicas unlinked their files at once, on prompt threads.
A log now asks for a checkpoint only if none has run since it last ended a file or was truncated. Deletions take turns: one large one at a time, or eight small ones.

These causes come from reading the code. The stall needs gigabytes on each node, and was not reproduced on one machine. There, retiring 286 MB took 0.7 to 0.8 s before, and 0.6 to 0.9 s after.
