# tally-2: no server started on a disk with no byte free

**Found by** the tester of the fixes to the core (a model).

**How it showed.** Another program filled a keeper's and a log node's disks while they were down. Both exited at each start, the keeper with all of its spare room unused. A running keeper that had used that room up raised `keeper-down`, whose advice is to start it.

**Cause.** A server first wrote a new `pid` file. A keeper that could not store the news of a root refused the leader's call, which counted as silence.

**Fix.** `pid` and `started` are written in place, and left out if the disk refuses. If the temporary folder lacks room for the native code, a keeper gives up spare room first, since that may be the same disk.
A keeper that can't write still answers, with the generation that it has. So it is `keeper-behind`, confirms no destruction, and is not named by `lost-shares`.

**Tests.** `PrivateFilesTest` and `FullDiskStartTest`. The reproducer passes, also with the keeper's temporary folder on the full disk.

**Cost.** The first change of root waits 2 s for such a keeper, as for a slow one.
