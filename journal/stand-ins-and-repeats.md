# Stand-ins, and repeats that wait

## A person whose exact id has gone

The ledger knows a person only by a new entry for an exact id. Spellings share a case-blind id, and readmitting another spelling lets that outlive the exact one. [Five bugs](bugs/keeper/cousins-1-a-lone-case-blind-entry.md) followed, in five places.

| option | |
|---|---|
| Teach each place about lone case-blind entries | A keep stores only a span of positions, so nothing says where such a person ends. |
| Readmit the exact id too | Where case counts, it may be someone else's. |
| The node adds a stand-in to the request | It needs another look-up for every list, and can race with a readmission. A request that 0.6.0 left waiting for a hold would get none. Holds and releases would have to name it too. |
| **The ledger adds it** | It has the positions at hand, and sees waiting requests as they run. The rule needs a flag in the command, since keepers replay old ones. |

The first guess was that only readmission breaks the rule. A purpose that one spelling has kept does too. So the test is on positions alone: a stand-in is due if what is asked for goes later for a case-blind id than for any exact one. That answer is the same after the request, so a retry finds the same entry, and a request that 0.6.0 served gets its notice when it is made again.

Holds need no stand-in. A hold already records the exact id that placed it, and only the condition for placing it was wrong.

## A repeat

A repeat took its state from its people's old entries, and so [passed plaintext that had come since](bugs/keeper/lodgers-4-a-repeat-borrowed-erased.md).

| option | |
|---|---|
| Refuse it while a copy is listed | The officer has a request to answer, and no way to file it. |
| Wait only if the node sees a copy | A copy that has been written off would be missing from the receipt, and a node's view may be stale. |
| One awaited position for a reference | A reference gains people over time, and a retry of its first request would go back from `erased`. |
| **One for each repeated person** | People of one command share it in memory. |

A request with no reference can't be told from its retry, and has no receipt of its own. It waits anew only if a listed copy may hold its people. That ends by itself: once it is `erased`, every copy is clean past them.

The repeat's story keeps its people's old positions, and takes only times and write-offs from the new entry. That entry has no notice, so no commit could ever reach it.
