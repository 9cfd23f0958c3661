# errands-4: with two keepers' disks full, new people's appends stalled, and after a restart so did every open read

**Found by** the tester of the fixes for keys and requests (a model). The fix of known-13 caused it.

**How it showed.** Two of four keepers ran on with full disks. New people's appends waited, with no alarm. After the nodes were restarted in turn, no key was served at all.

**Cause.** A key is handed out only once the ledger has recorded its slot. Even asking what it had recorded took a write.

**Fix.** The ledger answers a record that changes nothing as a read, and a leader asks that way too, so old keys are served. A record that fails for a minute raises `work-failing`.

**Test.** `RecordedKeysTest.withNoRoomInTheLedgerRestartedNodesServeOldKeysAndAnAlarmSaysWhyNewOnesWait`.

**Still open.** New people wait until a majority of the keepers can write, which `newPeopleGetKeysWhileHalfOfTheKeepersDisksAreFull` shows. The false `erased` that this prevents is worse. Recording slots ahead in blocks would bring that back. Room set aside for the ledger's log would put the wait off, and has not been tried.

With real processes, every event was served after the restarts when the ledger's leader had room. In another run, in which the first two keepers were full, the ledger lost its leader and could elect none, so all appends and open reads waited, with `no-leader`. Each new key is now a write, so a full leader gets there sooner.
