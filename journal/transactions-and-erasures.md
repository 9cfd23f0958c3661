# What an open transaction may hold up

**Problem.** A Flink job always has a transaction open, and a dead one's stays open for an hour. The author's own review listed the places where that could stall an erasure or a migration.

| place | weighed | verdict |
|---|---|---|
| `quarantine destroy` searches to the log's end, twice. While anyone was held it waited for each open transaction, so it never finished, nor did the erasures behind that key. | Keep the first try's end, as the search for misplaced values does | Events that came in between, perhaps for days, would be destroyed unseen. |
| | Count open events as committed | An aborted event would be named as a reason to refuse, and no command can list or assign it. |
| | Read them, and wait only if one would matter | Chosen. What is harmless if committed is harmless if aborted. |
| `migrate writers` waits for a transaction that spans the marker. | Let the step end, so that the scrub begins | Not built. The backfill would still wait, and the scrub would make findings of events that are then aborted. |
| | Abort it | A Flink job would lose a checkpoint's events. |
| | Wait, and say so in the status | Chosen. Only one that began before the marker counts, so a live job costs one checkpoint. A dead one raises `transaction-long`. |
| A recovered partition may lack events of a transaction that is still open, which could then commit. | Abort those that are open there | Chosen. One that is decided sooner can only be named. |
| A coordinator's shard with no survivor held its readers up for ever. | Start it empty, as a shard of the groups does | Chosen. Participants then abort what it doesn't know, with an alarm. |

The search and both recoveries have tests that failed before, in `WholeTransactionsTest` and `TransactionTest`. The simulator's `transfer` scenario migrates and erases while transactions keep opening.

**The admin grant** let its holder use any id, and so fence any producer with no entry in the audit trail. That now takes `write` on every stream too.
The first user needs the exception: it may do everything, and its row must stay readable by 0.3.0, which doesn't know the `transact` grant.
