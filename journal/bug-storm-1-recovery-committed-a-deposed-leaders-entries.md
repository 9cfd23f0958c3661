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
| A leader that steps down marks what it has not committed | It was built. It lost entries that the successor had committed ([clocks-1](bug-clocks-1-recovery-drops-right-keys.md), [clocks-2](bug-clocks-2-recovery-drops-acknowledged-event.md)), and missed a leader that stopped within 4 s. |
| A hash of the rows beside their number, on paper | It can't judge a survivor that has fewer rows than were recorded. It also needs the rows to be applied first, and they would be handed out until they were cut. |

**Tests.** `DeposedKeyShardTest`, `DeposedSurvivorTest`, and the planted bug "a recovery commits what a deposed leader had abandoned".

**Cost.** A leader's first new key or erasure waits for one more commit among the keepers. The ledger keeps a note of about 100 bytes for each such leader, and a shard's snapshot has 8 more bytes. A successor on an earlier release leaves no note, so until the switch of an upgrade the marks are still used ([watches-2](bug-watches-2-successor-of-an-earlier-release.md)).

**Still open, for partitions: no fix keeps the other promises.** Take two runs. In both, the leader logs an event at offset N and is cut off, the other two elect a leader and acknowledge an event at N, and their disks are lost.
In the first they had received the leader's event, and in the second they had not. The survivor's disk is the same in both. Appends and elections must go on without the controller and the keepers, so those may have seen nothing either.
The recovery therefore does the same in both. If it keeps the event at N, it reuses an offset in the second. If it drops or moves it, it takes an acknowledged event from its offset in the first, which is clocks-2, and worse.
The key shards' note would need the keepers for every election of a partition. A key shard needs them for new keys anyway. `DeposedSurvivorTest.norInAGroupWhoseLeadersLeaveNoNotes` is expected to fail.
