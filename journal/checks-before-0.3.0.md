# Checks of the promises before 0.3.0

All ran on one machine that was busy with other clusters.

| commit | check | faults | result |
|---|---|---|---|
| 7fb0c6df | 150 `system` seeds from 81,000,000 | The simulation's own | All passed. |
| 72ca891d | `testing/history/run 12`: 311,157 acknowledged events | Kills, stops, cuts, one-way cuts, and empty and old disks | No rule was broken. |
| 72ca891d | `testing/history/run desk 11`: 4,548 acknowledged events, 2,437 admin requests | One each of 11 kinds | Failed. A consumer missed events of 2 streams that were made again (kafka-3). A promotion was refused (desk-1). The scenario also waited for ever to destroy a held person's quarantined event, which is now rightly refused. |
| 72ca891d | The same, with the scenario releasing that hold first and accepting the import's positions | The same seed | Failed on kafka-3 alone, for 13 streams. |
