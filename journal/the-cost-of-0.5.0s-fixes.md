# What the fixes for 0.5.0 cost the main job

`./shredlog bench main-job --size machine --events 4000000` ran three times on each commit, in turn, on one otherwise idle machine of 32 cores. Every run passed every gate.

| | 0.4.0 (`63a9f430`) | `7fa4525f` |
|---|---|---|
| Events a second for each core | 6,768; 7,731; 8,484 | 8,702; 7,759; 8,754 |
| Append p99, ms | 453; 410; 360 | 440; 485; 479 |
| Consumers' lag p99, ms | 778; 696; 639 | 713; 786; 766 |

The rate shows no cost, and no gain either: the old build's two slower runs waited most for their host's CPUs.
The median append p99 is 17% worse, with ranges that overlap. It was not traced. The new bounds on [small appends](bugs/kafka-protocol/strains-3-small-appends.md) and [unanswered entries](bugs/partitions/strains-4-compressed-appends.md) are on that path.

## After the bounds on memory

The same, with the later fixes, of which [one pool for the buffers](memory-budgets.md) is the largest on this path.

| | 0.4.0 (`63a9f430`) | `8e4691c2` |
|---|---|---|
| Events a second for each core | 3,380; 9,387; 9,692 | 5,383; 7,231; 8,327 |
| Append p99, ms | 10,093; 377; 346 | 487; 545; 508 |
| Consumers' lag p99, ms | 10,551; 631; 614 | 799; 848; 778 |

Each build's first run waited minutes for its host's CPUs, and 0.4.0's then missed the gate on lag. In the others, the later build's rate is 11 to 25% lower, and its append p99 about 45% higher. That was not traced.

## After the fixes to takeovers and large events

The same again, after a run of each to warm up.

| | 0.4.0 (`63a9f430`) | `7b69fd8a` |
|---|---|---|
| Events a second for each core | 5,438; 8,838; 8,120 | 5,767; 6,833; 8,668 |
| Append p99, ms | 778; 428; 317 | 754; 479; 680 |
| Consumers' lag p99, ms | 1,180; 725; 639 | 1,073; 762; 1,130 |
| The storm of erasures, s | 3.68; 3.41; 3.48 | 4.25; 4.43; 5.04 |

**The later build missed the 1 s gate on lag in two runs of three,** and 0.4.0 in one and in its warm-up. The last miss came with almost no wait for the host's CPUs. Every other gate passed. Nothing was traced.

## With the last fixes

The same again, after a run of each to warm up.

| | 0.4.0 (`63a9f430`) | `49097bfe` |
|---|---|---|
| Events a second for each core | 7,683; 9,253; 7,973 | 7,020; 7,092; 6,208 |
| Append p99, ms | 684; 692; 721 | 414; 709; 778 |
| Consumers' lag p99, ms | 1,139; 1,090; 1,090 | 737; 1,020; 1,204 |
| The storm of erasures, s | 3.42; 3.30; 3.60 | 4.71; 3.74; 4.40 |

The median rate is 12% lower, and the storm takes 29% longer. Neither pair of ranges overlaps, and nothing was traced.
**The later build missed the 1 s gate on lag in two runs of three, and 0.4.0 in all three,** as both did in their warm-ups. So this machine doesn't show that the fixes cause those misses.
