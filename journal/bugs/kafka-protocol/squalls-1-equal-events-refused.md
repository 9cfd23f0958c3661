# squalls-1: after one bad event, librdkafka's equal events were refused

**Found by** a tester of [embers-5's fix](embers-5-renumbered-after-a-timeout.md) (a model), with real processes and no fault.

**How it showed.** A producer sent the same event to six partitions every 20 ms, and one bad event to another stream. Of 2,400 good events, 37 failed with `UNKNOWN` on a stream with append times, and 54 where the program gave them equal timestamps. None of those was stored.

**Cause.** The bad event raised the epoch, and each partition then took its next event for a renumbered copy of one that it had acknowledged long before. Each such refusal raised the epoch again, for the other partitions too.

**Fix.** A batch that the same connection has acknowledged is not compared. librdkafka takes a new epoch only once every request is answered or has timed out, and it closes a connection on which one has timed out.

| weighed | why not |
|---|---|
| No comparison on streams with append times | It brings the duplicates back there, and equal timestamps would still be refused. |
| Count every batch before an acknowledged one as known | An earlier one may lie with a silent leader, on another connection. So only an unbroken run of sequences counts. |

**Tests.** `NewEpochTest.anEqualOfWhatItsConnectionHasAcknowledgedIsStored`, and `whatAnotherConnectionStoredInBetweenIsStillInDoubt` for the other side.

**Cost.** One small object for each acknowledged batch. The usual new epoch now reads nothing. A producer with `socket.max.fails` other than 1 keeps its connection after a timeout, and can store an event twice, as it does with Kafka.

**What is left.** An event that equals one which was acknowledged on an earlier connection, or by an earlier leader, can still be refused after the next error.
