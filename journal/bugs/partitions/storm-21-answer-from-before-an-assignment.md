# storm-21: an answer from before an assignment was sent after its person's erasure

**Found by** the simulation, once it had been taught to assign quarantined events.

**How it showed.** A reader left an answer waiting. Meanwhile an event in it was assigned, and the reader was then sent that event in the clear though its person was `key-destroyed`.
A long poll, or a client that is slow to read, keeps an answer waiting in the same way.

**Cause.** An answer is checked as it is sent against the erasures of its pages' owners, and against new policies. An assignment gives an event an owner that its page knows nothing of. [history-4's fix](history-4-page-from-before-an-assignment.md) covered the cache, but not the answers that had already taken a page from it.

**Fix.** An answer notes the partition's count of assignments, as it does that of policies, and is withdrawn if it has changed.

**Test.** `QuarantineTest.anAnswerThatWasGatheredBeforeAnAssignmentIsNotSentAfterItsPersonsErasure`.

**Cost.** An assignment empties that partition's waiting answers, and their clients fetch again. A reply that is half written loses its connection, as at an erasure.
