# errands-4: with two keepers' disks full, new people's appends stalled, and after a restart so did every open read

**Found by** the tester of the fixes for keys and requests (a model). The fix of known-13 caused it.

**How it showed.** Two of four keepers ran on with full disks. New people's appends waited, with no alarm. After the nodes were restarted in turn, no key was served at all.

**Cause.** A key is handed out only once the ledger has recorded its slot. Even asking what it had recorded took a write.

**Fix.** The ledger answers a record that changes nothing as a read, and a leader asks that way too, so old keys are served. A record that fails for a minute raises `work-failing`.

**Test.** `RecordedKeysTest.withNoRoomInTheLedgerRestartedNodesServeOldKeysAndAnAlarmSaysWhyNewOnesWait`.

**New people's appends** need a majority of the keepers to write, since the false `erased` that this prevents is worse. Recording slots ahead in blocks would bring that back.
So each keeper holds up to 32 MiB in eight empty files (`SpareRoom`), and gives one up whenever its disk has no room left. Every node now raises `disk-full`, where only log nodes did.
Setting room aside in the ledger's open file was weighed too. No other program could take it, but votes, snapshots and shares need new files.

**Test.** `newPeopleGetKeysWhileHalfOfTheKeepersDisksAreFull`. It used to shrink the disks to nothing, which no program could survive. It now fills them with another program's file, as the reproducer does, and writes 2 MB to the ledger. The reproducer passes, with both alarms.

**A limit, and no bug.** A program that goes on taking whatever is freed uses the room up, and half of the keepers that can't write are then as good as down. A key that is handed out unrecorded brings the false `erased` back. A record must be on most keepers to outlive the loss of any half, and most of them can't write. So the wait is what P5 asks for, and the manual states it.
The old test had stayed as an expected failure. It is now `onceTheirSpareRoomIsUsedUpNewPeopleWaitUntilThereIsRoom`, which demands a refusal that can be retried, that old keys are served, and that it ends with room.

Three more ways were weighed, and none was built.

| way | why not |
|---|---|
| Record a key on the half that can write | The manual survives the loss of any half. Losing that half would bring the false `erased` back. |
| Reserve slots in blocks | After a rollback, a leader can't tell which of a block were used. It must destroy living people's keys unasked, or miss them. Blocks run out too. |
| Give the ledger a fixed room that it overwrites | It could work, but its log, snapshots and votes would all need new formats, and tombstones grow without bound. |

A keeper in that state now starts, and is reported as full and behind, not as down ([tally-2](../keeper/tally-2-start-on-a-full-disk.md)).

**Cost.** That room. The simulation's full disks have it used up already, so they are as full as before.

Before the spare room, with real processes, every event was served after the restarts when the ledger's leader had room. In another run, in which the first two keepers were full, the ledger lost its leader and could elect none, so all appends and open reads waited, with `no-leader`. Each new key is now a write, so a full leader gets there sooner.
