# hunch-63: an erasure could pass a reader whose first renewal went unanswered

**Found by** the tester of erasure (a model), from reading. It was not shown on real processes.

**Cause.** A new reader's lease begins at the position of the node that it asks. If that answer was lost, it began again at another node, which might be further behind. The ledger kept the higher position, so an erasure between the two did not wait for the reader. One that trusts its clock could open that person until its next renewal.

**Fix.** Each try at a first lease has a name of its own.

**Test.** `SealedReaderTest.aFirstLeaseWhoseAnswerWasLostIsNotTakenUpAtAnotherPosition`.

**Cost.** The unanswered lease can delay an erasure by 6 s.
