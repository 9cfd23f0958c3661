# Telling a replaced disk from the present one

**The problem.** Witnesses found an old *copy* of a disk by its count, but not an earlier *disk* of the same node ([anvils-2](bugs/raft/anvils-2-replaced-disks-passed-for-current.md)). The opposite mistake is costly too: nodes that start once without their mounts must go on by themselves when the mounts are back.

| option | verdict |
|---|---|
| Answer "old" to any disk but the last that reported | One start on an empty folder would condemn the real disk. The verdict also vanishes with the disk's first report, so a lost answer loses it. |
| Raise the replaced disk's remembered count by 2^32 | It needs no new member, and even old releases would hear it. But a witness that never met the earlier disk has no count to raise, and after a rolling replacement of every disk that is all of them. |
| Take any unknown disk that has a count for old | A witness that was away for a replacement would condemn the new disk at its next start. |
| Compare wall clocks | Nothing else here trusts them. |
| **A generation, taken when a disk first serves** | Chosen. Any witness can order any two disks, and it keeps one row for each node. |

A disk serves once it has a sound replica with entries. If it has only founded groups, it has generation 1, which replaces no disk. If it has caught up with a group, it stores one more than that, and than the highest generation that a witness has named of another of its node's disks. A disk that was told it is old takes a new generation only once it serves again, so every answer repeats the verdict until then.

**Wrong guesses,** both found by reading before any run.

- Any sound replica was to count. But controllers that all start on empty folders found their group afresh from settings, and would have replaced the real disks. That group doesn't count. A dedicated controller has the audit trail, which does.
- The rows were to be by node. But a cluster that takes over uses the same keepers, and may use the same numbers, so they are by cluster too.

A tester then showed that excluding the controller was too little, since a fresh cluster founds every group ([platters-3](bugs/raft/platters-3-starts-without-mounts.md)).

## Group by group

An empty disk that joins one group replaced the real one in all, even in those that had lost their majority by that very start ([platters-2](bugs/raft/platters-3-starts-without-mounts.md)).

| option | verdict |
|---|---|
| Take a generation only once every replica is sound | One stuck group would bring anvils-2 back for all the others. |
| Count in no group until all have leaders | Safe, but one lost group would leave every other on the node a replica short. |
| Have a sound voter say whether the new disk ever counted | It may have joined later itself, so readmissions would have to be entries in the log. |
| Report the groups in which the disk has served | Thousands of names a second from every node, for good. |
| **Report the leaderless groups in which it has never counted** | Chosen. The list is nearly always empty, and a name that is missing costs only a recovery. |

The replaced disk is still old, and its replicas behind. One that is spared only votes as an unproven one, as under 0.6.0, and that is never saved.

**Wrong guesses.** "Has never met a leader" spared nothing in the simulator, where the empty disk heard the last heartbeats of a leader that had lost its majority. And a list that witnesses hold can go stale behind a cut, so the new disk joins a group only once they have heard it withdrawn.

A recovery is still needed if the empty folder was started twice, or if two in turn have served.

**What generations leave.** A disk that serves for under a second before it is replaced has no generation yet, like an image from a run's last 2 s. Two disks can tie if the second served while no witness of the first answered. The one that a witness heard first then wins there, which can cost a catch-up and never an event.
