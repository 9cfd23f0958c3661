# core-7: a stream that was made during a replacement had two replicas for ever

**Found by** the tester of the core (a model).

**How it showed.** A node was drained before its successor had started. A stream made then got two replicas, and later stopped with one node down.

**Cause.** A node that had never started counted as room for a drain, but got no replicas. Nothing ever added a replica.

**Fix.** Only started nodes are room. The balancer grows any smaller group to three once it can. It never grows one to two, which would stop with either node.

**Test.** `FewNodesTest`.

**Cost.** A cluster that began with one or two nodes now copies everything once it has three.
