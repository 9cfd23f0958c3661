# Checking the faster paths

A tester (a model) who wrote none of them checked [the journal](a-journal-without-zeros.md), [range files](taking-what-is-left.md), [live blocks](live-blocks.md), [tallies](tallies.md) and [cohorts](cohorts.md), at `0a5b95602` and `7bcc9a8c4`.
It found no loss, leak or wrong answer. It found one blind scan, and seven guards that could be removed unnoticed.

## Would the tests notice?

Each guard was edited out alone, and the tests that claim its path were run. For range files those were `AuditTest` and, for some, `FaultsTest` and `DamageWhileDownTest`. Random seeds of the simulator were not run, and might catch some of the seven.

| path | guards removed | missed | now caught by |
|---|---|---|---|
| The journal | 12 | An entry whose end was lost, with a later entry behind it, passed for an unfinished write. | `JournalFileTest` |
| Range files | 6 | The sync of a new name; that of a name found at a start; the index's digest | `RangeCrashTest`, which catches all six |
| Bulk files | 2 | The sync itself. The simulator has ordinary files in their place. | `BulkFilesTest` |
| Tallies | 6 | A rolled-back keeper's era, which alone gives it away after its next restart | `TalliesTest` |
| Cohorts | 5 | A member that is refused while its answer is half sent | `CohortTest` |

The simulator still catches its three planted bugs in these paths, at seeds 35, 93 and 51.

## The scans

A careless policy left a marker clear, in the value, the key and a header by turns. So it went through each kind of file as a leak would. Each kind was copied apart from a real node, and each scan had to find every marker that had been sent there.

| files | markers | `grep` | `DiskScan`: benchmarks, demo, acceptance tests | `scan`: recorded histories | `DiskSearch`, on 6 of them |
|---|---|---|---|---|---|
| The journal, with split batches | 50 | 0 | all | all | all |
| The journal, with live blocks | 400 | 0 | all | all | all |
| Segments, with each of those | 50; 400 | 0 | all | all | all |
| Plaintext segments, sent uncompressed or as gzip, Snappy, LZ4 or zstd | 2,000 or 30,000 each | 0 or 1 | all | all | all |
| Range files | 30,000 | 0 | all | all | all |
| An interrupted export's spool | 8,512 | all | all | all | all |

No event of a plaintext stream was in the journal. A range's spool is only memory. **No scan sees into a backup,** even one of plaintext, since it is encrypted. Scanning one shows only that, and it takes a restore to show what it holds.

**The simulator's scan was blind after a recovery.** `Sightings` took bytes for a batch only if their offset was under 2^32, and a recovery skips a multiple of 10^12. So no compressed value that was appended afterwards was ever found, and earlier `recovery` runs say little about those events on disk.
`SightingsTest` now shows blocks and zstd batches at such offsets. With the cure, 200 `recovery` seeds from 67,000,000 passed, in four runs of 50 that began 100 apart.

## On real processes

Three log nodes and four keepers shared four cores.

**Power cuts.** The cluster's folder was on ext4, on a loop device. A cut killed every server, copied the device, and mounted the copy, so all that the kernel had not written was gone, as an unsynced file showed each time.
Under appends in large batches there was one cut once the journal wrote over old entries, three in mid-backfill with drafts open, and one just after retirement. After three of them one node also had a sector spoilt: in its last journal entry, its newest range file, and a segment.
Two runs read back all of 591,201 and 554,001 acknowledged events exactly, also without either of the other nodes, and left no plaintext. With the journal's replay removed, the producer never got past the first cut.
A loop device has no cache of its own, so a direct write that lacks its sync would pass.

**Tallies.** Fifty new people were acknowledged, and every server was killed at once, before the ledger could copy the record. The log nodes went back to images from just before. Then one keeper was emptied; or one was rolled back; or one was emptied, one had its tally zeroed, and a third stayed away for 18 s.
In two runs of all three, `keys-lost` was raised, no key was made until the recovery, and erasing the fifty took nobody else's values. With all four tallies zeroed nothing noticed, so they were the only record.

**Cohorts.** Five users over TLS shared an answer of 900 KB, of which their sockets held a fifth, and stopped reading. After an erasure none got the rest. After a revocation that member alone did not. With the cohort's checks removed, all five got it.
An erasure while they waited for more bytes ended the wait, and nobody got the person after `key-destroyed`. That needs none of the cohort's own checks.

**A mismatch on full nodes.** Each core also ran busy loops at ordinary priority, three writers synced to the same device without a pause, and appends went on. The fault was planted in mid-backfill, in 900,000 events.

| fault | loops a core | also | the alarm came after |
|---|---|---|---|
| `expose` | 1 | | 7.7 s. All 39 spoilt ranges were reported, about 3 to 8 s after their planting. |
| `drop` | 2 | One node's disk had no room left. | 10.2 s |

All five checks passed again at `7bcc9a8c4`, where an `expose` beside two loops and a disk with no room took 8.8 s. At `80ffa258d` the power cuts and two of the tallies' cases passed, and the rest were not run to their end.

## What failed

Four runs failed on cores that were shared with a load of 200 to 400, where servers waited up to a second for one. Two clusters never started, one never became healthy after a power cut, and one did not get to its planted fault in 200 s, since its nodes kept losing their leases.
So the 60 s were not shown on starved keepers. Early drafts of the scripts failed too: they looked for markers in backups, put a secret past the reply's end, and reused members whose replies had been withdrawn, who are then answered alone.

## A limit

The audit and the check before a file gets its name may both read it from the node's memory, and retirement counts that as a reading back for six hours. So in 0.6.0 a short migration could delete its plaintext before any range has been read from a disk. It would take the same damage on every replica to lose anything.
