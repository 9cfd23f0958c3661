# panels-7: a consumer that had read everything was shown as behind

**Found by** the tester of the console (a model).

**How it showed.** After an aborted transaction on 240 partitions, the console said "240 offsets behind".

**Cause.** The figure was a difference of offsets. And a node looked at only 64 places, however little each held.

**Fix.** The figure is now the events counted, plus any offsets that were not. The budget is in bytes, so what short queues leave goes to the next. `shredlog_group_lag` still counts offsets, as Kafka's tools do.

**Test.** `CommittedLagTest.abortedEventsAreNoLagThoughMoreStandBeforeThemThanThereArePages`.

**Cost.** A count may make more small reads.
