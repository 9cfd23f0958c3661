# couriers-7: a consumer that was given more types skipped wanted events

**Found by** the tester of clients and connectors (a model), on real processes.

**How it showed.** A consumer of orders had committed at its last order, and a trim had deleted clicks after that. Declared again with no types, or one more, it was out of range, and reset past two new orders.

**Cause.** What had been deleted was judged by the consumer's present types.

**Fix.** Each deletion also notes, for each consumer, the last event that it wanted then. Backups carry the note. After the switch to 0.5.0, each leader adds the consumers to a note that 0.4.0 left.

**Test.** `WiderFilterTest`.

**Cost.** A name and an offset for each filtered consumer, in each `Absent` command.

**Not taken.** Moving the groups' commits in `consumer set` would miss positions that are kept outside the cluster, and a running member could commit the old one again.
