# scrolls-1: a stream acknowledged appends as its deletion was committed

**Found by** the checker of recorded histories (a model), on real processes, with no fault.

**How it showed.** Producers retried while `stream delete` searched for held people. In 6 of 10 deletions some retries were acknowledged at the moment of the commit. A held person's events went with the stream, and its namesake gave their offsets again.

**Cause.** One commit removes the stream and its `Closing` mark. Until the replica was closed, `Orders` read the missing mark as consent.

**Fix.** A stream that is gone is closing. The lead that a promotion lifts its mark in the same way is none: a load is also asked whether the stream still admits it.

**Test.** `FinalOffsetsTest.itsNamesakeBeginsPastEveryAppendOfAProducerThatKeepsTrying`.

**Cost.** None. Past deletions can't be mended.
