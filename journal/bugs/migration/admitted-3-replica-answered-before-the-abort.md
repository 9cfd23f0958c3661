# admitted-3: replicas that had missed an abort passed an amended stream as sound

**Found by** the fixer of final-1 by reading, and shown on real processes by the tester of purposes (both models).

**How it showed.** A partition's leader applied an abort, told the search of it, and died. Its followers found nothing, so a courier was `erased` while every disk had her number under the buyer's key.

**Cause.** A replica searches only the events that it knows to be aborted, and did not wait to know.

**Fix.** The leader's answer has its applied index, and a replica refuses until it has applied as much. It echoes the index, so an older release's answer doesn't count. Amended streams are searched again at the switch to 0.5.0.

**Test.** `AmendmentTest.aReplicaThatHasMissedTheAbortDoesNotAnswerThatItHasNothing` and `whatTheLastReleasePassedThusIsSearchedAgainAtTheSwitch`.

**Cost.** In mid-upgrade, the search of an amended stream with aborted events may wait for its replicas' upgrade. Erasures wait for one more search at the switch.
