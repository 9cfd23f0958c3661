# wharves-2: the manual's limit on a connection's setup makes logins collapse at a busy node

**Found by** the tester of failures at scale (a model).

**How it shows.** 300 Java consumers came back to a restarted node with one busy core. They made 1,409 connections, and some producers stood still for 18 s. With Kafka's default limits it was 312 and 8 s. It is the likely reason why [a one-core store took no appends for 50 s](../../stores-on-real-machines.md#a-zone-and-ten-machines).

**Cause.** Every login outlasts `socket.connection.setup.timeout.max.ms=3000`, so its client starts again, and the limit never grows.

**Fix.** `java.properties` and the manual leave that setting out, so the limit doubles from 1.5 s to 30. librdkafka's limit of 5 s never grows either, so it is left out too. A gate of 16 logins at once had made it worse.

That alone brought [zones-1](../cli/zones-1-producer-dials-its-old-leader.md) partly back, and failed its test: a producer asks nobody for metadata while it dials its silent leader, and those dials now grew. So it also rests 150 ms between dials, which is longer than between questions.

The finder's script ran again on four cores, not six, so the clients had only one. With five busy loops both settings passed it. With eight, even Kafka's defaults miss its 13 s, since the logins alone need longer of a ninth of a core.

| eight busy loops; each run | connections for 312 clients | seconds in which over a tenth of the consumers got nothing |
|---|---|---|
| As before | 1,284; 1,396; 1,378 | 11; 22; 22 |
| **Now** | **535; 687; 495** | **18; 17; 18** |
| Kafka's defaults | 339; 312 | 18; 15 |

So the waste is mostly gone, and what is left is the node's own speed.

**Cost.** This is the Java client's own network code on a simulated clock, 500 times. Its leader is silent, and so are the first nodes that it asks. With a zone of four lost, one client in 4, 16 and 64 meets each column.

| seconds until it dials another: median; longest | after one silent node | two | three |
|---|---|---|---|
| As before | 5.2; 6.3 | 7.8; 9.5 | 10.9; 12.9 |
| A limit that grows to 6 s | 7.7; 9.9 | 13.2; 16.1 | 19.1; 22.4 |
| To 30 s | 7.9; 10.9 | 18.6; 25.1 | 40.7; 53.2 |
| **To 30 s, with the rest** | **3.3; 3.9** | **9.6; 11.3** | **22.3; 25.9** |
| Kafka's limits | 23.9; 54.1 | 53.6; 84.3 | 83.6; 114.4 |

So most clients are sooner, and the unluckiest later. A connection that closes is made again after 150 ms, and not 50.
librdkafka dials nodes side by side, and lost nothing. With a frozen leader, 25 producers of each kind were stopped for a median of 3.4 to 4.1 s with the limit, and 3.2 to 3.5 without, in three freezes. The slowest took 7.1 s either way.

**Test.** `JavaSettingsTest.aClientSoonWaitsTenSecondsForALogin`, on the file that `cluster init` writes.
