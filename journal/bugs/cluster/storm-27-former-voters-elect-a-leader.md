# storm-27: a group's former voters elected a leader that lacked committed entries

**Found by** the simulation, in `system` seed 102000622 at e5e561b0. It has not been shown on real processes.

**How it showed.** A key shard had the voters 1, 2 and 4. While node 2 was down at entry 16, it moved from node 4 to node 3, and committed up to entry 33. Node 1 was then put back to an image from before the move.
After many more faults, node 2 was elected with the old voters, and committed another entry 17 with nodes 1 and 4. Node 3 kept its entries, and stopped as contradicted.

**Cause.** Nodes 1 and 2 were both unproven, and node 4 had an empty replica, because the placement had moved the group back to it. Such replicas may elect when all of their group votes.
That is safe only if they are still the group, and none of the three remembered the move. A reviewer of the known issues (a model) traced it.

**Fix.** Without a sound majority, a candidate also needs the consent of every learner that it knows of, and of every node that the group is placed on (`Ballot.unheard`, `HostFinder`).
A group is placed on a node before that node joins, and until it has left. So the placement names every node that can have what the voters forgot. It is read with `Metadata.witnessed`, since the controller may be an image too.
The controller and the ledger can't wait for that, and use the newest image of the keepers that answer. The controller does not wait for half of them: it must lead while they are away, and metadata that it loses comes back from any node.

| tried or weighed | result |
|---|---|
| Don't count an empty replica that the placement no longer has | The first guess. Node 4 was placed again, so it changes nothing. |
| Only the members that the candidate knows | Passed the seed, but not an image from before the learner was added. `ForgottenMoveTest` fails with it. |
| Each node's own copy of the placement | It is on the same old disk. |
| Learners' consent, with nothing else changed | A new hang: [storm-28](../raft/storm-28-recovered-partition-without-a-leader.md), now in groups of any size. |

A dead learner now holds up such an election. `no-leader` names the group's nodes that are down. The recoveries needed no change, as they admit any group that has neither a leader nor a sound majority.
After a cut of all power, a node that had long been dead is excused, as a voter is.

**Tests.** `FormerVotersTest`, and `ForgottenMoveTest` with real placements. They replace the test of that seed, whose run changes with almost any commit.

**Cost.** Nothing for a sound majority. Any other election waits for the controller, for half of the keepers once after a start, and for up to two more ticks of 50 ms. A node's partitions share one question.
