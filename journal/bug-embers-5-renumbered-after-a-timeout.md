# embers-5: librdkafka stored an acknowledged event twice when another of its events timed out

**Found by** the tester of the core (a model), in a recorded history, and then with a script.

**How it showed.** An outage outlasted `message.timeout.ms`, and 129 events of one partition were stored twice. The application had sent nothing again.

**Cause.** After any timeout or final error the client raises its epoch and renumbers every partition's batches, including those whose answers it has not had. The partition then forgot the old epoch's batches.

**Options.** We first called it impossible: a batch with a new epoch and sequence 0 is just what a producer sends that writes equal events again on purpose. A reviewer of the known issues (a model) saw that only dropping it is unsafe.

| option | verdict |
|---|---|
| Acknowledge it as a repeat | It could lose an acknowledged event. |
| Refuse it with `INVALID_RECORD` | That error promises that the event is not stored, and this one is. |
| Refuse it with `UNKNOWN_SERVER_ERROR` | Chosen. It is final, and promises nothing. |
| Refuse it for as long as it matches | A program that sends a failed event again with its own timestamp would never get on. Nor would one that always sends the same bytes to a stream with append times. |

**Fix.** The first batch of a new epoch waits for `NewEpochCheck`, which looks for its first event, timestamp included, among the producer's remembered batches. It compares events because the client cuts its batches afresh.
It opens events only from one with the same timestamp. Each stored event causes the refusal of one epoch's batch only. The Java client renumbers nothing that is in doubt, and is not checked.

**Test.** `NewEpochTest`.

**Cost.** One read of up to 20 batches on each partition after each new epoch, which was not timed. Other appends pay one comparison. New events that share the refused batch fail with it.
With append times only bytes can be compared, so an equal event that follows an error may be refused too.

**What is left.** The event is still stored twice if the refusal is itself lost and the epoch rises once more before the batch comes again, or if the first copy has been deleted meanwhile.

What is left has an expected failure in `NewEpochTest`.
