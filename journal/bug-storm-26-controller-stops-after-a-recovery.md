# storm-26: a controller stopped when a recovery overruled the copy that it was making

**Found by** the simulation, in `system` seed 101001574 at 5e58a7fd.

**How it showed.** Two controllers were started on empty disks, and the metadata was recovered from the third. One of the two stopped, saying to start it again.

**Cause.** It had a snapshot that was ahead of its log, which can't be compared with a recovered leader's entries, so the replica must be emptied. The fix of [known-13](bug-known-13-smaller-faults.md) does that without a restart only for the replicas that `ReplicaKeeper` has open. By reading, the controller's is not one of them.

**Still open.** No code was tried. A start empties the replica, and nothing is lost.

**Test.** `SimulationTest.noControllerStopsWhenARecoveryOverrulesItsCopy` runs that seed, and is expected to fail. A change of timing can make it pass without a fix.
