# connectors-15: a Connect sink that waited over a minute for its position failed for good

**Found by** the tester of connectors (a model).

**How it showed.** A sink moved while the import's source was away for 80 s. Its task ended as `FAILED`, with "Timeout of 60000ms expired before the position … could be determined".

**Cause.** The group waited at OffsetFetch, after it had been given partitions. Connect asks for their positions at once, and gives up after `default.api.timeout.ms`.

**Fix.** A member also waits to join, by either protocol, which clients retry without limit. The wait at OffsetFetch stays, since it is what keeps a wrong position from being given.
A sink can still meet it if the source goes away in the moment between its join and its OffsetFetch, and stays away for a minute. No answer to that request is both safe and retried for ever by Connect.

**Test.** `ImportFaultsTest` requires that a waiting consumer has no partition. The finder's script, unchanged, got all 400 events.

**Cost.** A join of a group that has not committed here makes one or two more calls to the source.
