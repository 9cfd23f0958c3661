# load-3: retirement called running nodes silent

**Found by** a tester with a recorded history (a model).

**How it showed.** While a stream of 2,000 partitions was retired on four cores, `migrate status` said of all three nodes that they did not answer, and advised `node remove`. None was down.

**Cause.** Any error of a call with a limit of 1 s was taken for silence. The answer searched a list once for each replica, and every survey and status request began a pass of its own over all the replicas' folders.

**Fix.** The pass uses a set, callers share the one under way, and they wait 4 s, as they do for the partitions. After a failure the node is pinged, and only one that misses the ping is called silent.

Asking the controller which nodes have missed their reports was tried first. In the test it still named a running node with a slow disk. Answering at once with the last pass's result was not built: a stale "ready" lets the old stream be deleted.

**Test.** `RetirementTest.aNodeThatIsSlowToCheckItsReplicasIsNotCalledSilent`.

**Cost.** With a frozen node, `migrate status` takes 5 s during retirement's checks, where it took 1.
