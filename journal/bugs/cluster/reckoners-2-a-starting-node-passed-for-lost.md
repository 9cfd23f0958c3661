# reckoners-2: a recovery took a starting node for a lost one

**Found by** a tester of recoveries (a model), from reading the code. The tester of the core (a model) showed it on real processes, and its fixer (a model) in the simulator.

**How it showed.** One node of three was lost, one lagged, and the third had just been started, as the command asks. `partition recover` went on from the one that lagged, and so overruled an acknowledged entry on a running node. `cluster recover` did likewise while a controller waited to join.

**Cause.** The survey turned every failure into "no answer", also a node's own word that it is starting, or has not opened its replica. `recover-all` and `key-shard recover` use the same survey.

**Fix.** A survey names such nodes (`StartingNodes`). A recovery waits 10 s for them, and is then refused. `key-shard recover` is refused at once, before it stops any shard. The way on is to try again, or to stop the node.
A node on a new disk can't join until the controller is back, so `cluster recover` asks each joining node whether that is its case, and doesn't wait for those.

**Not changed.** `keeper recover` needs half of the keepers with their data, and any half has every committed entry. A process that doesn't listen yet still looks like one that is down.

**Test.** `StartingNodeTest`.

**Cost.** A recovery can take 10 s more. A node that can't open a replica, as on a full disk, must be stopped first. So must an emptied controller of 0.4.0 or earlier, which can't say why it waits.
