# The first runs on real machines

## Problem

Everything had run on loopback or in the simulator. Neither has TLS between hosts, real power cuts, or an operator following the manual.

## What was run

Virtual machines in three zones: six two-core log nodes, and six keepers on three one-core machines, set up by `cluster init` and `node run`.
A tenth machine ran `bench promises --profile`, with 2,000 appends a second and 31 consumers.

| change, during a backfill | result |
|---|---|
| Add a log node, and drain another | Empty in 9.8 s |
| Replace a keeper | 2.7 s |
| Destroy a log node, then `node remove` | **Refused**; see below. Its partitions were rebuilt by themselves after 90 s. |
| Restart every process in turn, onto the build with the fix | No append failed. The removal then went through. |
| Cut a zone off for 60 s | Appends were back at 2,000 a second when first sampled, 16 s in. Erasures waited at `accepted`, as designed. |
| Retire, and check | 12.5M deliveries and 3.5M events read back, 21,730 people erased, no rule broken. No plaintext on the eight disks scanned. |
| Destroy a zone for good, and cut the power of the rest | All 3,491,718 events read back with the same checksum as before. |

The slowest append of that run took 10.2 s, which is the checker's `request.timeout.ms`: a stock producer waits that long on a silent node.

## What we got wrong

- The inventory gave six nodes the controller role, as the manual advises, and the controller stayed on all six. With one lost, no
  seventh could take its place. Every test had used exactly three. See [metadata-as-tables.md](metadata-as-tables.md).
- We expected TLS to cost little. It does where the JIT has room, but on two crowded cores it doubles the main job's time and misses the lag gate.

## Known weakness

Moves are paced by counting the groups that are moving on each node. A group that has lost its majority can't finish its move, and
keeps its place in that count, so it can hold up the repair of healthy groups on the same nodes until it is recovered.
