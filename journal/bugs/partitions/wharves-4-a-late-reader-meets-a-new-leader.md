# wharves-4: a late reader that meets a new leader is served as a replay

**Found by** the tester of failures at scale (a model).

**How it showed.** Two readers were frozen for 15 s on full cores. The one whose leader stayed caught up in 9 s, and the other in 33. With more load it never did, and retention overtook it. It is the likely reason why consumers read 73% of their share in [the hour at peak](../../an-hour-at-peak.md) (`owned-24`).

**Cause.** A reader was spared the background threads only if this very process had seen it at the tail. A new leader had not, nor had a restarted node, and nobody had seen one that started late.
A stall did further harm. Every reader that was behind got an even share of the room for answers, however little it wanted, which left 1.7 MB a fetch for one that needed 27 MB a second.

**Fix.**

- A follower notes who is at the tail, from the positions that its leader shares.
- Anyone is only late who is within ten minutes of appends of the log's end, or of what retention has deleted, outside migrated history. That goes by the rate of the last 10 s, which any node knows half a second after the first fetch.
  One that has come from migrated history stays a replay up to the tail. Without that, the main job's replay went before the backfill once it passed the marker, and the score fell to 0.92 to 0.95 in three pairs.
- Late pages go to the hindmost first, and more readers are now late. So those within a minute of the end have a queue of their own.
- A reader whose last answer nearly filled its share divides the room only with others like it.

Going by the events' age was rejected: history that has just been loaded would be replayed ahead of background work, with no read-ahead, though no tail runs away from its reader.

With a third reader that starts 17 s late, the finder's script had all three caught up after 13 s. Before, one did, one was 25 s behind after 41 s, and retention overtook the third.

**Cost.** On a stream that is being appended to, the last ten minutes of any other replay go before background work, on up to half of the serving threads, and are not read ahead.

**Tests.** `LateReadersTest`, `TailWindowTest` and `AnswerBudgetTest`.
