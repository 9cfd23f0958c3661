# comers-3: a returning customer's values were lost while a policy was changing

**Found by** the tester of returning customers (a model).

**How it showed.** A new policy found a readmitted person where the old one found nobody. Her event between `readers` and `writers` was acknowledged, and then read without her values.

**Cause.** Only sealing notes her life in an event, and the search for such losses had ended. The gap was wider than was reported: it began with the search, which can take hours, and so amendments had it too.

| option | verdict |
|---|---|
| Note her life by both policies | It refuses nothing, but a plaintext event has no headers of ours, so a first migration would need another cure. |
| Go by the event's time | An old event that is dated ahead would come back. |
| Take `writers` with `readers` | It leaves the gap during the search, and takes a final step unasked. |
| **Keep such events out** | Chosen |

**First fix.** Once the search has passed, each leader expects the policy for 30 s, and puts off such events. The search then goes on to the log's end, and the order must follow within 15 s. After the 30 s, and until `writers`, such an event is refused with the cause (`UnstampedLives`).

**Tests.** `ReadmissionTest`. Without the expectation, an event that came 8 ms or more after the request was lost.

**Cost.** Nothing until someone is readmitted. Then each batch is read twice while a policy changes, and an event that only names her is refused too.

## Two cases that the first fix left

**How they showed.** They were found by reading, and then reproduced by holding the order's commit up. In one a new leader took the event, since the expectation was in the old one's memory. In the other the cluster's first readmission came during the request, which had expected nothing. Each time the event was acknowledged, and then read with `"gift":null`.

| option | verdict |
|---|---|
| Make the order depend on the leaders' terms | The controller can't read them as it commits, and a leader may be elected before the order has reached it. |
| Search the gap after the order | `readers` is final, so that finds the loss and can't prevent it. |
| Put the expectation in each partition's log | It would have to be in snapshots too, and a log entry can't be a condition of the order. |
| Expect every policy, whether or not anyone is readmitted | Every cluster would pay a commit for each stream, and wait for its silent nodes. |
| Change the holds' stamp at each readmission | It voids operators' overrides, and a trickle of readmissions would starve deletions. |
| **Make the expectation a row, and the order depend on it** | Chosen. A stream's deletion already works so, and the two share `PassingMark`. |

**Fix.** The request writes an `ExpectedPolicy`, waits until no node can append without it, and searches to the log's end. Its order commits only if that row still stands, so no clock is trusted. The controller lifts the row after 15 to 30 s.
Before the first readmission goes to the ledger, it writes `Readmissions`. An order whose check began without that row is refused retriably, and searches again.

The same reading found two more gaps, which have no test of their own. A second request's policy replaced the first's expectation, and the first went on; now the first is refused. And a leader that came back could resume a search that stopped short of the new end; now each call names the end.

**Tests.** `ReadmissionTest.aNewLeaderLosesNothingOfHersBeforeTheOrderArrives`, by a handover and by a crash, and `norDoesTheFirstReadmissionIfItComesAfterTheSearch`. All three lost the value before.

**Cost.** Two tables, in place of the leaders' timers, so `TablesTest` now allows 104. Once anyone is readmitted, a new policy takes one more commit, and both it and a readmission wait some seconds for a log node that has just gone silent.
