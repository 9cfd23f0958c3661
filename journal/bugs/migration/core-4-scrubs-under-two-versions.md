# core-4: an amendment between two replicas' scrubs made them differ for good

**Found by** the tester of the core (a model).

**How it showed.** One node was down while the others scrubbed an erased buyer's drift. An amendment then made that field clear. The replicas served different events, and false mismatches blocked the migration.

**Cause.** Each replica scrubs by the newest policy that it has at the time.

**Fix.** A pass records how far it will go before it starts (`ScrubReach`), and goes no further. An amendment carries that position, and every reading of plaintext first repeats the earlier versions' scrubs up to theirs. Using the ledger's end at the amendment was rejected: it would drop the drift beside everyone erased so far, even where no disk had been scrubbed.

An amended migration's audit also passes an event that differs only where one side lists an erasure.

**Test.** `AmendmentTest.aReplicaThatMissedAScrubServesWhatTheOthersDo` and `aReplicaThatWasSentScrubbedPlaintextCausesNoMismatch`.

**Cost.** A pass needs the controller before it starts. After such an amendment, plaintext is scanned once more on every read. There is a new table.

**On the way to a replica.** Plaintext that was sent to a replica was scrubbed of everyone erased, and nothing recorded that. It is now scrubbed only as far as a pass has been recorded to go, which covers everyone who has been reported erased. The receiver's own pass does the rest.
A process that has yet to reach the controller may be an old image, so it asks the keepers who has been reported erased. Having it wait for the controller was tried, and failed `UnknownSchemaTest.anOldImageThatHasItSendsScrubbedPlaintextWithoutTheController`. Recording before sending was rejected, since catching up would need the controller, or a quorum that may need that very replica.
The tests are `aReplicaThatWasSentScrubbedPlaintextServesWhatTheOthersDo` and `soDoesOneThatWasSentItByANodeWhichHasNotReachedTheController`. It costs a replica that catches up a later scrub of its own.

**People who were erased before the stream held any plaintext** are covered by the keepers' word too, though no pass has been recorded for them. Such a node still scrubbed them from what it sent, and an amendment then made the replicas differ.
The metadata now says how far people were reported erased before any scrub (`ScrubStart`), and the node takes the keepers' word only if it goes further, which takes a pass. An image that lacks that row scrubs as before, so nobody who was scrubbed spreads from it.
The test is `evenIfThePersonWasErasedBeforeTheStreamHeldAnyPlaintext`. It costs a table, and one call to the keepers for each migration.
