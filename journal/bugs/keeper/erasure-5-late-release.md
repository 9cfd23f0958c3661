# erasure-5: a release that arrived late lifted a later hold

**Found by** the tester of erasure and holds (a model).

**How it showed.** A release timed out in a network cut, and the kernel delivered it afterwards. It lifted a hold that was placed meanwhile, and she was erased.

**Cause.** A release named no moment.

**Fix.** The ledger counts a version, each hold records it, and a release carries the one that it first read ([registry-5](registry-5-whole-people.md)). Placing a hold again renews its version. The old command lifts no hold that the new one has placed.

**Test.** `HeldPeopleTest.aReleaseThatComesLateLiftsNoLaterHoldEvenOfItsReference`.

**Cost.** One more call for each release. 

**Holds and notes.** A try that had timed out could still be committed, after a later try and a later release. Every command to the ledger now carries its time limit, as [ledger-1](../node/ledger-1-release-read-late.md) tells. The tests are `HeldPeopleTest.aHoldThatArrivesAgainAfterItsReleaseIsNotPlacedAgain` and `aNoteThatArrivesAgainReplacesNoNewerOne`. The first used to submit one command twice, which is two requests. It now holds the first try up in the network.
