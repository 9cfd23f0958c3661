# One lasting row for each stream and group

## The problem

A group with no position was taken for a new one. Release 0.5.0 mended that case by case: `BegunGroups` named the `latest` groups, each recovery copied them to `DoubtedStarts`, and a takeover placed them by `LaterGroups`. Every loss without such a hook still skipped events (beadles-1, trails-8), and so did every ordinary group. A fifth table listed the groups that have commits, for the lag.

## The rule

A group that has had a position on a stream has a `GroupOrigin`, which the keepers save and a takeover copies as it does any lasting row. `GroupPlaces` says from that row and the shard why a position is lacking. No recovery or takeover does anything for groups.

- A `latest` group's ends are first stored in its shard, so that it skips nothing while it waits. Then the keepers save them, and then it is told.
- Any other group is noted in the background, once its shard shows a position. Noting at the commit itself would make a group wait after its only transaction had aborted.
- A deletion takes the offsets first and the row second, and succeeds if either was there. So a lost group can be deleted.

## Options

| question | chosen | not taken |
|---|---|---|
| What a `latest` group's row holds | Its first offsets, about 6 bytes a partition | Only its name. It would wait after every takeover, or the takeover would have to know which groups are younger than its backup. |
| An ordinary group that has lost everything | It waits | Replaying from the start, which repeats history that it may have declined, and defeats `auto.offset.reset=error`. |
| Whether a first commit waits for the keepers | No | Commits are promised to go on without them. So a group whose record never reached them is still taken for new. |
| The bound | 8 MiB for the cluster, and 4 more for `latest` groups | A bound for each stream, which 500 streams multiply. Dropping the oldest rows, which are the real groups. |

kafkajs commits -1 to go to the end, which a fetch by partition can't tell from no commit. A listing can, so it is asked when a noted group lacks a position.

`AskedGroups` stays. It says which groups a consumer has asked, and as rows of groups it would make one for every question of a monitor.

## Cost

A new `latest` group costs a save by the keepers and two writes to its shard. A commit costs a look-up for each stream. Each shard is decoded once a minute. `EarlierGroups` serves a cluster that still has nodes of 0.5.0, converts their rows, and can go once no upgrade starts from there. A `latest` group that began under 0.5.0 has no recorded offsets, so it waits after a takeover, where it was placed before.

## First commits wait for the keepers

Release 0.6.0 chose F6, that commits need no keepers, and left trails-8 and owned-15 open: a group whose record had not been written, or that lost only some partitions' commits, was reset and skipped events. In 0.7.0 a consumer's events come first. The row has a bit for each partition that has had a position, and `FirstCommits` answers a commit only once the keepers have its bits.

| question | chosen | not taken |
|---|---|---|
| The order | Store, record, answer | Recording first, after which a refused commit would leave the group waiting. |
| A transaction's offsets | Recorded once its commit is decided, before the shard's marker | After the marker: a repeated end no longer finds the offsets. At `TxnOffsetCommit`: an abort would pass for a loss. |
| A repeat of a commit that timed out | It waits again, since `OriginWriter` remembers which rows the keepers may lack | Trusting the node's image, which has the row as soon as the controller does. |
| The same after the coordinator has moved | The image is trusted | Asking the keepers after each move, which would stop every group's commits without them. So a row that only the controller has can pass, if the coordinator moves while the keepers are away. It is then lost only with every log node. |
| No room for a row | The commit is refused, unless it only replaces offsets | Storing it unrecorded, as before. |
| A row with no bits, from 0.6.0 | Lost only if the group has nothing at all, until a search of the shard fills it in | |

A commit waits at most 2 s, since a member's heartbeats are behind it, and then gets an error that clients retry. Later commits cost a look-up for each stream. Up to 200 groups share one edit.
