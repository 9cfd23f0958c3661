# lenders-2: drained founders on new disks founded a second controller

**Found by** the tester of the core (a model).

**How it showed.** The controller had moved off the three first nodes. They were emptied, and started 10 s before or after the rest. They elected a controller of their own, and never rejoined.

**Cause.** An election among voters that may have forgotten a move asks the keepers where the group is. A node with no metadata knew of no keepers, and took that for "nowhere else".

**Fix.** Such a node asks the keepers that its settings name, and takes the image of any that has one. It founds a controller only once half have said that they have none. That was too few, and trails-6 made it most.

**Test.** `RedundancyTest.drainedFoundersOnNewDisksRejoin`.

**Cost.** A new cluster has no controller until half of its keepers run. It needed all of them to finish founding anyway.

**Not covered.** The settings of a restored cluster name only borrowed keepers, which aren't asked.
