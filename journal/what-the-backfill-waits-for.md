# What the backfill waits for on 99 machines

## The question

Release 0.1.0's backfill took 31 s on 12 one-core log nodes and 46 s on 99, with the same work for each node and only 8% more CPU an event. What does it wait for?

The guess is the slowest machines: a range can move only among its three replicas. If so, most nodes finish long before the last, and letting them take ranges cures it.
If instead all nodes finish together and none is busy, they wait for something that they share, such as the key shards.

One machine can't say. It lacks 99 cores, and its processes all run at one speed. So the run is [the curve](first-release-at-scale.md#the-curve) at 12 and 99 machines,
with each node's finishing time and its CPU by thread.
