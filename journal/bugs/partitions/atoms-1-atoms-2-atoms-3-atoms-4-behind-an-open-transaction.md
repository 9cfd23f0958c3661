# atoms-1 to atoms-4: reads that meet an open transaction

**Found by** the tester of transactions (a model), by reading every use of a partition's two ends. Each then showed in the simulator.

**Cause.** A partition now has a stable end below its appended one, and committed events can lie between them. Each reader had been given one of the two, and these needed both.

| id | how it showed | fix |
|---|---|---|
| atoms-1 | `stream delete --override-holds` deleted a held person's committed event. The search failed at the open transaction, and a partition that can't be read may be overridden. | The search waits 5 s, and then says that it is unfinished, which nothing overrides. |
| atoms-2 | A person's export and `quarantine list` left out committed events behind an open transaction, and didn't say so. | They read at a cut, as a backup does. Waiting was the other way, but a transaction may stay open for an hour. |
| atoms-3 | A read of stored batches ran on to a migration's marker, past the stable end or a backup's cut, and gave an open transaction's events. A backup that the marker overtook could so have kept them. Fetches have a limit of their own, and were right. | The read stops at whichever comes first. |
| atoms-4 | With a transaction always open, the search of what an earlier release sealed never ended, so erasures stayed at `key-destroyed`. Each try failed, and the next took a later end. | It waits, and so keeps its end. |

**A wrong guess.** An amendment's search seemed bound to starve too. It didn't in three tries: events from after the amendment are not in doubt, so it needn't read them.

**Tests.** Five in `WholeTransactionsTest`, each of which fails without its fix.

**What held,** with librdkafka and real processes, before these fixes:

- 1,581 committed and about 500 aborted transactions over two streams, through kills, freezes, an erasure and all five steps of a migration. None was torn, lost or served though aborted, to a live reader, a later one or a restored backup's.
- A job that commits its offsets in transactions was exact through freezes, a 12 s outage of the keepers, a kill of every log node and a takeover.

**Left.** While anyone is held, `quarantine destroy` takes a new end at each try, so it is refused for as long as a job always has a long transaction open.

**Cost.** Each call of an export or a quarantine list runs one more task on the replica's loop. It was not timed.
