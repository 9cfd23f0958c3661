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

## A lost refusal, and a deleted first copy

The event was still stored twice if the refusal was itself lost and the epoch rose once more, or if the first copy had been deleted meanwhile.

We took the first for impossible, since its requests are byte for byte those of a program that has had the refusal and sends the event again. That was wrong: the connections differ.
In librdkafka's source, a new epoch waits until no request is in flight (`rd_kafka_idemp_drain_epoch_bump0`), and a request that times out fails its connection, with `socket.max.fails` at its default of 1. A refusal leaves the connection open.

**Fix.** A refusal spends the stored events only for the connection that gave it. On any other, the batch is refused again.

That alone would have refused for ever a program that sends equal bytes to a stream with append times, less often than idle connections are closed. The batch's header still has the producer's own timestamp, which a renumbered event keeps. So a batch with another one spends one stored event.

A refusal was also counted when it had been withheld, and the client told to try again. It now counts once it is the answer.

For deleted batches, each window keeps its latest timestamp. A first event that is later is new, and any other is refused as perhaps stored. A window that has been shelved goes by the partition's latest.

| weighed | why not |
|---|---|
| Keep a hash of each remembered event | It would outlive the event and its person's erasure, and cost every append. |
| Refuse whenever a batch in doubt is deleted | A producer that was idle past the retention would lose good batches after any error. |

**Tests.** The two expected failures in `NewEpochTest` pass unchanged. `aProgramThatSendsTheRefusedEventAgainGetsOn` now keeps its connection, as the client does.

**Cost.** 8 bytes for each window. A program that sends the refused event again with the same timestamp, but only after its connection has closed, is refused once more.
