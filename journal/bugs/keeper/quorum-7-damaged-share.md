# quorum-7: a running keeper never noticed that its share was damaged

**Found by** the tester of the core under load and faults (a model).

**How it showed.** A bit flipped in one keeper's share, and the cluster stayed healthy. After a cut of all power in which two other keepers lost their disks, the master key was locked for good.

**Cause.** The patrols read back groups' files and the keyring, but nothing read the share. A keeper said that it held the root from memory.

**Fix.** Every 5 s a keeper reads the file back, past the page cache, and writes it again from memory if it is damaged, unreadable or gone. Until that works it says that it lacks the root, which raises `keeper-behind`.

**Test.** `DamagedShareTest`.

**Cost.** One small read every 5 s. Replicas' vote files are still not read back: damage there makes a replica catch up before it votes, and loses nothing.
