# Purposes: a key for each, with the ledger doing the arithmetic

## The problem

Erasure was all or nothing. A model that tried the product as a marketplace would found that `erase` blanked invoices which the law says to keep, and that a hold kept the marketing data too.
`kind: billing` gave invoices a key of their own, but an export then missed them, and nothing ever erased them.

Three things must never happen: `erased` while some key of the person lives; a fresh key for someone who was erased earlier; and a kept key destroyed early.

## Options

These were reasoned from the code, and only the last was built.

| option | why not |
|---|---|
| A purpose is a hidden `kind`: hash `tax` and the id's text. The node that takes a request lists the purposes' ids. | The list is stale by the time that it commits, and a held request's is stale for months, so a purpose that is set meanwhile outlives `erased`. The ledger would also need each kept person's ids for ten years: about 600 bytes of heap each, as a held request takes. |
| Seal a purpose that isn't kept under both keys. | It fixes at sealing whether a purpose is kept, and kept ones still need the list. |
| Keep the settings and dates in the controller's lasting tables. | The ledger must still act on them, and two logs can't agree on one moment. |
| **A purpose's key id is the person's, XOR a public mask. The ledger has the settings.** | Chosen. |

The ledger holds no secret, so it can't hash. With a public mask it works out the purposes' ids when it applies a request, at the same moment as it reads their settings. It remembers one span of positions and one date for a whole request,
so 200,000 kept people take 300 bytes. The cost is that anyone who holds sealed records can link a person's key ids. They could already, by the clear id that the purposes share.

A purpose's id has the case-blind bit, which already meant "goes with someone, and is nobody by itself". So counts of people and the erasure topic's gaps came out right unchanged.

### People who were erased before a purpose was set

They have no tombstone for it, and a backfill or an import would seal their invoices under a fresh key.

- Writing those tombstones at `purpose set` doubles a ledger of millions.
- A marker for each kept person doubles the cost of each erasure, and makes a key id depend on how far a node has read.
- Chosen: `purpose set` writes one tombstone, its *start*. Whoever was erased before the start keeps their own id for that purpose. A node that has the start has everything before it, so the choice never changes, and sealer and auditor can't disagree. A node that lacks it plans nothing under that policy.

### Someone with nothing to keep

At first every erasure would have stopped at `erased-in-part` for ten years, a courier's too. So the node asks the key shards who has no key for the purpose, and the ledger erases those at once.
That is sound only if no history is unsealed, and only for a request that runs now. In every doubt the purpose is kept.

### `erasure/wait`

It has a position and no ids. A list of one new person and one who was erased in part earlier is told the new one's position, which would say `erased`. The ledger therefore notes how far back such a request reaches.
Two spellings of one id share a key in the same way. The test for that failed at first, since the note was written and the receipt did not read it.

## How it meets the rest

| feature | what happens |
|---|---|
| First migration, import | The purpose is one more owner in an event. Nothing else knows of it. |
| Second migration | Gives history its purposes. An erasure before the backfill takes all that is under the person's own key. At first only the manual said so; now `erase` is refused until retirement, which `erased` had to wait for anyway. An id that was sealed for one purpose can't name another. |
| Amendments | None changes a purpose. Nor may one give an undeclared field a purpose in an entity that has several, since the search for misplaced values looks at an event's keys, and would find that purpose's there. |
| Scrubs, masking | By tombstones, as before. Kept values stay in the plaintext until their own. |
| Holds | Are on the person's own id, which may now be held after its tombstone while something is kept. Retention and compaction are given the purposes' ids too. A date that comes under a hold becomes a request that waits. |
| Exports | Search for the ids of the policy's purposes too. |
| Quarantine | An assigned event is under its owners' purposes as well, so that `--purpose` reaches it. |
| Backups | One from before a stream's purposes counts as plaintext, as after any stricter policy. |
| Takeovers, drills | The ledger has everything. A lasting table has only the names, for checking policies. |
| Clocks | The date is counted from the agreed time, and needs both the agreed time and the ledger's leader's clock. |
| Compaction | A sealed key allows one person and one purpose. |
| Erasure topic | A notice for one purpose has a null `id`, or a consumer that follows 0.3.0's manual would purge a living person. At a date the id is long forgotten, so the notice gives the first one's position. |
| Reader library | Unchanged: it sees key ids and tombstones. |
| Upgrades | No purpose can be set before the switch to 0.4.0. Until one is, the ledger's snapshot keeps its version. |

## Cost

With no purposes, hashing an id tests one null more, and a request makes no further call.
`SealingSpeed` ran on the commits before and after, in turn, on one thread of a busy machine. Times are ns an event, and the last row's code did not change.

| stage | before | after |
|---|---|---|
| Scan | 850, 684, 845 | 783, 832, 755 |
| Seal | 1,211, 1,002, 1,249 | 1,149, 1,216, 1,153 |
| Read plaintext | 657, 593, 668 | 611, 636, 647 |

No difference shows through that noise, and the stored size is the same.

With purposes, a block stores each purpose's key id in full, and such events miss the writer's quickest path. That has not been timed.
In one run with seven processes on four shared cores, 200,000 people with two purposes took 14 s from `accepted` to `erased-in-part`.

## Suspects that were cleared

A model that wrote none of this tried these last.

| suspect | what happened |
|---|---|
| "No key" is taken for "nothing to keep" while keys are lost | A shard that has lost rows answers no such question until it is recovered, so the purpose is kept, and a backup brings its key back. Afterwards the lost slots are destroyed, so `erased` is true (`KeyRecoveryTest`). |
| An erasure before the import has reached the person | Her invoices arrive and are kept (`ImportedPurposesTest`). |
| Midnight, with clocks 4 s apart | No append was refused, and each side expired on its own day (`AnonymousExpiryTest`). |
| An erasure topic that 0.3.0 made | In one run it served all three new notices whole. Its policy doesn't declare their members, so those should expire with the day's ids, where a new topic keeps them. No test has it. |
