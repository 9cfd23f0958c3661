# strains-3: small appends on many connections stopped their leader

**Found by** the tester of the core under stress (a model).

**How it showed.** 600 connections each sent 64 appends of 15 KB without waiting, while syncs stalled for 10 s. The leader ran out of heap.

**Cause.** Requests of up to 16 KiB weren't counted, so that heartbeats never wait for memory. But a connection may have 64 under way.

**Fix.** Only a connection's first is free. Those that follow share a room of their own. One that finds it full waits for its own connection's answers, and joins no queue, so no other client can hold it up for longer.
Putting them in the large requests' queue would have sorted every waiting connection at each append.

**Test.** `KafkaServerTest.smallAppendsOverlapOnlyWhileTheNodeHasRoomAndEveryConnectionGoesOn`. On a real node of 1,024 MB, all 38,400 requests were answered.

**Cost.** While that room is full, each connection has one small append under way.
