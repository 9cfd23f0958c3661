# sites-1: two cut-off nodes kept their clients between them

**Found by** `testing/history/run sites 6303 --nodes 6`, the first history in which a lost zone had two log nodes.

**How it showed.** The home zone was cut off from the others, and clients reached all. The others led within seconds, but both librdkafka producers and three consumers did nothing until the run ended, 114 s later. Nothing was lost.

**Cause.** A node that can name no leader hangs up when it is asked for one. librdkafka then asks any node to which it has a connection, and dials another only if it has none. It also redials its partitions' last leaders at once. With two of those cut off, one was always connected.
A home zone makes that likely, since clients then have connections to its nodes alone.

**Fix.** A node that has had no metadata for 5 s looks whether it is cut off at each greeting, as it did for kafkajs, and hangs up there. A connection that has not been greeted doesn't count. A node that is informed answers at once, as before.

| longest gap in a 30 s cut, five clients of each kind | producers | consumers |
|---|---|---|
| Before | 10.8 to 12.3 s | All 30 s |
| After | 5.0 to 6.7 s | 5.8 to 7.4 s |

**Tests.** `ListenerEdgesTest` has the greeting. The history's rule `live site-stalls` asks each stock client to go on. `live minority-stalls` had been content with the hand-made producers, which pick a node at random.
