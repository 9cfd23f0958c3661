# Compacting sealed streams

## The problem

Most personal data in a Kafka estate is in compacted topics. We refused `cleanup.policy=compact`, so distributed Connect, Debezium, stateful Streams and MirrorMaker 2 didn't start, and their topics could never move.
Compaction also meets nearly every other feature, and that is where our bugs have been.

## How a pass rewrites history

| option | why not |
|---|---|
| Kafka's `Cleaner` | It is tied to Kafka's own log. |
| Each replica cleans its files in place | Every Raft entry would keep 82 bytes for ever, and range files can't shrink. A replica that is away could miss a tombstone. |
| Store a digest of each sealed key | Anyone with a disk could test guesses against it, also after the erasure. |
| **The leader appends the survivors, at their own offsets** | Chosen. Retention already did this for held events. It costs replicating the survivors, and room for a second copy. |

Only the last was built. The others were ruled out by reasoning.

Survivors are entries of events, and not state changes, so scrubs, searches and the disk's reserve treat them as they do any events. Such an entry is labelled with the log's end.
With its own offsets it would mislead the index, and with no label its file would pass for one with no events, and `erased` would come early.

A pass's goal and progress are in the log. Otherwise each new leader, backup or hold would start it again, and leave another part of a copy on the disks.

## What the first design got wrong

- **Tombstones aged by the agreed wall clock.** The `table` simulation failed on two of its first 16 seeds. In one, clocks jumped forward, and a consumer that read the table in under 5 s kept seven deleted rows.
  In the other, records outstayed their time. Tombstones now age by steady time under a leader, which the log saves 32 times in their life.
- **A tombstone's time began with the first pass over it.** If a hold keeps the value for longer, both would go in one pass after the release, and a consumer between them would keep the row. Its time now begins again whenever a record before it goes.
- **One sieve was to serve retention too.** Retention must write what 0.3.0 reads during an upgrade, so it keeps its command, and both share the bookkeeping of copies. On a table it also keeps the last record of each held event's key.
- **Retention by size counted small dead copies as live.** In a test it deleted all 400 rows, where about half should have stayed. It now counts no copy that is out of force, and no file that may have dropped events.
- **A slow import was to stop whenever it was late.** It stops only if it also meets a gap, since nothing else can have been a tombstone.

## Backups

A pass can drop a row for a record past a backup's end. A backup could follow the log on, as a consumer does, but its partitions would then not end together. So passes wait for a row that the backup renews.
That row goes by clocks, and decides only who waits. The backup also compares each partition's count of rewrites before and after, and fails if it has changed.

## Cost

The map has 16-byte slots, with 96 bits of SipHash and a 32-bit offset, where Kafka's have 24. With clear keys, a pass opens nothing: the first hole of a sealed record says whether its key or its whole value is sealed.

```
mvn -Dquick -pl testing/acceptance -am package -Dtest=CompactionSpeed -Dsurefire.failIfNoSpecifiedTests=false \
  -Dshredlog.measure=true [-Dkeys=4500000] [-Dupdates=4500000] [-Drounds=3] [-Dsystems=plaintext,kafka,clear-keys,sealed-keys]
```

It times the first pass over one partition of records of about 100 bytes, and then checks every row. CPU is the whole process's, with its compiling and idling.
Seven Shredlog processes, or one Kafka 4.4.0 broker, had four cores of a virtual machine whose other cores and disk were very busy. The rows are in the order of running.

| system | keys, updates | seconds | ns of CPU a record: leader | each follower |
|---|---|---|---|---|
| Plaintext | 4.5 million each | 12.0 | 1,266 | 237, 213 |
| Kafka | the same | 13.7 | 1,673 | Each cleans for itself |
| Plaintext | 45 and 4.5 million | 129.4 | 2,403 | 480, 429 |
| Plaintext | 4.5 and 0.45 million | 10.5 | 1,901 | 448, 446 |
| Plaintext, beside another cluster on the same cores | 4.5 million each | 68.6 | 4,132 | 1,388, 1,223 |
| Kafka | the same | 21.4 | 2,582 | |
| Plaintext | the same | 30.6 | 2,721 | 640, 631 |
| Kafka | the same | 20.4 | 2,517 | |
| Sealed, clear keys | 1 million each | 22.0 | 6,305 | 2,155, 1,965 |
| Sealed, sealed keys | the same | 13.6 | 7,705 | 1,370, 1,180 |

So three replicas together take less CPU than three of Kafka's would, in every run. The leader alone beat Kafka's cleaner in one run of three, and the noise is larger than the difference. It needs a quiet machine.
With `memory_mb` at 4,096, the largest node was resident in 923 MB just after the pass over 45 million keys, and in 755 MB after a tenth of that. The larger table does not fit in one map, so part of it is copied twice.

### Profiled

Those runs were unequal. On four cores `local start` keeps the optimising compiler from most code, the pass's too, while Kafka had it. `CompactionSpeed` now starts the nodes as servers are started.

The floor is two decompressions, two hashes, two cache misses and at most one compression for each record, which should be a few hundred nanoseconds on an idle machine. These are shares of the leader's samples, from one run each:

| | at first | with a window's slots fetched ahead |
|---|---|---|
| zstd | 24% | 26% |
| The map's misses | 19% | 11% |
| Compiling | 11% | 15% |
| Raft, disks, heartbeats and the command's polling | 27% | 29% |

Fetching ahead is the only change. Its 8 points are within the noise of a whole run: the two profiled ones took 2,597 and 2,654 ns a record. Unprofiled, with 4.5 million keys and as many updates, in turn, on the same very busy cores:

| | leader, ns a record | each follower | seconds | Kafka, ns | seconds |
|---|---|---|---|---|---|
| Before | 2,565 | 890, 758 | 49 | 3,093 | 28 |
| After | 2,447 | 711, 696 | 48 | 2,745 | 25 |
| After | 2,443 | 755, 727 | 46 | 2,813 | 23 |
| After, beside a build and a simulation | 3,375 | 1,386, 1,353 | 127 | 3,056 | 58 |

A pass gives way to all other work, so it took twice Kafka's time there, and the longer it takes, the more of a node's idling is counted.

One run each, with `memory_mb` at 4,096 and builds on the same cores. They are too noisy to show whether time grows in step, and the heap's fixed size hides how memory does.

| | keys, updates | seconds | leader, ns a record | resident MB afterwards |
|---|---|---|---|---|
| Plaintext | 45 and 4.5 million | 260 | 2,449 | 2,273 |
| Plaintext | 4.5 and 0.45 million | 83 | 4,327 | 2,243 |
| Sealed keys | 1 million each | 59 | 10,720 | 2,589 |

Not built: making a piece while the last is committed, and a bitmap of superseded offsets, which would spare the second opening of sealed keys.

### On an idle machine

[The manual's runs](../docs/benchmarks.md#compaction) used the command [above](#cost), pinned to four cores of an otherwise idle machine. The leader took 0.53 and 0.73 of Kafka's CPU in the two quiet rounds.
It took 1.11 in the first, when the cores waited 152 s for their host and our 400 s limit ended the round before its last system.

Ten times the keys took 10.6, 14.9 and 4.1 times as long, and 0.98, 1.37 and 0.64 times the CPU a record. With `memory_mb` at 4,096 the largest node was resident in 2,239 to 2,264 MB at both sizes, which is the heap's fixed size, and in up to 3,223 MB on sealed streams.

## A disk that fills during a pass

Three nodes had 600 MB each, and a table of 342 MB. The pass stopped at the reserve, and `stream compact` said why. The table read right then, and again once there was room and the pass had finished.
In the simulator, "Group is not available" came only when something else took the last byte of two or three disks. That too ended with the right table.

But the half-made copy raised `disk-full` on all three nodes, which stops every stream's appends. Neither cure was built:

| option | why not |
|---|---|
| Begin only with room for the whole log | A log that is mostly superseded would never be compacted on the disk that most needs it. |
| Estimate the survivors from the map | Likely right, but the leader would need its followers' free space too. |
