# clients-1: librdkafka stalled when its coordinator moved

**Found by** the tester of stock clients (a model).

**How it showed.** A consumer that asked for its offsets just after a move never read.

**Cause.** After errors 15 and 16 librdkafka finds the new coordinator, and never asks it for those offsets.

**Fix.** Its connection is closed in their place, after which it does ask again.

**Test.** `ListenerEdgesTest.librdkafkaIsCutOffWhereOthersAreToldThatTheCoordinatorHasMoved`.

**Cost.** Nothing that was measured.
