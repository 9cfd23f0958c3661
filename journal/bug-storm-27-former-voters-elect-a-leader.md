# storm-27: a group's former voters elected a leader that lacked committed entries

**Found by** the simulation, in `system` seed 102000622 at e5e561b0. It has not been shown on real processes.

**How it showed.** A key shard had the voters 1, 2 and 4. While node 2 was down at entry 16, it moved from node 4 to node 3, and committed up to entry 33. Node 1 was then put back to an image from before the move.
After many more faults, node 2 was elected with the old voters, and committed another entry 17 with nodes 1 and 4. Node 3 kept its entries, and stopped as contradicted.

**Cause.** From a trace of the replicas' states: nodes 1 and 2 were both unproven, and node 4 took a snapshot from the new leader, so it seems to have had an empty replica. Such replicas may elect when all of their group votes.
That is safe only if they are still the group, and none of the three remembered the move. Why node 4 had a replica again was not traced.

**Still open.** No code was tried, since it was found too late for a change to elections to be tested. An empty replica's vote should not count for voters that the placement no longer has.

**Test.** `SimulationTest.formerVotersElectNoLeaderAfterAMoveAndAnOldDisk` runs that seed, and is expected to fail. A change of timing can make it pass without a fix.
