# herons-1, -2: unanswered appends that wait

**Found by** the tester of the fix for producers with `acks=0` (a model). That fix had brought both.

**herons-1.** One event with an unknown schema headed its partition's queue for ever, and none of another producer's 100 was stored. A refusal for a missing schema is the batch's own, so that event is now dropped 15 s after it came, with `appends-dropped`. `UnansweredAppendsTest.aBatchWhoseSchemaNeverComesDoesNotHoldUpOthersForEver` is the test. The metric of refused batches has a new cause for it, `schema`.

**herons-2.** The good events of a refused batch were stored behind those that overtook it: 71 times in 3,000 events, with no fault. 0.6.0 kept the order, and dropped them. In a table they were still dropped, and so was a whole batch with over 640 bad events.

Both halves of the order are now kept where it is made, in `OrderedAppender`:

- A refused batch is prepared again without its bad events, in its own turn. Every check names all of them for such a producer, so that takes one round for each kind of fault. That includes a missing key or timestamp, which used to take the whole batch.
- Batches that are on their way together share an `Unanswered.Line`. Once one is postponed, so is every later one, and they join the queue in order.

That removed the special cases for tables and the limit on rounds.

The tester of that fix (a model) found founders-2. With the keepers away, the first 6 or 7 s of such events were dropped, since a check of the clock that didn't end was answered as `NOT_LEADER`. That also closed the connection, and the next one's batches overtook. Such a batch now waits (`HeldAppendsTest.itOnlyPostponesABatchWhoseProducerHearsNoRefusal`).

**Cost.** A connection's later batches wait while one is prepared again.

**Tests.** `UnansweredTest` has the real appender, and `UnansweredAppendsTest.nothingOvertakesABatchWhoseRefusalIsOnItsWay` the queue. That class's stand-in for the log now leaves bad events out itself, so its case for them shows only the alarm and the order.

**Leads.** On a stream with append times, a waiting event is stamped when it is tried again. So is any client's retry, and both are judged by the producer's own time, so that is no bug. An import's former leader may go on queueing such appends until the promotion, and then drops them with the alarm, as after any change of leader.
