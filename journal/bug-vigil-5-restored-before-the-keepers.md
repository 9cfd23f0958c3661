# vigil-5: nodes that were restored from images, and started before the keepers, served removed users

**Found by** the tester of the core (a model).

**How it showed.** A removed consumer logged in and had a commit acknowledged, for as long as the keepers were away. A removed administrator could list the users, and in one later run erased a person as the keepers returned.

**Cause.** Only the keepers can tell that all the nodes are old. Without them the controller elected a leader, which renewed every lease on users' rights.

**Fix.** After a start, a node serves only administrators' `cluster`, `keeper` and `node` commands until the keepers have told it their revocations, or until a log node that has had their word, and lacks none, says so (`Continuity`). So one node that restarts while the keepers are away still serves.

**Tests.** `GrantLeaseTest.nodesThatAreAllRestoredServeNoRemovedUserWhileTheKeepersAreAway`, and `aNodeThatRestartsWhileTheKeepersAreAwayServesOnItsPeersWord`.

**Cost.** If every log node restarts while the keepers are away, commits wait too. Events already did. There is one new message.

**Still open: a removed administrator can run those commands meanwhile.** No fix exists that leaves a way on. The restored nodes see exactly what they would see after a plain restart with the keepers down, and then an administrator must be able to run `keeper recover` and `node vouch`, without which the keepers may never return.
At first administrators were left every command, on the guess that nothing lasting can be done without the keepers. An erasure that waits for them disproved that. The same limit now holds after `cluster recover`.
