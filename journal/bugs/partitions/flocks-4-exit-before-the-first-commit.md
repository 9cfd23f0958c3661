# flocks-4: a consumer that stopped before its first commit had no lag

**Found by** the tester of lag and groups (a model), with [flocks-2](flocks-2-idle-member-gave-its-group-a-false-lag.md).

**How it showed.** A member of a new group fetched 20 events, handled none and exited. `consumer lag` said 0, and no stall was raised. The same went for one that crashed on its first event at every start, or that picked its own partitions.

**Cause.** Until its first commit, a consumer can't be told from one that never commits, and both were judged by their fetches.

| option | why not |
|---|---|
| Expect commits of everyone who joins a group | A healthy member that never commits would lag and stall for ever. One that picks its partitions never joins. |
| Let the coordinator say whether the group has steady members | It needs each member's tenure, which a new coordinator lacks, and a killed member counts for 45 s. |
| Count a fetch as handled once the consumer has fetched for 10 s more | A program that fails after a minute's work on its first batch would look well. |

**Fix.** Two facts tell the cases apart. A consumer that asks a group for its position, and gets none, will start over after a restart: the coordinator notes that in its `Readership`. One that keeps its offsets elsewhere seeks, and doesn't ask.
And a leader knows whether the connection of the last fetch is open. Such a consumer is judged by its fetches only while it is connected, and otherwise stands where it began. If it comes back to that offset, it must stay for 10 s first, so that a loop of crashes doesn't restart its stall limit.

**Tests.** `MembersLagTest`, and `CommittedLagTest.oneThatKeepsCrashingBeforeItsFirstCommitIsStalledUntilItStays`.

**Cost.** One metadata write for each such consumer. One that never commits shows its whole run as lag between a change of leader and its next fetch. A program that hangs before its first commit while its client goes on fetching sends exactly what a healthy one does, so it looks well until the fetches stop and more events come.
