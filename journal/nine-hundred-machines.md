# Nine hundred machines

## The questions

1. **Does the whole stand-in pass every gate on 900 log machines, at 5 million events a second?** That is 60 s on the clock.
2. **Which part gives way first, if it doesn't?**
3. **Do the promises hold there when a zone is cut off under the full load, and how long do appends stop?**

Nothing smaller can say. [A thousand processes](a-thousand-processes.md) had a fifteenth of the live load, and [a third of the machines](stores-on-real-machines.md) never passed the gate on lag.
[Four fronts](what-a-front-spends.md) now pass it with the load that each will have. What is left is what all nodes share.

## The layout

| machines | cores | for |
|---|---|---|
| 36 | 4 | Fronts |
| 864 | 1 | Stores, with as many partitions |
| 9 | 6 | Key shards |
| 4 | 6 | Keepers and controllers |
| 16 | 6 | Clients |
| 1 | 6 | The director |

The command is the stand-in's, with `--partitions 864`. A first start needs every node, so the inventory lists only the machines that came up.

## What we expect to give way

These are reckoned from the small runs, and written down beforehand.

| suspect | why |
|---|---|
| A sick front or client machine | [The stand-in](where-the-stand-ins-time-goes.md#the-build-for-070) missed the gate on lag with five lossy machines of 36. One of twelve log machines lost packets for 25 s. A front has nearly 3% of the deliveries. |
| The key shards | Each must make over 100,000 keys a second, where it has made 20,000. That is about 0.6 of its Raft loop. |
| The keepers' and the controller's leaders | Each gets 4 or 5 calls a second from every node, or about 4,000, beside 4,000 to 12,000 readings of the clock from the fronts. |
| The first seconds | Every store compiles on its one core, and makes its TLS connections to all shards at once. |
| Cutovers and retirement | They don't shrink with more machines, and wait for the slowest of 900. |

The run has not been made yet. The build and scripts were ready at `bfdfedba4`, but no more than 500 machines were to be had that day. We did not put two stores on each of half as many: that costs as much, and would have left nothing for this run.
