# Values under the wrong person's key

**The problem.** The buyer's key opens both her values and the courier's. Until those events are sealed again, it can only be kept for both or destroyed for both. Up to 0.6.0 we put the erasure first. But it can't reach `erased` before the repair anyway, and the courier's loss is for good.

| option | verdict |
|---|---|
| A finding that holds erasures up | There is one. Like every copy, it holds them at `key-destroyed`, which is after the loss. |
| Refuse all erasures while that finding stands | Built for 0.6.0, and taken out. It failed 14 of `AmendmentTest`'s 51 cases, among them ones with no reassigned field in any event. |
| Refuse all erasures only if a value is under another person's key | The design that was proposed. It still refuses the courier, and every stranger. |
| Search the events at each erasure | Exact, but each request would read the stream. |
| Seal those events again as the amendment is made | A cluster has room for about 4 MiB of such events, which a busy stream fills in a second. |
| Refuse the amendment | It leaves the same events under the same keys, and a policy that is known to be wrong. |
| **Gather the keys in a Bloom filter, during the search that follows anyway** | **Chosen.** It is at most 8 KiB in a row that exists, and degrades to refusing everyone. Of `AmendmentTest`, it changed only the case that erased such a key. |

**A second migration goes by its policies alone.** The old generation takes events until `writers`, and a search of all of it would last as long as the backfill. So it refuses everyone, but only if some place changes its person.

**A wrong guess.** We took every stored key that its event no longer names for a stranger's. Someone who is named like a day of the erasure topic has old values under that day's key, and their own erasure was refused. They are exempt. A long list was also first refused only at the holder's part, after the others were erased, since its trial run asked only about purposes' moves. A test whose list fitted in one part had passed.

**The override is for a stream,** not for a request. A list is erased in parts, and a waiting request runs at a release, so an option would have had to be stored in the ledger. Writing the copy off is no override: those from 0.6.0 were made without that meaning, and a second migration has no such copy.

**Its moves are no `KeyMove`s,** as was proposed. Keepers replay those in `EndKeeps`, and would take "someone else" for a purpose.
