# The cost of 0.7.0's fixes

144 bugs were fixed after 0.6.0, and nobody had timed the result. So before any work on speed we ran `bench main-job --size machine --events 6000000` on 0.6.0 and on the build with the fixes.
They ran in turn on an otherwise idle 32-core AMD EPYC virtual machine, under the newer build's clients and checker. No run was repeated or left out.

Every answer was right, and no append was retried. The third pair met a busy host, and missed the gate on lag. The others passed every gate.

| | `c7a70b01`, 0.6.0 | `c4fd8e91d` |
|---|---|---|
| Events a second for each core | 12,991; 9,448; 6,866 | 9,789; 8,314; 7,445 |
| Seed | 1664310722; 964558192; 724636828 | 197788675; 1543497754; 1313821497 |
| The backfill, s | 22; 33; 43 | 17; 27; 39 |
| Cutovers, s | 4.6; 4.7; 9.2 | 5.7; 4.2; 3.1 |
| **Retirement, s** | 2.3; 2.6; 2.6 | **15.3; 13.7; 8.4** |
| **Disk bytes read for each event** | 180; 193; 180 | **1,228; 1,140; 1,135** |
| Append p50, ms | 122; 171; 177 | 87; 116; 185 |
| Append p99, ms | 416; 498; 1,475 | 565; 512; 840 |
| Tail lag p99, ms | 717; 778; 1,991 | 885; 762; 1,212 |
| The storm, s | 2.8; 2.8; 2.6 | 2.6; 3.2; 2.7 |
| The live load alone, cores | 8.6; 7.6; 7.9 | 8.3; 5.9; 8.0 |
| Core-µs an event, with the live load | 60; 68; 89 | 77; 77; 87 |
| Seconds with the disk over 90% busy | 11; 30; 40 | 13; 35; 29 |
| Full collections, on three log nodes | 1; 3; 5 | 4; 5; 4 |
| Waiting for the host, core-seconds | 17; 1; 178 | 2; 0; 148 |

**Only retirement is shown to be slower.** Since `1fca37b31`, every replica reads each range file back from its disk before the plaintext is deleted. That is a third pass over history, and it came after everything else.
The files are now read during the backfill, which brought retirement back to 2 s at 4 million events. The reads remain, and [0.7.0's figures](figures-of-0.7.0.md) have what is left of the cost.

The newer build's backfill was shorter in each pair. The disk's speed varied far more than that between runs, so we don't count it as a gain.

## A wrong reading

Over half of the young collections were logged as evacuation failures, and we first reported them all as a heap that had run out of room.
Most were only regions that native calls had pinned, and took hardly longer than the others. Counted apart, 5 to 8 in a run had run out of room. [Those lead to the full collections](what-survives.md).
