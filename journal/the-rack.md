# Three times as much for each core: where we got to

## Problem

On `rack`, release 0.1.0 scored 9,095 events a second for each server core with key shards and keepers on machines of their own. The aim is 27,000, or 37 core-microseconds an event for everything.

## Layout first

We put every role on twelve six-core machines, and 0.1.0 scored 11,290. That is the only other layout tried, so a quarter of any gain over 9,095 is the layout's.

## The result

`648fb376` scored 16,903, in [one run](../docs/scale.md#the-rack) on eleven other machines. On one machine, three runs of each in turn gave 1.40 times. Machines were scarce, so
the two builds were never run in turn on the rack, no change was measured there by itself, and there is no profile of the final build. The figures below are the report's own counters.

| core-microseconds an event | 0.1.0 | now | we had budgeted |
|---|---|---|---|
| The servers' processes | 41 | 33 | 20 |
| The rest of the machines' busy time, mostly the network's tunnel | 22 | 15 | 13 |
| Idle | 26 | 11 | 4 |
| All | 89 | 59 | 37 |

- **The live load alone took 19.9 of the 66 cores** in the warm-up's second half, when the JVMs may still have been compiling. A half-size run of the earlier code took 7.2 of 36. So the live load may have become dearer. Compressed
  fetches, an unpaced Raft loop, the zeroed journal and health probes are the suspects. It would also explain why `small`, on two cores, is now slower than 0.1.0 and missed its lag gate.
- **Cutover and retirement took 14.3 s, and we had budgeted 4.** A cutover takes 7 ms on an idle cluster, but took 27 ms here.
- **Appends got slower**, though the throttle is meant to hold them near 80 ms. It sees only a node's own time for an append, and not the queues in the network, which the backfill now fills.

## Wrong guesses

- We expected templated blocks and a fused audit to halve an event's cost. Blocks cut its bytes by a fifth and no CPU, since the prototype's gain needed envelopes that 0.1.0's reader library can't open. The audit became stronger at the same cost.
- We took the throttle to be what left cores idle. With none at all the machines were still 60% busy, because [one connection is easily filled](filling-the-cores.md).

## What to try next

1. Profile the live load alone on both builds, on two cores and on the rack.
2. Time each step of a cutover and of retirement under load.
3. Have the auditor build its own ciphertexts, and compress the replay.
