# Events that are dated in an ended life

**The problem.** An event of a readmitted person that is dated before her erasure is either a replay, whose values must not be stored, or a new event from a bad clock, whose values must. The bytes don't say which. Release 0.6.0 dropped the values and acknowledged it.

| option | verdict |
|---|---|
| Refuse every late write by default | No. One erased person's event would fail its batch's bystanders, in every cluster. |
| Refuse whenever values of someone who lives again are lost, whatever the policy says | No. A job that replays would have no way on. |
| Under `LogAppendTime`, choose the life by the producer's timestamp | No. That setting is for producers with bad clocks, so a leak would become a loss. |
| Refuse by default, only where a value would be lost whose key she has again. Use the producer's time only to refuse. | **Chosen.** `late_writes: drop` is the way on. |

**Jobs that pass masked events on.** Our first guess was that such an event has no values left, so that it would never be refused. But the stream that a job writes may seal what the one that it reads leaves clear, as a changelog that is sealed whole does. So a record with the `shredlog-erased` header is always taken. A job that drops headers and writes to a wider policy stops, until that policy is amended.

**Deletions.** One with a sealed key would be stored under the erased life's, and delete nothing, so it is refused. One with a clear key loses nothing and takes effect, as in Kafka. Refusing it would stop every job that copies a table.

**Kept purposes.** An invoice that is dated in a life which still keeps `tax` is taken for that life, since a job that passes it on has nothing masked to show. With no date it is refused.
