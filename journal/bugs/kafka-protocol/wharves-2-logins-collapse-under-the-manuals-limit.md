# wharves-2: the manual's limit on a connection's setup makes logins collapse at a busy node

**Found by** the tester of failures at scale (a model).

**How it shows.** 300 Java consumers came back to a restarted node with one busy core. They made 1,409 connections, and some producers stood still for 18 s. With Kafka's default limits it was 312 and 8 s. It is the likely reason why [a one-core store took no appends for 50 s](../../stores-on-real-machines.md#a-zone-and-ten-machines).

**Cause.** Every login outlasts `socket.connection.setup.timeout.max.ms=3000`, so its client starts again, and the limit never grows.

**The bug is still open.** Proposed: take that setting out of docs/clients.md. With 30,000 it was 312 connections and 4 s. What that costs with a silent node was not measured. A gate of 16 logins at once made it worse.

**Test.** `testing/bugs/kafka-protocol/wharves-2.py` is expected to fail. It needs six cores, and on a quick host more busy loops.
