# A node that is unfit to lead

## The problem

With real processes, one log node was cut off from the keepers and from nothing else. Raft saw no fault, so the node kept its key shard and its
partitions. It had no lease, so no append about a new person was acknowledged and no erasure finished. If it also led the controller, the keepers'
reports stopped arriving, and the alarms said that the four keepers were down. The simulation had never seen this, because it healed every cut
before it asked for progress.

## Options

Only the last was built. The others were ruled out by thinking through the case in which every node loses the keepers.

| option | why not |
|---|---|
| Resign when the lease lapses | The node can win the next election. With the keepers down, every leader resigns for ever. |
| The controller moves the preferred leaders | The node that is cut off may be the controller, and elections must go on without one. |
| Two states, fit and unfit | Leases lapse up to 0.4 s apart, so the first node to notice hands everything to the last. The same happens in reverse when the keepers return. |
| Three states, which the nodes tell each other | Built. |

## The choice

A service gives `FitnessWatch` a trouble, which is a function that returns a reason. The node is doubtful at once, and unfit after 1.5 s. Only
an unfit node gives a group away, and only a fit one is given it. The doubtful time at each end covers the differences between nodes.

A node that is not fit says so to its peers four times a second, and silence means fit. So a well cluster pays nothing, and the Raft messages did not change.
A lost notice costs a needless handover, and never safety.

The trouble begins when a renewal is 2 s overdue, and not when the lease lapses at 5 s. The node has then handed over before its lease ends, and before
a controller on it would call the keepers down.

An unfit node may hold the only whole log, so it can't be barred from elections. It waits 3 s longer than the others, wins, and hands over.

The same fault has a mirror image: the ledger's leader is cut off from the log nodes. It holds no lease that could lapse, so nodes also ping one node of each role that they need.

## What went wrong

At first a node raised its alarm whatever its peers said. An existing test, in which a keeper starts with every controller down, then showed the keeper
being blamed for it. The alarm now needs a fit peer.

A health report has one try, and went to whichever node had answered last. A silent node could so have been asked for ever. The next call now starts with another replica.
