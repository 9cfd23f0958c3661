# tally-1: a removed administrator ran `node vouch` on a node that was cut off

**Found by** the tester of the latest fixes to the core (a model).

**How it showed.** An administrator was removed while one node was cut off. That node then took their `node vouch`, which can let an old disk vote.

**Cause.** The fix for [hunch-64](hunch-64-both-majorities-lost.md) let `node vouch` and `cluster recover` go by the node's own metadata, however old.

**Fix.** With no lease, the node first takes the newest metadata of half of the keepers, which needs no leader. If one has a fork that the node can't take, the caller must be an administrator there too. Keepers that are cut off from the controller are sent a revocation's metadata 6 s before it is reported, and pass it on to each other.

**The rest.** At first the report waited until most of them had that metadata. That failed a removal which the ledger had noted, and which every node with a lease enforces, so it was dropped. A keeper that took the note but got the metadata from nobody then did not tell of it, since with no leader it applies nothing after a restart.
Now each keeper reads the notes in its own log when asked (`LoggedNotes`). A note need not be committed to be true, since the controller has committed its change first. The node refuses a caller whom one of them removes, demotes or resets, unless that would leave it no administrator, as a recovery of the controller does.
A keeper that can't read its log within 2 s tells of nothing, like one on an empty folder. Refusing instead could block the only way out.

**Tests.** `GrantLeaseTest.aNodeWithNoLeaseTakesNobodyForAnAdministratorUntilHalfOfTheKeepersAnswer` and `keepersThatAreCutOffFromTheControllerAreGivenARemovalBeforeItIsReported`. For the rest, `aNodeWithNoLeaseLearnsOfARemovalWhoseMetadataNoKeeperGot` and the two after it. `LostMajorityTest` has the refusal on real processes.

**Cost.** On a secure cluster with no controller, `node vouch` needs half of the keepers, as `cluster recover` did already. Either takes 2 s longer if one is silent. Keepers answer one more call.

**Later.** [vigil-5's fix](vigil-5-restored-before-the-keepers.md) brought the wait back, and removed `LoggedNotes` with its exception.
