# The recorded history before 0.4.0

A model that had written none of the product ran [the history harness](../testing/history/README.md) against [the promises](../testing/history/promises.md). **The check of the final code is incomplete,** and one broken rule is unexplained.

## On the final code, f7032a39

| run | result |
|---|---|
| `702 --upgrade` | Failed: `live stuck` (1) |
| The same, a second time | Passed: 456,890 acknowledged appends, 202,014 people erased, 34 faults |
| `703` | Ran to its end: 562,877 appends, 201,919 erased, 24 faults. Failed: `erased-but-on-disk`, `plaintext-left` (2) |
| `701 --secure --nodes 5` | Failed: `live stuck` (1) |
| The same, a second time | Ran to its end: 429,526 appends, 201,796 erased, 24 faults. Failed: `erased-but-on-disk` (3) |
| `desk 704` | Ran to its end. Failed: `N4 died` (4) |
| `desk 705 --secure --nodes 5` | Failed: `N2 stuck` (1) |
| `deskplanted` | 80 of 80 caught |
| `edge purposes_under_load` | Passed: 122,905 events, 479 reads, 200 erasures |
| `edge folded_table`, `rolling_upgrade` | Passed |
| `edge table_under_load` | No verdict (1) |
| `edge transactions`, twice | No verdict (5), and alarms that look false (6) |
| `UpgradeTest`, `StoredFormatsTest` | 6 of 6 passed. They open the data and backups of all three releases. |
| `StoppedUpgradeTest` | Passed |

The other scripted cases were not run. `RollingUpgradeTest`, `SimulationTest` and six more classes were stopped before any result, to free the cores.

## What the failures were

1. **No health within 90 s.** The checker had put seven or more clusters on 14 cores, and the machine's load was 500 to 700. All four stalls ended within five minutes of each other, while servers took up to a minute to start. The two long runs were repeated once with fewer neighbours, and neither stalled.
2. **A false alarm of the checker's own [new rule](two-false-alarms-in-the-fault-tests.md).** A folder that was set aside at 1,038 s was judged as of 1,069 s, after the retirement at 1,064 s. The node's real folder had no plaintext at 1,068 s.
3. **Unexplained.** A folder that an image replaced at 797 s had 37 values of six people. Five were still `key-destroyed` at 802.3 s, about a second after the node rejoined, and `erased` at 803.7 s. Either the node had scrubbed them by then, which is the flaw in 2, or they were reported early. Its real folder was not scanned until after the retirement, when it was clean.
4. **A keeper stopped in order, with status 143,** so it had got SIGTERM. That was after the last fault. The sender is unknown.
5. **Retirement was refused.** Jobs that were restarted at the cutover read under new names, and were on the old stream. Probably they came after `cutover --all`, which the case doesn't repeat.
6. **`consumer-missed-type`** was logged 13 times in the first of those runs, for Streams and Flink at the same offsets. `DeliveryCheck` samples appended events, and seems not to leave out aborted ones. That is unconfirmed, and has no test.

## Rehearsals

The first was on 219e8694, and the rest had the fix of checks-1 too.

| run | result |
|---|---|
| `desk 501` | Failed: [checks-1](bugs/import/checks-1-own-source.md). It passed with the fix. |
| `desk 503 --secure --seconds 150` | The new `H5 backup-failed` flagged a right refusal: a migration had begun during the backup. The rule now allows that, only if one really had. |
| `601 --upgrade`; `602 --secure --nodes 5 --rounds 2` | Passed: 438,488 and 462,609 appends |
| `edge rolling_upgrade` | Failed: [checks-2](bugs/erasure/checks-2-a-state-that-old-keepers-lack.md) |
| `edge transactions` | Failed: one of kafkajs's 384 transfers had an event twice. It was a new producer's first, which fits the gap that [atoms-5](bugs/kafka-protocol/atoms-5-kafkajs-skips-a-partition.md) left. The other clients' 1,754 were right. The rule is unchanged. |
| `edge table_under_load`, `purposes_under_load`, `folded_table`, `purposes`, and 17 other cases | Passed |
| `edge deposed_adding` | No verdict: its race didn't happen. |
| `deskplanted` | It found no event to plant on in the first backup. With the newest, 79 of 79 were caught. |
| `planted`, for `erased-but-on-disk` | 4 of 4 caught. A run of all plants was stopped as too slow. |
