# Seeds and repeated runs before 0.5.0

All seeds are from 930,000,000 on.

| run | at | result |
|---|---|---|
| 3,000 `system`, 200 `table` and 200 `purpose` seeds | `1f95a728` | All passed. |
| 1,000 `recovery` seeds | `1f95a728` | Seven failed, as a `sealed` consumer didn't catch up. |
| The same | `7b69fd8a` | All passed, with [the scenario's changed demand](tests-replaced-before-0.5.0.md). |
| 200 `transfer` seeds | `1f95a728` | Eight failed: [draws-1](bugs/transactions/draws-1-room-for-one-id.md). |
| The same | `c1a464b8` | All passed. |
| The first 46 of 85 planted bugs | `34a325e4` | 45 were caught, among them the first 13 of 15 in `raft`. **1,000 seeds missed "a witness that was down or frozen vouches for an old disk".** That was not traced. |
| `ImportFaultsTest`, on busy cores | `1f95a728` | 15 passes in two series, and no failure. |
| Recorded histories of all features, with backups and a second migration | `34a325e4` | Two passed. In the third, lists of erasures timed out for over 100 s, as in heaps-3. |
