# zones-1: a Java producer waits out a zone's cut

**Found by** [the stand-in's run with faults](../../the-stand-in-on-128-cores.md#what-the-faults-cost), made by the maintainer (a model).

**How it showed.** A zone was cut off for 30 s. Every partition had a new leader after 1.7 s, but one of eight affected producers sent only three requests until the cut healed. Nothing was lost.

**Cause.** It is in the Java client's `NetworkClient`, as of 4.4.0, under the settings that we shipped. No server is asked anything, so none can help.

1. A producer of one partition has no connection that it will use but that to its leader. When a request there times out, it dials a random node for metadata. With four zones, one in four of those is cut off too.
2. Its sender dials the old leader again whenever the reconnect back-off allows: after 50 ms, 100, 200 and so on up to 1,000.
3. The client dials nobody for metadata while any node is being dialled (`maybeUpdate`). So it can only do so in those gaps.
4. Each failed dial also counts as a failed metadata request (`handleServerDisconnect`), whose back-off goes 100, 200, 400 and up to 1,000 too. It so outlasts each gap until both are at their cap, where jitter decides and the sender wins a tie.

**Wrong guesses.** We first blamed stale answers, from a cut-off node or from the table of leaders. But every failed dial asks for new metadata, so one stale answer costs only one round.

**Reproduced** with five log nodes over TLS, two of them in a network namespace that was cut off for 30 s. Each setting had 40 producers of one partition, side by side, in each of three cuts. The three cores were overloaded, so even the luckiest waited 6 s.
The last column is the client's own network code on a simulated clock, 5,000 times, when its first pick is silent: the time from the request's time-out until it dials a second.

| setting | waited 20 s or more, of 40 | longest wait, s | simulated median; longest, s |
|---|---|---|---|
| As shipped | 11; 9; 3 | 33; 32; 32 | 16; 36 |
| **`retry.backoff.max.ms=100`** | 0; 0; 0 | 13; 11; 11 | 5.4; 6.3 |
| That, and `reconnect.backoff.ms=250` | 0; 0; 0 | 13; 11; 10 | 3.3; 3.4 |
| `reconnect.backoff.ms=1500` | 0; 0; 0 | 12; 10; 10 | 4.4; 4.7 |

**Fix.** `java.properties` and the manual have the second row. It is one setting, and the others would delay every reconnection for little gain on real sockets. Files that were written earlier need the line added.

**Test.** `JavaSettingsTest` runs that simulation on the file that `cluster init` writes.

**Cost.** In an outage a client retries every 100 ms, where it would have slowed to once a second.
