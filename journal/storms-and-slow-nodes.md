# Storms, and nodes that are slow to follow them

## Leases

**The problem.** Seven seconds into a storm on 300 busy one-core machines, nine had had no renewal for 3.5 s, and [handed over](bugs/partitions/zones-2-retries-in-a-large-cluster.md). Applying 200,000 tombstones takes under half a CPU-second, so mere slowness didn't explain it. The simulator showed three ways, and each has a test that fails without its own fix.

| what happened | fix | test |
|---|---|---|
| A relay answered with one batch, and each erasure makes one. A child whose round trip was longer than the time between erasures fell ever further behind. It never doubted its relay, since every answer had something. | An answer has all that the relay has, up to 65,536. | `RelayTest.aRelayThatIsSlowToAnswerKeepsUpWithATrickle` |
| A list's parts were committed faster than one holder took them, so its lag grew without bound. | A long list's answer waits up to 3 s while a holder that still renews is over 65,536 behind. | `LeaseTest.aLongListKeepsToThePaceOfASlowHolder` |
| A holder that kept pace, but over 2 s late, was refused every renewal. | It gets the lease that it could have had as the barrier passed it. | `LeaseTest.aHolderThatKeepsPaceBehindTheBarrierKeepsItsLease` |

The short lease ends when that of a holder which had stopped there would, so a straggler still delays an erasure by under 8 s. The wait is in the answer, and not before the commit, so no request is committed later than it was.

| not chosen | why |
|---|---|
| A child shuns a relay that lags the ledger's end | When all are slow, all would ask the keepers: 4 GB from one leader at 900 nodes. |
| A relay fetches ahead of what it has applied | One that takes over a second for a batch is shunned already, and a quicker one doesn't lag. |
| A longer grace | It adds to every straggler's delay, and that must stay under 10 s. |
| Parts wait only for a holder that is behind the barrier | It takes 2 s to get there, and by then all the parts may be committed. |

**A wrong guess.** We expected a trickle of erasures with answers 1.8 s late to cost a lease. It doesn't: each answer brings the holder within the grace for a moment, and it renews at once.

**Cost.** A node that stays 2 to 5 s behind now keeps its lease, and so delays every erasure by that much, where it used to drop out. A node that renews and takes no tombstones holds a storm's parts up for some seconds, once. A node on 0.6.0 doesn't use a short lease.

**Not measured:** any of this on real machines.

## Where a list's time went

`erase --file` of 200,000 UUIDs, with seven servers and the command on four cores of a machine whose other cores were full. Each figure is from one run.

| with no backfill or appends | seconds | the command, CPU-s | log nodes | keepers |
|---|---|---|---|---|
| 0.6.0 | 14.5 | 5.3 | 23.0 | 7.4 |
| With 0.7.0's fixes to searches, lives and the ledger | 16.0 | 5.4 | 25.5 | 7.9 |
| Loops for patterns, and two previews at once | 8.0 | 2.5 | 15.5 | 6.3 |

The fixes had cost a tenth, mostly for the check of a list's room. The pattern that finds a UUID was a quarter of the nodes' samples, since an id is parsed at each step. The last row also has the leases' changes and more snapshots, and its parts were not timed alone. Its 24 CPU-seconds put the limit at 6 s.

| in mid-backfill, beside 500 appends a second | read | previewed | accepted | `key-destroyed`, s |
|---|---|---|---|---|
| Before | 6.4 | 20.5 | 31.3 | 34.0 |
| Loops, and two previews | 3.4 | 10.3 | 18.0 | 21.4 |
| And background work rests | 3.4 | 7.9 | 12.5 | 13.6; 14.9 |

The backfill had kept two fifths of the cores. Where it has the idle class it gives way by itself, so the rest applies only to small nodes that share a machine. Each of its threads then sleeps ten times as long as it has worked.

| not chosen | why |
|---|---|
| Search on the threads that serve consumers | Its slices would fill that pool, and the lag at the tail is a gate. |
| A lower rank for such nodes' backfills at all times | It would slow them beside any other program. |
| A preview that skips the search under `--other-forms skip` | It needs a new member of the API, and does nothing for the default. |

With two purposes and numbers for ids, a ninth of the nodes' samples were wiping seeds: each puncture copies a page and wipes the old one, and the quick compiler fills byte by byte. Copying zeros took that from 231 samples to 14, and two lists of 100,000 from 12.2 s to 9.9.

At `machine` size, with numbers for ids, three storms took 2.0 to 2.5 s with the leases' changes, the snapshots and the loops, and 2.2 to 2.7 s without, in turn. Those runs also had a change to fetches.

**What is left.** The nodes' profile is flat. A quarter of the keepers' samples read ids for the ledger's index, which looks at the id behind every cell that it probes. A few bits of the hash in each cell would save most of that.

## What keepers do between storms

CPU-seconds of all four in 8 s, on the default compilers, in turn within a minute of their start:

| new people a second | erasures a second | in all | the Raft loop | compilers | the ledger's loop |
|---|---|---|---|---|---|
| 0 | 0 | 4.5 | 0.7 | 1.2 | 0.1 |
| 0 | 10 | 4.9 | 0.9 | 1.4 | 0.2 |
| 1,000 | 0 | 5.6 | 2.2 | 2.0 | 0.1 |
| 1,000 | 10 | 4.7 | 1.8 | 1.2 | 0.2 |

We had suspected the root changes. They are 2% of the samples, and ten erasures a second are lost in the noise. The cost is tallies, compiling, and the heartbeats and probes of any idle node, so nothing was changed.
