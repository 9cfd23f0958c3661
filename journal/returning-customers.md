# Letting an erased customer come back

## The problem

An erased id never got a key again. A customer who returned had her order acknowledged with a null address, for ever, and she can't change her email. Lifting the tombstone is no answer: a backfill, an import or a restore would then seal her old values under the new key.

## The options

Each life has its own key id, and tombstones stay. The question is how a later scan of an event knows its life. More than twenty places scan stored events.

| option | why not |
|---|---|
| The event's time | It needs no format. But an event that is dated years ahead, as by a producer that sends microseconds, would come back by a migration or an import. |
| Its offset | Sound, but every partition, snapshot and manifest gets a growing list. |
| The envelope's key id | It is lost on opening, and absent where she owns nothing. |
| A header with the ledger's position | Our first plan. Every scan would follow the ledger that far, so a node that lags must wait, and each scan must repeat the rule about time. |
| **A header that names the lives** | Chosen. `shredlog-life` has each such person's first key id and a count. Only an append reads the ledger. Any later scan is a function of the event. |

So no scan waits, and backups, drills and the audit needed no change. Whatever loses the header finds her erased, and revives nothing. The price is that plaintext and imported events have only first lives, and so has someone whom a later policy newly finds. The search for [values that a policy would destroy](../docs/purposes.md#changing-a-values-purpose) now refuses those cases, and stops an import.

The ledger has no new state. A readmission is two entries that are nobody's: a marker, and one whose id spells out when the life ended. An event that is dated before that is a replay, and stays in the ended life. `People` lists each life as one more id, so holds, notices and receipts mostly followed by themselves.

## What went wrong

- **One keeper's clock dated the end of a life.** In the fourth seed of `lives`, an ended life's replayed value was shown just after a keeper's clock had leapt. The date is now bounded by the agreed times of the erasure and of the readmission.
- We meant an old list to count as a repeat. It would then have said `erased` of someone who is not. It is refused instead.
- We thought that assigning a quarantined event to an erased person was refused. It is allowed, and destroys the values. It is now refused for someone who lives again.
- The first `Readmit` named all of her ids, so a copy that came after her next erasure would have readmitted her again. It now says which were seen to be erased.

## Cost

`SealingSpeed`, with a stage added for `scanLive`: ns an event of the main job's traffic on one thread, in three runs of the three builds side by side.

| | an append's scan | sealing | opening |
|---|---|---|---|
| Before | 274, 324, 314 | 634, 756, 707 | 521, 608, 589 |
| Nobody readmitted | 279, 323, 330 | 636, 728, 744 | 558, 599, 608 |
| Someone else readmitted | 342, 386, 374 | 722, 732, 716 | 541, 591, 612 |

With nobody readmitted, an append asks the ledger once a batch, and the difference is within the noise. After the first readmission each id is looked up, for about 60 ns an event with a stub for the ledger. An event that gets a stamp is read twice and takes the general path, which we did not time.

54 of 60 seeds of `lives` passed. In the other six the keepers' scant memory filled, and they passed once the scenario raised it, as the alarm says to. It catches its four planted bugs in its first seed. One `whole` history with 27 ended lives and 20 faults broke no rule.

An erasure learns whether anyone has been readmitted in a question that it already asked. Its search for other forms, and each page of notices, ask one more.

## What is left

- `readmit --purpose`, to take back one withdrawn purpose, is not built.
- A plaintext stream that is made later can only drop her new values, or keep them in the clear. It could note the ledger's end, and be stamped as it is migrated.
- Readmission has its own seeds, `lives`, and is not among the faults of `system`, `table` and `recovery`. No test reads a stamped record with release 0.5.0's library, or has a later life in Avro or Protobuf.
