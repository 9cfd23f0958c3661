# stokers-1: a backup of large events stopped small nodes

**Found by** the tester of the fixes to memory and lag (a model), twice in two runs.

**How it showed.** On nodes of 1,024 MB, a backup of 32 events of 45 MB in 16 partitions ran two of three out of heap. The same bytes in events of 500 KB passed.

**Cause,** by reading. A chunk has at least one whole event, but the relaying node counted each as 4 MiB, and the leader as 12 MiB.
The relay then encoded it whole, and the JDK's server copies each write into a buffer of twice its size, which it keeps with the connection.

**Fix.** The relay tells the leader how much room it has made. A leader that meets an event too large for that refuses before it reads it. The relay gives its room back, and asks again with 16 and then 48 MiB. The leader takes twice as much for the making.
Every answer is written in slices of 64 KiB, and a large one is encoded straight to the connection. The room is sent only once every node has release 0.5.0, so a backup during that upgrade is still counted by the guess.

Two designs were weighed and dropped. Counting every chunk as the largest would move one at a time in every backup. Making the chunk first, and then telling its size, would have leaders wait for relays that wait for leaders.

**What frees each wait.**

| who waits | for | which ends |
|---|---|---|
| A relay, holding nothing | `ADMIN_ANSWERS` | as answers are sent, or [given up](brims-1-a-paused-export.md). After 20 s the command is told to ask again. |
| A relay, holding that room | the leader | with the chunk, or after six answers that it is unfinished, 4 s apart. |
| A leader, holding nothing | `BACKUP_CHUNKS` | as chunks are sent, or forgotten 30 s after they were made. |
| A leader, holding that room | `LARGE_EVENTS` | as other reads end. None of those wants either room. |

**Tests.** `LargeChunkTest`, `PendingChunksTest.largeOnesAreMadeOneAtATimeAndGoOnlyToThoseWithRoom`, and `BodiesTest`'s tests of a refused chunk and of slices. Each failed with its part of the fix turned off.
On real nodes the first case then took 10 s, with a peak of 800 MB resident.

**Cost.** A chunk with an event of over 2 MiB takes one or two more round trips, and is encoded twice. On nodes of 1,024 MB, each relays one of over 16 MiB at a time.
