# vigil-5: nodes that were restored from images, and started before the keepers, served removed users

**Found by** the tester of the core (a model).

**How it showed.** A removed consumer logged in and had a commit acknowledged, for as long as the keepers were away. A removed administrator could list the users, and in one later run erased a person as the keepers returned.

**Cause.** Only the keepers can tell that all the nodes are old. Without them the controller elected a leader, which renewed every lease on users' rights.

**Fix.** After a start, a node serves only administrators' `cluster`, `keeper` and `node` commands until the keepers have told it their revocations, or until a log node that has had their word, and lacks none, says so (`Continuity`). So one node that restarts while the keepers are away still serves.

**Tests.** `GrantLeaseTest.nodesThatAreAllRestoredServeNoRemovedUserWhileTheKeepersAreAway`, and `aNodeThatRestartsWhileTheKeepersAreAwayServesOnItsPeersWord`.

**Cost.** If every log node restarts while the keepers are away, commits wait too. Events already did. There is one new message.

At first administrators were left every command, on the guess that nothing lasting can be done without the keepers. An erasure that waits for them disproved that. The same limit holds after `cluster recover`.

## A removed administrator could still run those commands (vigil-5, lead-2, lead-24)

This page said that no fix left a way on, since somebody must be able to bring the keepers back. A review of the known issues (a model) saw the mistake: `keeper recover` and `cluster recover` need half of the keepers *running*, so those can be asked. It found two more faults in the same place, by reading.

- lead-2: the notes that keepers read from their logs ignored deletions, so an old note could shut a rightful administrator out of a recovery.
- lead-24: a removed administrator was let in, and reinstated by a recovery, whenever the node knew of no other.

**Cause.** A revocation's note could reach the keepers without the metadata that it came from. A note names who lost a right, but not who succeeded them.

**Fix.** A revocation first waits until most keepers have its metadata, and only then is noted. So any half of them knows of every reported revocation, and of every administrator at that time. Until a node is sure of its revocations, each `cluster`, `keeper` or `node` command that changes anything goes by that half's newest metadata. Keepers on empty folders don't count. A token that the node doesn't know makes it ask them too.
That removed the reading of keepers' logs, the tokens that were known only from notes, both exceptions for a last administrator, and the alarm `revocation-undone`.

The wait had been tried for [tally-1](tally-1-removed-administrator-vouched.md) and dropped, since it failed a removal that the ledger had noted. With the note second, that case is gone.

**Tests.** In `GrantLeaseTest`: `nodesThatAreAllRestoredLetNoRemovedAdministratorChangeAnything`, `itTakesTheSuccessorOfTheOnlyAdministratorOfWhomItKnew`, `aRecoveryKeepsTheSuccessorOfTheOnlyAdministratorWhomTheSurvivorsKnew` and `aRevocationIsNotReportedUntilMostKeepersHaveItsMetadata`. The tests of notes without metadata stay, since release 0.3.0 may have left such notes.

**Cost.** A revocation asks the keepers twice more, and takes a second longer while one is silent. After every log node has restarted, those commands need half of the keepers running.

**Limits.** With the keepers away, a removed administrator can still read `cluster status`, `keeper status` and the list of nodes, which name no person. No keeper holds a drill's metadata, so a drill that is restored from images goes by them.
