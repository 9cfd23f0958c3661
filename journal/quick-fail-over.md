# Replacing a killed leader sooner

## The problem

A killed leader stopped appends for about 1.5 s on one machine. 1.0 to 1.4 s of that was its followers' wait: they have promised not to vote for a second, and the leader's 0.85 s lease rests on it.
A dead process's port refuses connections at once. That proves nothing, since [a firewall can refuse too](../base/raft/README.md#how-a-run-is-known-to-have-ended), and the leader behind it would go on serving.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Halve every timer | No. Any stall of half a second would cause elections, and busy nodes have them. |
| Vote as soon as the port refuses | No. Safety would rest on a refusal. |
| Elect at once, and have the successor wait the old lease out | It saves only the random spread and the clients' search. The gap stays over a second. |
| Halve the lease and the promise for all, and campaign sooner only on a refusal | No election is added. But each stall of 0.35 s would lapse the lease, and then fetches, commits and migration tasks are refused. It also needs a release switch. |
| The same, but the leader says in each heartbeat which promise it wants | **Chosen.** A leader that has lately stalled goes back to the full lease, so the main job pays for one lapse at most in 30 s. |

## The design

A brief heartbeat asks for 0.55 s, and gives a lease of 0.4 s. The margin is the full lease's 0.15 s, since it covers a pause too short for the clock check to see, as well as drift.
A follower keeps the latest end of any promise, so heartbeats may be reordered. A leader counts a full lease only from heartbeats sent after its last brief one.

After 0.2 s of silence a follower calls its leader, once for all of its groups. If that is refused, its loyalty ends with its promise. Each voter goes by its own refusal, so no vote has changed. The flag is in a byte that 0.5.0 sends and ignores.

Two other things had rested on the second.

- A new leader takes appends for 0.75 s without a lease. So it asks for the full promise for its first 2 s, and a follower that has had no heartbeat assumes that.
- Witnesses get at least 0.2 s to stop a machine that was resumed from a snapshot before it votes. So a refusal sends a report at once, and the vote waits that long.

## What it gave

Three nodes with every role and four keepers ran on 16 quiet cores. One Java producer with the manual's settings sent up to 2,000 events a second to six partitions, each about a new person, and one node was killed.

| the slowest append after the kill, ms | first | second | third | fourth |
|---|---|---|---|---|
| Before | 1,513 | 1,843 | 1,387 | 1,603 |
| After | 849 | 764 | 707 | 785 |
| Before, on 16 cores with a load average over 60 | 2,734 | 2,371 | 2,637 | |
| After, on those | 2,670 | 1,493 | 1,505 | |

In the simulator, a killed leader is replaced in under 0.65 s on average, and a silent one in no less than 0.85. A third of its seeds now cut nodes off by rejecting their connections.

## What is left

- At 150,000 appends a second, [nine of twelve kills](an-hour-at-peak.md#the-kills) cost under a second. A leader that is stalled for 0.15 s every half minute keeps the full lease, and then saves only the spread.
- The floor is the promise. Heartbeats are 0.1 s apart, so 0.55 s is near the least that survives two lost ones.
- A new leader of the ledger still waits out the leases that it doesn't know of, so erasures wait as long as before.
