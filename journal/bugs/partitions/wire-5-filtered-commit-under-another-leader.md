# wire-5: a filtered kafkajs consumer skipped events at a change of leader

**Found by** the tester of the fixes for clients (a model).

**How it showed.** It rejoined its group, went back to a commit that retention had passed, was out of range, and reset to the end.

**Cause.** Only the old leader knew that nothing wanted lay between. This was the part of kafka-2 that we had left open, thinking that it took a restart.

**Fix.** Before a trim the leader reads the types of what it will delete, and logs for each wanted type the offset from which there is none (`DeletedTypes`). Any leader serves a filtered fetch from there as if it were at the log's start.

**Test.** `SkippingTest.itDoesSoUnderAnotherLeaderToo`.

**Cost.** A new command, used after the switch to 0.3.0. A stream with a filtered consumer is read once more, at background priority, before it is deleted. That was not timed.

**Rejected.** Serving every filtered fetch from the log's start would hide a real loss from a consumer that asks to be told. Sending the leader's memory to followers fails too: the next leader doesn't know what lies between the last that it heard and where the consumer goes on.
