# What a storm stalls

## The problem

At `machine` size, erasing 120,000 people at once took 6 to 8 s, and its worst second alone missed the lag gate. The ledger [already had its own loop](bugs/keeper/gates-3-long-list-of-held-people.md).
At half that size we logged every task of over 100 ms, every safepoint, and each thread's CPU by the second.

| found | size | what was done |
|---|---|---|
| The search for the ids' other forms was one task, which kept every guess until the end. | 1.1 CPU-seconds, and 13.7 s of one worker on crowded cores | It goes in slices of 1,024 ids or more, two at once for each core, and plain numbers skip some patterns (`FormSearch`). |
| Keepers' young collections. The leader's stops every append. | 100 to 280 ms, over half of their CPU in the kernel | Keepers have a young generation of 32 MB. |
| Each node collects dead compiled code once, when a migration and a storm have compiled enough. | A pause of 50 to 205 ms | `-XX:SweeperThreshold=50` puts that off until there is three times as much code. |
| A root's pages were encoded for each keeper on the ledger's loop, which also renews leases. | 265 to 572 ms a root | They are encoded on the workers. |
| Every node punctures its keyrings, and every keeper applies the list, in cold code. | About 0.85 of 8 cores each for 2 s, and over 1 more for compilers | Nothing |
| Hashing the list is still one task. | Up to 1 s of one worker | Nothing |

## What it gave

None was timed alone. With only the first, the storm at full size took 7.0, 7.0 and 7.2 s against 0.3.0's 5.9, 5.3 and 5.5, in turn. So slicing, then with four at once, showed no gain in its length. The slices spent 2.6 s mostly waiting for shards, so more now go at once, which has not been timed.

## Wrong guess

We expected one queue to hold appends up. None did: the storm adds 2 to 3 cores of urgent work to a full machine, and pauses land on top of that.
