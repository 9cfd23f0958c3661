# embers-5: librdkafka stored an acknowledged event twice when another of its events timed out

**Found by** the tester of the core (a model), in a recorded history, and then with a script.

**How it showed.** An outage outlasted `message.timeout.ms`, and 129 events of one partition were stored twice. The application had sent nothing again.

**Cause.** After any timeout the client raises its epoch and renumbers every partition's batches, including those whose answers it has not had.

**Still open.** No code was tried. The node gets a batch with a new epoch and sequence 0, which is just what a producer sends that writes equal events again on purpose. To drop it by its contents would lose acknowledged events. `message.timeout.ms=0` avoids the timeout.

**Test.** `testing/bugs/embers/embers-5.py` is expected to fail.
