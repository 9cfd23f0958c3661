# bilges-3: several exports at once stop small nodes (open)

**Found by** the tester of the bounds on memory (a model).

**How it shows.** Three of `person export`, over events of 16 MB, run two nodes of 1,024 MB out of heap. Nodes of 2,048 MB bore six.

**Cause.** The command asks for 64 partitions at once, and the node that relays the answers counts none.

**Fix.** None has been tried.

**Test.** `testing/bugs/node/bilges-3.py`.
