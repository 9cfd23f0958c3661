# storm-1: a recovery committed entries that a successor had replaced

**Found by** the simulation, in 3 of the first 198 seeds of its `recovery` scenario.

**How it showed.** A node was cut off while it led a key shard, and the other two were lost later. After `key-shard recover`:

- Consumers waited for ever at an event that "was altered, or the key is another cluster's".
- Someone was reported erased, though the master key still reached the slot that their key had on the lost disks.
- Someone who was already `key-destroyed` had a key again.

**Cause.** Behind the cut, the leader had logged new keys that it could not commit. Its successor gave those slots to other people, and other keys to the same people.
A recovery committed the survivor's whole log. So the keys passed for their owners' first, and their slots for accounted. By reading, a partition would in the same way put other events at offsets that had been used.

**Fix, for key shards.** Before its first command, each leader notes with the keepers its term and the last command that it inherited (`Successions`). A survivor that never heard from that leader drops what it has past there, before it commits anything, and keeps the rest.
If no later leader left a note, none had proposed anything, and the whole log is kept.

| tried | why not |
|---|---|
| Dropping everything past the known commit | A follower, or a leader that has restarted, has acknowledged entries there. |
| A leader that steps down marks what it has not committed | It was built. It lost entries that the successor had committed ([clocks-1](../key-shards/clocks-1-recovery-drops-right-keys.md), [clocks-2](clocks-2-recovery-drops-acknowledged-event.md)), and missed a leader that stopped within 4 s. |
| A hash of the rows beside their number, on paper | It can't judge a survivor that has fewer rows than were recorded. It also needs the rows to be applied first, and they would be handed out until they were cut. |

**Tests.** `DeposedKeyShardTest`, `DeposedSurvivorTest`, and the planted bug "a recovery commits what a deposed leader had abandoned".

**Cost.** A leader's first new key or erasure waits for one more commit among the keepers. The ledger keeps a note of about 100 bytes for each such leader, and a shard's snapshot has 8 more bytes. A successor on an earlier release leaves no note, so 0.3.0 used the marks until the switch of an upgrade ([watches-2](../key-shards/watches-2-successor-of-an-earlier-release.md)). They are still read, and no longer written.

## Partitions

This page once said that no fix exists for partitions. The survivor's disk is the same whether or not its successor inherited its last event, so someone outside the group must know, and appends were thought to go on without the keepers.
A reviewer of the known issues (a model) saw that they don't: every append needs the keepers' lease.

**Fix.** Before its first append by a producer, a leader notes with the keepers its term and the offset at which it began (`TermNotes`). A survivor that never heard from that leader drops its log from the first event at or past that offset.
Such an event is not in the leader's log, so neither it nor anything after it was committed. Elections, reads, loads and other commands wait for no note.

| needs no note | because |
|---|---|
| A partition's first leader | Nobody led before. |
| The first after a recovery | It skips every offset that was used. |
| One that was handed the partition by a leader which had taken appends | That one had no tail, and had seen to the leaders before it. This waits for the switch to 0.4.0, as a leader of 0.3.0 leaves none. |

A recovery also takes a term that counts more recoveries than any note does. Otherwise a history that was given up could have used its terms, and those notes would cut the new one.

| weighed | why not |
|---|---|
| Note the last command's index, as a key shard does | A leader in between may have logged commands that need no note, and that index is then too high. Noting before every command would have trims, markers and a new stream's first read wait for the ledger. |
| Note the last event's index | It drops commands that were committed, and perhaps acted on. |
| No note after any handover | The leader that handed over may have taken no append, and left none. A test has that case. |
| No note once every replica has the new term | An image of the deposed leader would have none to go by. |
| Note at each election | Thousands of idle partitions would write to the ledger at every failover. |
| One ledger command for a node's notes | Keepers of 0.3.0 could not read it, and a cluster that took them over can run ahead of them. Notes that arrive together share a sync anyway. |

Every five minutes one node deletes the notes of partitions that are gone, and those beyond a partition's newest eight that all of its replicas have passed.

**Tests.** `DeposedLeaderTest`, which replaces the expected failure in `DeposedSurvivorTest`. Five of its eight cases fail if no note is left. The others guard against dropping or noting too much.

**Cost.** A steady append reads two more fields. After a failover, a partition's first append waits for one commit among the keepers, and for their election if they lost their leader too. While the ledger can't write, such a partition refuses appends.
`partition recover` needs the ledger's leader. A note takes about 150 bytes.

## Where no note can be had

Two cases were left, and both were silent. The sweep deleted the note that an old image needed. And a successor that ran 0.3.0 left none.

**Fix.** The sweep merges notes in place of deleting them: the newest that it passes takes the lowest offset of them all. An image from before then keeps what it knows to be committed, and what all those leaders inherited, and leaves out the rest.

For a successor on 0.3.0 the fact is on no disk that is left, as the start of this section shows. So every recovery now names the offset from which it keeps events that its survivor never saw committed, and the one from which it leaves them out (`RecoveryDoubts`).

| weighed | why not |
|---|---|
| Keep every note, packed | It is exact, but grows for ever: 24 bytes for each partition at each failover, so 240 MB in the keepers' memory after 1,000 failovers of 10,000 partitions. |
| Leave the tail out wherever 0.3.0 may have led | Nearly every survivor's last 2 s are such a tail, and were acknowledged. That is clocks-2 again. |
| Name the tail only in a cluster that has run 0.3.0 | It needs another stored fact, and the offset is worth knowing anyway. |

**Tests.** In `DeposedLeaderTest`, `anImageLosesItsReplacedEventThoughTheNoteOfThatHasBeenSwept`, which was an expected failure, and `aRecoveryNamesWhatASuccessorThatLeftNoNoteMayHaveReplaced`.

**Cost.** A recovery from such an old image, which loses everything since, may also lose the image's last 2 s. A partition keeps one more note for each recovery in its past.
