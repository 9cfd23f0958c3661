# Anonymous events, late writes, and two designs that were not built

A model that tried a clickstream found that one logged-out click held every erasure in the cluster at `key-destroyed`, and that a returning customer's address was acknowledged and dropped with no alarm.

## The common difficulty

Everything that seals, masks, scrubs, audits or exports finds an event's keys afresh, from the event and the policy. A day's key and a returning customer's fresh key both depend on *when* the event was first sealed, which the event doesn't say.

## Anonymous events

| option | verdict |
|---|---|
| A quarantine key for each day | It would need an exception in every rule for quarantine: the grant, the copies, holds, assignments and backups. |
| The day of the event's timestamp | It is a function of the event, but a backfill would drop all older history at once, and a producer's clock would decide what is kept. |
| **The day of sealing, as one more owner whose id spells out its day and life** | Chosen. A wrong guess of the day harms only a comparison, and the sealed side then says the right one. |

| feature | what happens |
|---|---|
| Audit | On a difference in an event that is under such a key, it compares again for that day. |
| An import's check | Takes the event with or without its values. |
| Second migration | Seals what has not expired under its own day. Keeping the first day would need the opener to tell the sealer. |
| Scrub | Leaves them; the plaintext goes at retirement. |
| Amendments | One that finds another id in an anonymous entity needs a migration, as one that finds another person does. |
| Assignments | An assigned event is never anonymous. |
| Holds, exports | Don't reach them: the author has said that they are nobody's. |
| Backups, takeovers, deleted streams | The ledger has a note of each key before its first use, and the controller destroys those that are due. |
| Clocks | Sealing needs an agreed day, and destruction both the agreed time and the ledger's leader's. |
| Erasure topic, alarms | The tombstone is nobody's, so it has no notice and nothing waits for it. Writing this showed that a purpose's start raised `erasures-unread`, which is fixed with it. |
| Compaction, reader library | Unchanged. |

These events take the general path and no program, as quarantined ones did. A policy with no such entity tests one null more where an id is an object.

## Late writes

The leader raises the alarm when it commits such a batch, from the count that the batch already had. `refuse` looks at the plan once the keys are known.
A retry of a batch that was written before the erasure must still get its offset, and does, since a refused batch is first tested for being a repeat.

## Not built: `person readmit`

The ledger's side is small: a later life is one more id of the person, announced by a marker tombstone, and purposes, holds and receipts follow. Only a producer's append may choose it.
But eleven places scan opened events again, and each would take her new values for the erased person's. A second migration would then drop them, and its audit would agree. Deciding by timestamps could seal old values under the fresh key.
The sound way is for the opener to pass on which keys each event was stored under, through every copy of an event. That was too much to check well beside a rewrite of the opener.

## Not built: `aliases`

An alias needs a stored link from each person to their other ids and back, written before the append is acknowledged, backed up, and erased with the person. The key shards have no such rows.
Searching every stream at each request would need none, but takes hours, and misses links that retention has deleted.
