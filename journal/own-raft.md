# A Raft of our own

**Problem.** Five kinds of state need replication, with hundreds of groups a node, and a failure
found by a seed must replay. A voter that returns on an empty disk must not lose acknowledged data.

**Options.** The library figures are from measurements made before this code, on a shared 32-core
machine; they were not repeated here.

| option | throughput | cost of a group | a voter restarted on an empty disk | runs under a simulator |
|---|---|---|---|---|
| Apache Ratis 3.3 | 165-192 MB/s in one group, about 105 MB/s over 48 | 6 threads, 10 MB | loses acknowledged data | no |
| SOFAJRaft 1.4.1 | 111-348 MB/s | 11 threads, 44 MB | loses acknowledged data | no |
| Our own | see the benchmarks | no thread | waits, then catches up | yes |

**Choice.** Our own: a core that takes messages and ticks and asks for effects, and a host that
runs many cores on a few loops. Within it:

- **Appends go to the page cache on the loop, and only the sync leaves it.** A committed entry is
  then always readable from the log that a partition serves. A writer thread would shield the loop
  from a stalled `write`, but every reader would need a second path through memory.
- **Followers pull snapshots.** The leader only says "I have nothing older", and keeps no state
  for a transfer.
- **A snapshot may be ahead of its log.** A partition's snapshot is small and its log is the data,
  so a new replica takes the snapshot, then the log from its start, and applies only what is newer.
- **Membership entries are also saved in a small file,** so that starting never reads the log, and
  damage in the log can't hide who the voters are.
- **No proposal of a term is skipped.** A partition assigns offsets before it proposes. The first
  plan let a full disk refuse one proposal and accept the next, which would have left a hole; now
  the leader steps down.
- **A hand-over steps down first.** A delayed "take over" could otherwise elect a successor inside
  the old leader's lease.
