# Machines that join in mid-backfill

## Problem

An operator with a slow migration should be able to add machines. A new log node helped only once it had replicas, and the balancer gave it two at a time.

## Why moving replicas is not enough

Going from N nodes to 1.5 N moves a third of all replicas, which is one more copy of every event. A move sends the plaintext, scrubbed on the way, and every range file sealed so far.
We estimated that at a quarter of what the whole backfill costs, and the ratio does not improve with a longer history. So nodes that join a quarter of the way in would save about an eighth of the rest,
and put plaintext on more disks. Reading that path also showed a fault: a new replica was promoted only if it had every named file at one instant, which a running backfill can put off for ever.
It now needs the files that were named when the leader asked.

## Choice

A replica that has claimed a range sends its plaintext, 3 MB at a time, to a node that holds few of the stream's replicas. That node returns sealed blocks. Claims, files, shipping and the audit stay
as they were, and the lender keeps nothing on disk, so it is not a plaintext copy. If anything goes wrong, the replica seals the range itself: a dead lender, a large event, or a finding, which a lender that lacks a schema could report falsely.

We did not let lenders claim ranges themselves. That would have needed a partition's state on nodes that don't replicate it.

While a backfill runs with no limit, its replicas are not moved merely to even the nodes. A paused or limited backfill lets them move, for the operator who adds machines for their disks.

Only sealing is lent, and only in a first migration. The audit must read a replica's disk, so it bounds the gain.

Later, [nodes that have finished](what-the-backfill-waits-for.md) began to lend too.
