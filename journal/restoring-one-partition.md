# Restoring one partition

## The problem

A partition with no replica left had two cures: a takeover, which drops every stream's events since the backup, and deleting its stream. By reckoning, losing a tenth of 1,000 disks at random destroys some partition more often than not.

## Options

| option | verdict |
|---|---|
| Give the new log its stream's present generation as its origin | No. An origin never changes, so that every replica and every old image starts from the same state. |
| A new group with another name | No. Groups are named by stream and number everywhere, and transactions and the keepers' notes hold those names. |
| Restore a drill, and import the partition from it | No. It needs a second cluster, and opens every value to seal it again. |
| Recover the group with an empty log, and load the backup into that | **Chosen.** Shards of consumer groups already start empty so, a recovered partition already takes the migrations that it lacks, and a restore already loads chunks at their own offsets. |

An empty log of a migrated stream begins as plaintext, and passes through each migration with no events. The load waits until it has the present generation and policy. So no disk gets plaintext, and no range files are needed.

## The one new row

`RestoredPartition` says that a load is under way, and how far to skip.

- **Closed while loading.** One append would end the load, a reader would take half a table for the whole, and a backup or an export would be short with no sign of it. All but appends already asked whether the partition "has begun".
- **The skip.** A log that began with a recovery skipped 32 × 10^12, plus its recoveries. That is too few for a second restore from an older backup, since the first one's skips went with its log. The row keeps the era, and the keepers note it for a takeover.

A mark in the log itself would not depend on a node's metadata being new. But a node that missed the row can only take an append early, which fails the load with an error and uses no offset twice. We took the simpler one.

## What it refuses

A partition believes that what it stores was sealed by the policy attached at that offset, and the empty log attaches the newest at 0. So a backup must have exactly the present policy. A takeover can amend after loading. Doing that here would need orders that wait for the load, and was not built.

| refused | why |
|---|---|
| Plaintext, or a backup from before a migration | Erasures have passed it, or will not reach it. |
| A load in mid-migration | The old generation is not in the backup, and its readers and the audit need it. Since [owned-3](bugs/backup/owned-3-a-lost-partition-stranded-a-migration.md), the partition restarts closed, and is loaded after retirement. |
| An event that was assigned since | The new log would repeat the assignment before the event is there, and then store it under the quarantine key. |
| A backup from before a takeover | It may have events and keys that the takeover gave up. |

## Tests

`PartitionRestoreTest` has migrated, compacted and transactional streams, and each refusal. Every seventh `recovery` seed restores partitions under load, a third of them through a loss of all the log nodes' power.
