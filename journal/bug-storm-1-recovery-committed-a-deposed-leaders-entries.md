# storm-1: a recovery committed entries that a successor had replaced

**Found by** the simulation, in 3 of the first 198 seeds of its `recovery` scenario.

**How it showed.** A node was cut off while it led a key shard, and the other two were lost later. After `key-shard recover`:

- Consumers waited for ever at an event that "was altered, or the key is another cluster's".
- Someone was reported erased, though the master key still reached the slot that their key had on the lost disks.
- Someone who was already `key-destroyed` had a key again.

**Cause.** Behind the cut, the leader had logged new keys that it could not commit. Its successor gave those slots to other people, and other keys to the same people.
A recovery committed the survivor's whole log. So the keys passed for their owners' first, and their slots for accounted. By reading, a partition would in the same way put other events at offsets that had been used.

**Fix.** A leader that steps down notes the first of its own entries that it has not committed (`AbandonedEntries`). A key shard's recovery drops those, unless a later leader has settled them. The note is saved with the commit marks, so it outlives a restart.

Dropping everything past the known commit was rejected. A follower, or a leader that has restarted, has acknowledged entries there.

At first every group did so, which lost acknowledged events ([clocks-2](bug-clocks-2-recovery-drops-acknowledged-event.md)). The others now keep them.

**Test.** `DeposedSurvivorTest`, and the planted bug "a recovery commits what a deposed leader had abandoned".

**Cost.** One optional field in `committed-entries`. If the followers had received such an entry and a successor committed it, the recovery now loses it, as it does the rest of that successor's log. The survivor can't tell the two cases apart.

**Still open.** A leader that stops within about 4 s of being cut off has not stepped down or has not saved the note. Its log then looks like that of a leader whose last entries were acknowledged, and is kept whole.
Only a sync before each acknowledgement could tell the survivor which it was. For key shards, the keepers could record a hash of the rows beside their number, which was not tried.
`DeposedSurvivorTest.norIfItStoppedBeforeItHadNoticedTheCut` shows it.
